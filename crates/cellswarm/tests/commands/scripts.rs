//! The development of scripts: `new`, `test`, and `deploy` with imports.

use std::fs;

use crate::project::Project;

#[tokio::test]
async fn new_projects_pass_their_tests_until_the_code_is_wrong() {
    let project = Project::new();
    project.assert_failure("test", "has no tests").await;
    project.run_command("new counter").await;
    project.run_command("new site --example").await;
    let summary = project.run_json_command("test").await;
    assert_eq!((&summary["passed_count"], &summary["failed_count"]), (&9.into(), &0.into()));

    let path = project.get_path("counter/counter.ts");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("+ amount", "- amount")).unwrap();
    project.assert_failure("test counter", "1 of 1 tests failed").await;
    let summary = project.spawn_command("test counter --json").read_json_line().await;
    assert_eq!(summary["tests"][0]["error"], "Error: expected 2, got -2 (counter.test.ts:5)");
}

#[tokio::test]
async fn test_cells_run_migrations_and_callbacks() {
    let project = Project::new();
    let cell = r#"export const migrate = (cell) => cell.state.put("a", cell.state.get("a") + 1);
        export default {
          ask: (cell, method) => cell.send("kv/a", method, { key: "a" }, { onReply: "log", onError: "log" }),
          log: (cell, { reply, error }) => cell.log(reply ?? error),
        };"#;
    let tests = r#"import { TestCell, assert, test } from "cellswarm:test";
        test("all", () => {
          const cell = new TestCell("cell.ts");
          cell.putState("a", 1);
          cell.upgradeType("cell.ts");
          for (const method of ["get", "absent"]) cell.call("ask", method);
          cell.deliverSends(new TestCell("kv.wasm", "kv/a"));
          assert.equal([cell.getState("a"), cell.takeLogLines()], [2, ['{"value":null}', "unknown_method"]]);
          for (const other of [[1], { a: 2 }, { a: 1, b: null }]) assert.throws(() => assert.equal({ a: 1 }, other));
          assert.throws(() => assert.throws(() => {}), "returned");
        });"#;
    fs::write(project.get_path("cell.ts"), cell).unwrap();
    fs::write(project.get_path("cell.test.ts"), tests).unwrap();
    fs::write(project.get_path("kv.wasm"), cellswarm_examples::KV).unwrap();
    assert_eq!(project.run_json_command("test").await["passed_count"], 1);
}

#[tokio::test]
async fn deployment_names_each_method_with_an_unchecked_payload() {
    let project = Project::new();
    let _cluster = project.start_cluster().await;
    let source =
        "export default { dose(_: Cell, dose: Dose) {}, mix(_: Cell, seconds: number) {} };";
    fs::write(project.get_path("pump.ts"), source).unwrap();
    let command_line = "deploy pump.ts --type a --json";
    let output = project.build_command(command_line).output().await.unwrap();
    assert_eq!(
        String::from_utf8_lossy(&output.stderr),
        "warning: the payload of a.dose is not fully checked: any value is accepted for `Dose`\n"
    );
    let deployment: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(deployment["methods"][0]["payload_warning"], "any value is accepted for `Dose`");
    fs::write(project.get_path("site.toml"), "[types]\nb = 'pump.ts'").unwrap();
    let output = project.build_command("apply site.toml --dry-run").output().await.unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("of b.dose is not"), "{output:?}");
}
