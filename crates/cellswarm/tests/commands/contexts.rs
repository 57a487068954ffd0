//! The selection of a swarm, and shell completions.

use crate::project::Project;

#[tokio::test]
async fn selects_a_swarm_by_context() {
    let (site, project) = (Project::new(), Project::new());
    let cluster = site.start_cluster().await;
    let (urls, token) = (cluster.list_urls(), cluster.token());
    project.assert_failure("members", "no swarm is selected").await;
    project.assert_failure("context use north", "does not exist").await;

    project.run_command(&format!("context set north --url {} --token {token}", urls[0])).await;
    assert!(project.run_command("members --context north").await.contains("node-5"));
    project.run_command("context use north").await;
    assert!(project.run_command("members").await.contains("node-5"));
    assert!(!project.run_command("context list --json").await.contains(token));
    project.assert_failure(&format!("members --url {}", urls[1]), "--url requires a token").await;
    project
        .assert_failure(&format!("members --url {}/v1 --token a", urls[1]), "must have the form")
        .await;

    project.run_command("context remove north").await;
    project.assert_failure("members", "no swarm is selected").await;
}

#[tokio::test]
async fn prints_completions_for_each_shell() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(
            Project::new()
                .run_command(&format!("completions {shell}"))
                .await
                .contains("read-fraction")
        );
    }
}
