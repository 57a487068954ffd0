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

#[tokio::test]
async fn checks_everything_before_the_first_change() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let write_file = |name: &str, text: &str| fs::write(project.get_path(name), text).unwrap();
    write_file("probe.ts", "export default { record() {} };");
    write_file("renamed.ts", "export default { report() {} };");
    write_file("throwing.ts", "throw Error('no config'); export default { record() {} };");
    write_file("site.toml", SITE_FILE);
    project.run_command("apply site.toml").await;
    let read_settings = async || {
        let zone = project.run_json_command("time").await["zone"].clone();
        (
            zone,
            project.run_command("deployment list").await,
            project.run_command("route list").await,
        )
    };
    let initial_settings = read_settings().await;
    let assert_refusal = async |text: &str, flags: &str, expected_message: &str| {
        write_file("site.toml", text);
        for mode in [" --dry-run", ""] {
            project
                .assert_failure(&format!("apply site.toml{flags}{mode}"), expected_message)
                .await;
        }
        assert_eq!(read_settings().await, initial_settings, "{expected_message}");
    };

    let changed = SITE_FILE
        .replace("Los_Angeles", "Denver")
        .replace("[types]", "[types]\nadded = 'probe.ts'");
    let replace_module = |name: &str| changed.replace("\"probe.ts\"", &format!("'{name}'"));
    let format_route = |name: &str, topic: &str| {
        format!("[routes.{name}]\ntopic = '{topic}'\ncell = 'probe/{name}'\nevent = 'pump'\n")
    };
    let many_routes: String =
        (0..256).map(|index| format_route(&format!("r{index}"), &index.to_string())).collect();
    for (text, flags, expected_message) in [
        (replace_module("renamed.ts"), "", "lacks methods"),
        (replace_module("renamed.ts"), " --force", "has no method \"record\""),
        (replace_module("throwing.ts"), "", "no config"),
        (changed.replace("Denver", "Atlantis"), "", "invalid time_zone"),
        (changed.replace("probe = ", "other = "), "", "unknown_type"),
        ("time_zone = 'UTC'\n[types]".into(), "", "used by the route"),
        (
            changed.clone() + &format_route("a", "pump") + &format_route("b", "pump"),
            "",
            "events of two cells",
        ),
        (changed.clone() + &many_routes, "", "at most 256 routes"),
    ] {
        assert_refusal(&text, flags, expected_message).await;
    }

    let created = project.run_json_command("token create ci --scope deploy --type added").await;
    let flags =
        format!(" --url {} --token {}", cluster.nodes[0].url(), created["token"].as_str().unwrap());
    for text in ["time_zone = 'UTC'", "[types]\nadded = 'probe.ts'\nother = 'probe.ts'"] {
        assert_refusal(text, &flags, "forbidden").await;
    }
}

#[tokio::test]
async fn takes_variables_from_the_context_and_the_command_line() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let text =
        "time_zone = '${zone}'\nvariables.zone = 'Asia/Tokyo'\ncontexts.farm.zone = 'Europe/Oslo'";
    fs::write(project.get_path("site.toml"), text).unwrap();
    let (url, token) = (cluster.nodes[0].url(), cluster.token());
    project.run_command(&format!("context set farm --url {url} --token {token}")).await;
    for (flags, expected_zone) in [
        ("", "Asia/Tokyo"),
        (" --all-contexts", "Europe/Oslo"),
        (" --context farm --set zone=America/Lima", "America/Lima"),
    ] {
        project.run_command(&format!("apply site.toml{flags}")).await;
        assert!(project.run_command("time").await.contains(expected_zone));
    }
    project.run_command(&format!("context set new --url {url} --token {token}")).await;
    project.assert_failure("apply site.toml --all-contexts", "no [contexts.new]").await;
    assert!(project.run_command("time").await.contains("America/Lima"));
}
