//! The bytes of the parts of messages that are encoded by hand. `tests/golden/layouts.txt` has the others.

use bytes::Bytes;
use cellswarm_golden::GoldenFile;
use cellswarm_types::codec::encode;
use cellswarm_types::*;
use xxhash_rust::xxh3::xxh3_64;

use super::encoding::{Batch, BatchedRequest, Change, Subject};
use super::reply_bundle::ReplyBundler;
use super::request_bundle::RequestBundler;
use crate::message::{
    Feedback, ForwardedReply, ForwardedRequest, Origin, ReplyStatus, RequestNumber,
};
use crate::snapshot::{SnapshotPatch, create_signature};

/// Returns the deltas that insert, extend and remove an entry.
fn list_deltas() -> [Bytes; 3] {
    let (mut value, mut builder) = (Value::default(), DeltaBuilder::default());
    let text = "an entry that is long enough for a patch to be shorter";
    [Some(text.into()), Some(format!("{text}!").into()), None].map(|entry| {
        builder.set(&mut value, Section::State, b"key", entry);
        builder.take_delta(&value)
    })
}

fn add_batches(golden: &mut GoldenFile) {
    let statuses = [ValueStatus::Idle, ValueStatus::PendingWork, ValueStatus::IdleWithErrors];
    let changes = list_deltas().into_iter().zip(statuses);
    let writes = Vec::from_iter((1..).zip(changes).map(|(version_step, (delta, status))| {
        let cell = CellName::new("kv", &version_step.to_string()).unwrap().id();
        BatchedRequest {
            subject: Subject { cell, epoch: 4, round: 5, number: 70_000 },
            change: Some(Change { version_step, status, delta }),
        }
    }));
    let writes = [&writes[..], &writes[..1]].concat();
    let reads =
        Vec::from_iter(writes.iter().map(|write| BatchedRequest { change: None, ..*write }));
    for (name, requests) in [("accepts", writes), ("confirms", reads)] {
        for (form, is_abbreviated) in [("full", false), ("abbreviated", true)] {
            let (batch, _) = Batch::encode_requests(6, &requests, is_abbreviated);
            golden.add_bytes(format!("{form} batch of {name}"), &encode(&batch));
        }
    }
}

fn add_bundles(golden: &mut GoldenFile) {
    let (mut requests, mut replies) = (RequestBundler::default(), ReplyBundler::default());
    for counter in [300, 301, 299] {
        let number = RequestNumber { boot_count: 1, counter };
        let operation = Operation::Call {
            method: "add".into(),
            payload: counter.to_string().into(),
            is_read_only: false,
            min_deployment: 2,
        };
        let message_id = Some(MessageId::new(SenderId::from_name("sender"), counter));
        requests.add_request(ForwardedRequest {
            number,
            return_path: [ReplicaId(3)].into_iter().collect(),
            timeout_ms: 5000,
            was_proposed: false,
            uses_proxy: true,
            origin: Origin::External,
            request: Request { message_id, ..Request::new("kv/a".parse().unwrap(), operation) },
        });
        let (version, body) = (2 * counter, "body".into());
        let response = Response {
            version,
            host: ReplicaId(4),
            is_duplicate: counter < 300,
            reset_count: 0,
            body,
        };
        let reply = ForwardedReply {
            number,
            return_path: Default::default(),
            was_proposed: true,
            feedback: Feedback::default(),
            status: ReplyStatus::Completed(Ok(response.clone())),
        };
        replies.add_reply(&reply, &response);
    }
    golden.add_bytes("bundle of requests", &encode(&requests.take_bundle().unwrap()));
    golden.add_bytes("bundle of replies", &encode(&replies.take_bundle().unwrap()));
}

#[test]
fn matches_the_golden_messages() {
    let mut golden = GoldenFile::default();
    list_deltas().iter().for_each(|delta| golden.add_bytes("delta", delta));
    add_batches(&mut golden);
    add_bundles(&mut golden);
    for rule_revision in [0, 300] {
        let config = Config { rule_revision, ..Config::new(1, (2..4).map(ReplicaId).collect()) };
        golden.add_bytes(format!("config of rule revision {rule_revision}"), &encode(&config));
    }
    for code in ErrorCode::ALL {
        golden.add_line(format!("error code {}: {:?}", code.as_str(), encode(code)));
    }
    let value: Bytes =
        (0..1024u64).flat_map(|index| xxh3_64(&index.to_le_bytes()).to_le_bytes()).collect();
    let signature = create_signature(&value);
    golden.add_bytes("signature", &signature);
    golden.add_bytes("snapshot patch", &encode(&SnapshotPatch::new(&signature, &value)));
    golden.assert_unchanged("messages");
}
