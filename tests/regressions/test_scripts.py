"""`deploy` checks a payload or warns, reads its settings or fails, and errors name their cause."""

import json

import pytest

DECLARATIONS = """const RECIPES = { basil: 5 }; type Name = "a" | "b"; enum Level { Low = 1, High }
enum Valve { Acid = 1 << 0, Base = 1 << 1 } enum Alias { A = 1, B = A }
type Ph = number & { brand: "ph" };"""
# An annotation, a valid and an invalid payload, and a part of the warning.
ANNOTATIONS = [
    ("Valve", 3, "all", "only the JSON type is checked for `Valve`"),
    ("Alias", 1, True, "only the JSON type is checked for `Alias`"),
    ("`pump/${Name}`", "pump/a", 1, "only the JSON type is checked for ``pump/${Name}``"),
    ("keyof typeof RECIPES & string", "basil", 1, "`keyof typeof RECIPES`"),
    ("string & { length: 1 }", "a", 1, "only the JSON type"),
    ("{ ml: 1, id: (string | null) & {} }", {"ml": 1, "id": ""}, {}, "any value"),
    ("Level", 2, 0, None),
    ("Record<string, Ph | null>", {"a": 6.5, "b": None}, {"a": "7"}, None),
    ("Name & string", "a", "c", None),
    ("string & Name", "a", "c", None),
    ("Name & { brand?: 1 }", "a", "c", None),
    ("boolean & { brand: 1 }", True, 1, None),
    ("number[] & { brand?: 1 }", [1], [True], None),
    ("{ a: 1 } & { b: 2 }", {"a": 1, "b": 2}, {"a": 1}, None),
    ("Name | (string & {})", "c", 1, None),
    ("Partial<[number, number]>", [1], [1, 2, 3], None),
]
FAILURES = [
    ("throw Error('tray ' + '\U0001f331'.slice(0, 1))", "handler_error", "Error: tray \ufffd"),
    ("throw '\U0001f331'.slice(1) + 'tray'", "handler_error", "\ufffdtray"),
    ("await Promise.reject(null)", "handler_error", "null"),
    ("throw Symbol()", "handler_error", "ymbol"),
    ("throw Object.assign(Error(), { toString() { throw 1; } })", "handler_error", "conversion"),
    ("throw { code: 7 }", "handler_error", '{"code":7}'),
    ("let list; for (;;) list = { list };", "handler_trapped", "memory limit"),
    ("globalThis.all = []; for (;;) all.push({});", "handler_trapped", "memory limit"),
    ("new Uint8Array(1 << 30)", "handler_trapped", "memory limit"),
    ("(function recurse() { recurse(); })()", "handler_trapped", "stack size"),
]


@pytest.fixture
def swarm(start_swarm):
    return start_swarm()


def test_an_annotation_is_checked_exactly_or_has_a_warning(swarm):
    methods = [f"run{index}(_, value: {case[0]}) {{}}" for index, case in enumerate(ANNOTATIONS)]
    swarm.deploy_source("doser", f"{DECLARATIONS} export default {{ {','.join(methods)} }};")
    types = {entry["type"]: entry for entry in swarm.read_json("/v1/types")["types"]}
    warnings = {entry["name"]: entry.get("payload_warning") for entry in types["doser"]["methods"]}
    for index, (annotation, valid, invalid, expected_warning) in enumerate(ANNOTATIONS):
        warning = warnings[f"run{index}"]
        assert expected_warning in (warning or "") if expected_warning else not warning, annotation
        swarm.call_method("doser/a", f"run{index}", valid)
        _, body = swarm.send_request("POST", f"/v1/cells/doser/a/run{index}", json.dumps(invalid))
        assert "invalid payload" in str(body), annotation


def test_only_a_full_heap_is_reported_as_the_memory_limit(swarm):
    methods = [f"async run{index}() {{ {case[0]} }}" for index, case in enumerate(FAILURES)]
    swarm.deploy_source("tray", f"export default {{ {','.join(methods)} }};")
    for index, (statement, expected_code, expected_text) in enumerate(FAILURES):
        path, headers = f"/v1/cells/tray/{index}/run{index}", {"Cell-Timeout-Ms": "30000"}
        _, body = swarm.send_request("POST", path, headers=headers)
        assert body["error"] == expected_code and expected_text in body["message"], statement


def test_a_tsconfig_that_is_not_utf8_fails_unless_a_nearer_one_applies(swarm, tmp_path):
    (tmp_path / "nested").mkdir()
    (tmp_path / "nested/tsconfig.json").write_text("{}")
    for path in ["cell.ts", "nested/cell.ts"]:
        (tmp_path / path).write_text("export default { run() {} };")
    for encoding in ["cp1252", "utf-16"]:
        for invalid_path in ["tsconfig.json", "base.json"]:
            (tmp_path / "tsconfig.json").write_text('{"extends": "./base.json"}')
            (tmp_path / invalid_path).write_text("{ /* \xb0C */ }", encoding)
            with pytest.raises(RuntimeError, match=r"tsconfig\.json.*UTF-8"):
                swarm.run_command("deploy --type bed", tmp_path / "cell.ts")
            swarm.run_command("deploy --type bed", tmp_path / "nested/cell.ts")


def test_a_named_import_from_commonjs_is_live(swarm):
    counter = "exports.count = 0; exports.increment = () => exports.count++;"
    (swarm.directory / "counter.cjs").write_text(counter)
    swarm.deploy_source(
        "counter",
        """import { count, increment } from "./counter.cjs";
        export default { run() { increment(); return count; } };""",
    )
    count = swarm.call_method("counter/a", "run")
    assert count == 1


def test_a_required_module_runs_at_its_require_call(swarm):
    (swarm.directory / "limit.mjs").write_text("export const limit = globalThis.limit ?? 0;")
    setup = "globalThis.limit = 5; module.exports = require('./limit.mjs').limit;"
    (swarm.directory / "setup.cjs").write_text(setup)
    source = 'import limit from "./setup.cjs"; export default { run: () => limit };'
    swarm.deploy_source("doser", source)
    limit = swarm.call_method("doser/a", "run")
    assert limit == 5
