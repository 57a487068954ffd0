//! `apply`.

use std::fs;

use serde_json::json;

use crate::project::Project;

const SITE_FILE: &str = r#"time_zone = "America/Los_Angeles"
[types]
probe = "probe.ts"
[routes.ph]
topic = "farm/{bed}/ph"
cell = "probe/{bed}"
method = "record"
"#;

async fn list_subjects(project: &Project, flags: &str) -> Vec<String> {
    let report = project.run_json_command(&format!("apply site/site.toml{flags}")).await;
    let changes = report["changes"].as_array().unwrap().iter();
    changes.map(|change| change["subject"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn makes_each_swarm_match_the_file() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let write_file =
        |name: &str, text: &str| fs::write(project.get_path("site").join(name), text).unwrap();
    fs::create_dir(project.get_path("site")).unwrap();
    write_file("site.toml", &format!("\u{feff}{}", SITE_FILE.replace('\n', "\r\n")));
    write_file("probe.ts", "export default { record() { return 1; } };");
    project.run_command("route add old --topic old --cell kv/a --method put").await;
    project.run_command(r#"call kv/a put {"key":"a","value":1}"#).await;

    let planned = list_subjects(&project, " --dry-run").await;
    assert_eq!(planned[..5], ["time_zone", "type probe", "route old", "route ph", "type blob"]);
    assert_eq!(list_subjects(&project, "").await, planned);
    let report = project.run_json_command("apply site/site.toml").await;
    assert_eq!((&report["changes"], &report["kept_types"]), (&json!([]), &json!(["kv"])));
    assert_eq!(project.run_command("call probe/a record").await, "1\n");
    assert!(project.run_command("time").await.contains("America/Los_Angeles"));

    write_file("probe.ts", "export default { record() { return 2; } };");
    let url = cluster.nodes[0].url();
    for (name, token) in [("a-farm", "wrong"), ("b-farm", cluster.token())] {
        project.run_command(&format!("context set {name} --url {url} --token {token}")).await;
    }
    project.assert_failure("apply site/site.toml --all-contexts", "a-farm: unauthorized").await;
    assert_eq!(project.run_command("call probe/a record").await, "2\n");

    write_file(
        "site.toml",
        &SITE_FILE.replace("routes.ph", "routes.new").replace("record", "recrod"),
    );
    project.assert_failure("apply site/site.toml", "unknown_method").await;
    assert_eq!(project.run_json_command("route list").await["routes"]["ph"]["method"], "record");
    write_file("site.toml", &SITE_FILE.replace("method", "#"));
    project.assert_failure("apply site/site.toml --dry-run", "invalid route").await;
    write_file("site.toml", "timezone = 'UTC'");
    project.assert_failure("apply site/site.toml", "unknown field `timezone`").await;
}
