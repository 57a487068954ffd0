//! Queries across cells, and streams that start with the current values.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::support::{EventStream, Swarm, assert_contains};

const BED: &str = r#"export default {
  report(cell, ph) { cell.state.put("reading", { ph }); cell.emit("ph", ph); },
  store(cell, length) { cell.state.put("reading", "x".repeat(length)); },
  command(cell) { cell.emit("light", 1); cell.emit("feed", 2, { retain: false }); },
  pulse(cell) { cell.emit("light", 3, { expiresInMs: 1 }); },
};"#;

async fn start_swarm(bed_count: u32) -> Swarm {
    let swarm = Swarm::start(4).await;
    swarm.deploy_script("bed", BED);
    (0..bed_count).for_each(|index| call_bed(&swarm, &format!("{index:02}/report"), index));
    swarm
}

fn call_bed(swarm: &Swarm, address: &str, payload: u32) {
    assert_eq!(
        swarm.build_call(0, &format!("bed/{address}"), &payload.to_string()).send().status,
        200
    );
}

fn list_values(page: &Value) -> Vec<Value> {
    page["cells"].as_array().unwrap().iter().map(|cell| cell["value"].clone()).collect()
}

#[tokio::test]
async fn filters_cells_in_pages_within_the_scope_of_the_token() {
    let swarm = start_swarm(30).await;
    swarm.run_command("cell delete bed/28").unwrap();
    call_bed(&swarm, "large/store", 5000);
    let result = swarm.run_command("query bed/* --key reading --field /ph --where >25.5").unwrap();
    assert_eq!(list_values(&result), [26, 27, 29]);
    let version = &swarm.run_command("cell inspect bed/26").unwrap()["version"];
    assert_eq!(result["cells"][0], json!({"cell": "bed/26", "value": 26, "version": version}));
    assert_eq!((&result["unavailable_count"], &result["is_complete"]), (&json!(0), &json!(true)));
    let result = swarm.run_command("query bed/l* --key reading").unwrap();
    assert_eq!(result["cells"][0]["is_omitted"], true);

    let (_, token) = swarm.create_token("--scope read --cell bed/1*");
    let send_query = |parameters: &str| {
        swarm.build_request(1, &format!("GET /v1/state?{parameters}")).with_token(&token).send()
    };
    let (mut values, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(after) = cursor {
        let page =
            send_query(&format!("type=bed&key=reading&field=/ph&limit=3{after}")).expect_json();
        assert!(list_values(&page).len() <= 3 && page["is_complete"] == true, "{page}");
        values.extend(list_values(&page));
        cursor = page["next"].as_str().map(|next| format!("&after={next}"));
    }
    values.sort_by_key(Value::as_u64);
    assert_eq!(values, Vec::from_iter(10..20));

    for (parameters, expected) in [
        ("type=bed", "key"),
        ("type=bed&key=a&where=6.5", "must be one of"),
        ("type=bed&key=a&field=ph", "JSON Pointer"),
        ("type=bed&key=a&limit=0", "limit is 0"),
        ("type=bed&key=a&after=x", "previous page"),
    ] {
        let error = send_query(parameters).expect_error(400, "invalid_request");
        assert_contains(error["message"].as_str().unwrap(), expected);
    }
    assert_contains(&swarm.run_command("query pump/* --key a").unwrap_err(), "pump");
}

fn read_event(stream: &mut EventStream) -> [String; 3] {
    stream.read_event().unwrap()
}

#[tokio::test]
async fn streams_start_with_the_current_values() {
    let swarm = start_swarm(3).await;
    call_bed(&swarm, "00/report", 7);
    call_bed(&swarm, "00/command", 0);
    let build_request = || swarm.build_request(1, "GET /v1/cells/bed/00/events?current=true");
    let mut stream = build_request().open_stream();
    assert_eq!(read_event(&mut stream), ["ph", "7", ""]);
    assert_eq!(read_event(&mut stream), ["light", "1", ""]);
    call_bed(&swarm, "00/report", 8);
    let [name, data, id] = read_event(&mut stream);
    assert_eq!([name, data], ["ph", "8"]);

    let mut stream =
        swarm.build_request(2, "GET /v1/events?type=bed&event=ph&current=true").open_stream();
    let mut read_payload = || {
        let data: Value = serde_json::from_str(&read_event(&mut stream)[1]).unwrap();
        data["payload"].as_str().unwrap().to_owned()
    };
    let mut payloads = [(); 3].map(|()| read_payload());
    payloads.sort();
    assert_eq!(payloads, ["1", "2", "8"]);
    call_bed(&swarm, "01/report", 9);
    assert_eq!(read_payload(), "9");

    for cells in ["bed/00", "*/00"] {
        let mut command = swarm.build_command(&format!("tail {cells} --current --json"));
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines().take(2);
        let lines = Vec::from_iter(lines.map(|line| line.unwrap().parse::<Value>().unwrap()));
        process.kill().unwrap();
        process.wait().unwrap();
        assert_eq!([&lines[0]["payload"], &lines[1]["payload"]], [1, 8]);
    }

    // A resumed stream repeats no value, and reports one that has expired meanwhile.
    call_bed(&swarm, "00/pulse", 0);
    call_bed(&swarm, "00/report", 10);
    let mut stream = build_request().with_header(&format!("Last-Event-ID: {id}")).open_stream();
    assert_eq!(read_event(&mut stream)[0], "$gap");
    assert_eq!(read_event(&mut stream)[..2], ["ph", "10"]);
    let response = swarm.build_request(0, "GET /v1/logs?current=true").send();
    response.expect_error(400, "invalid_request");
}
