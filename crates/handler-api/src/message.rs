//! Describes a run's message to its handler.

use cellswarm_types::{MessageContext, UnixTime};

/// Returns the JSON of `CellMessage` in TypeScript, and of `Message` in the SDK. An untracked
/// `message` gets its cause from the run's other inputs.
pub fn encode_message(
    message: &mut MessageContext,
    cell: &str,
    seed: u64,
    now: UnixTime,
) -> String {
    let cause = message.get_or_create_cause(cell, seed, now).clone();
    let fields = serde_json::json!({
        "kind": message.kind,
        "source": message.source,
        "caller": cause.caller,
        "causeId": cause.id.to_string(),
        "receivedAt": cause.received_at,
    });
    fields.to_string()
}
