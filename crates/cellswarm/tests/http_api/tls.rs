//! The certificates that OpenSSL sees, with the offers of embedded clients and an operator's files.

use std::process::Command;

use crate::support::{BINARY, Swarm, assert_contains, check_output};

/// What Tasmota offers with and without its support for ECDSA.
const ECDSA_OFFER: &str =
    "-tls1_2 -cipher ECDHE-ECDSA-AES128-GCM-SHA256 -groups P-256 -sigalgs ECDSA+SHA256";
const RSA_OFFER: &str =
    "-tls1_2 -cipher ECDHE-RSA-AES128-GCM-SHA256 -groups P-256 -sigalgs RSA+SHA256";

fn run_script(swarm: &Swarm, script: &str) -> Result<String, String> {
    let mut command = Command::new("bash");
    command.args(["-eo", "pipefail", "-c", script]).current_dir(&swarm.directory);
    command.env("CELLSWARM", BINARY).env("CELLSWARM_KEY_FILE", swarm.cluster.key_file_path());
    Ok(String::from_utf8(check_output(&mut command)?).unwrap())
}

fn format_handshake(swarm: &Swarm, node_index: usize, ca_file: &str, flags: &str) -> String {
    let address = swarm.cluster.nodes[node_index].url().replace("http://", "");
    format!(
        "openssl s_client -connect {address} -CAfile {ca_file} -verify_ip 127.0.0.1 -verify_return_error {flags} < /dev/null"
    )
}

#[tokio::test]
async fn presents_one_certificate_on_all_nodes_and_after_a_restart() {
    let mut swarm = Swarm::start(3).await;
    run_script(&swarm, r#""$CELLSWARM" key export-ca > ca.pem"#).unwrap();
    let fetch_certificates = |swarm: &Swarm, node_index| {
        ["", ECDSA_OFFER, RSA_OFFER].map(|offer| {
            let handshake = format_handshake(swarm, node_index, "ca.pem", offer);
            run_script(swarm, &format!("{handshake} > output; openssl x509 -text < output"))
                .unwrap()
        })
    };
    let certificates = fetch_certificates(&swarm, 0);
    assert_contains(&certificates[0], "NIST CURVE: P-256");
    assert_eq!(certificates[0], certificates[1]);
    assert_contains(&certificates[2], "(2048 bit)");
    assert_eq!(fetch_certificates(&swarm, 1), certificates);
    swarm.restart_node(0, "/healthz");
    assert_eq!(fetch_certificates(&swarm, 0), certificates);

    // The rotation adds a certificate to the chain, which then needs two records.
    swarm.run_command("key rotate new.key --force").unwrap();
    let handshake = format_handshake(&swarm, 0, "ca.pem", &format!("{RSA_OFFER} -msg"));
    let trace = run_script(&swarm, &handshake).unwrap();
    let parse_length = |line: &str| {
        u16::from_str_radix(&line.strip_prefix("    16 03 03 ")?.replace(' ', ""), 16).ok()
    };
    let max_record_length = trace.lines().filter_map(parse_length).max().unwrap();
    assert!((1000..=1024).contains(&max_record_length), "{max_record_length}");
}

#[tokio::test]
async fn serves_the_operators_certificate_from_files_with_a_byte_order_mark() {
    let mut swarm = Swarm::start(3).await;
    let script = r#"openssl req -x509 -newkey rsa:2048 -nodes -keyout own.key -out own.pem \
            -subj /CN=farm -addext subjectAltName=IP:127.0.0.1
        convert_file() { printf '\xef\xbb\xbf'; sed 's/$/\r/'; }
        convert_file < own.key > windows-own.key
        convert_file < own.pem > windows-own.pem
        convert_file < "$CELLSWARM_KEY_FILE" > windows-swarm.key
        "$CELLSWARM" key export-ca --key-file windows-swarm.key | convert_file > windows-ca.pem
        openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out other.key"#;
    run_script(&swarm, script).unwrap();
    let get_path = |name| swarm.directory.path().join(name).display().to_string();
    swarm.cluster.nodes[1].options.environment = vec![
        ("CELLSWARM_TLS_CERT_FILE".into(), get_path("windows-own.pem")),
        ("CELLSWARM_TLS_KEY_FILE".into(), get_path("windows-own.key")),
    ];
    swarm.restart_node(1, "/readyz");
    for offer in ["", RSA_OFFER] {
        run_script(&swarm, &format_handshake(&swarm, 1, "own.pem", offer)).unwrap();
        run_script(&swarm, &format_handshake(&swarm, 0, "own.pem", offer)).unwrap_err();
    }
    let url = swarm.cluster.nodes[1].url().replace("http:", "https:");
    swarm.run_command(&format!("members --url {url} --ca-file windows-ca.pem")).unwrap();

    for (flags, expected_message) in [
        ("--tls-cert-file own.pem", "must be set together"),
        ("--tls-cert-file own.key --tls-key-file own.key", "contains no certificate"),
        ("--tls-cert-file own.pem --tls-key-file other.key", "cannot use --tls-key-file"),
    ] {
        let script = format!(
            r#"timeout 60 "$CELLSWARM" node --name a --data-dir a --listen 127.0.0.1:0 --http 127.0.0.1:0 {flags}"#
        );
        assert_contains(&run_script(&swarm, &script).unwrap_err(), expected_message);
    }
}
