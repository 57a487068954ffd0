//! The final read of each key reflects every acknowledged write.

use std::collections::BTreeSet;

use crate::key_history::{CompletedCall, KeyHistory};
use crate::{Operation, Verdict};

pub fn check_key(key: &KeyHistory, verdict: &mut Verdict) {
    let reads = key.completed_calls.iter().filter(|call| call.message.command.is_read_only());
    let final_read = reads.max_by_key(|read| read.call_time);
    let final_elements: BTreeSet<_> =
        final_read.iter().flat_map(|read| read.reply.get_elements()).collect();
    let (mut acknowledged_sum, mut is_register) = (0, false);
    for write in key.messages.iter().filter(|message| !message.command.is_read_only()) {
        let Some(acknowledgement_time) = write.get_acknowledgement_time() else { continue };
        verdict.checked_count += 1;
        let Some(read) = final_read.filter(|read| read.call_time >= acknowledgement_time) else {
            return verdict.add_violation(format!("no successful read follows {write}"));
        };
        match write.command.operation {
            Operation::Add(amount) => acknowledged_sum += amount,
            Operation::Append(element) if final_elements.contains(&element) => {}
            Operation::Append(_) => {
                verdict.add_violation(format!("{write} is missing from {read}"))
            }
            _ => is_register = true,
        }
    }
    let Some(read) = final_read else { return };
    if read.reply.get_scalar().unwrap_or(0) < acknowledged_sum {
        verdict.add_violation(format!("{read} is below the acknowledged sum {acknowledged_sum}"));
    }
    if is_register {
        check_register(key, read, verdict);
    }
}

/// The final value must result from a write with the highest version or from an indeterminate one.
fn check_register(key: &KeyHistory, read: &CompletedCall, verdict: &mut Verdict) {
    let final_value = read.reply.get_scalar();
    let writes =
        key.completed_calls.iter().rev().filter(|call| !call.message.command.is_read_only());
    let Some(last_write) = writes.clone().next() else { return };
    let mut last_writes = writes.take_while(|write| write.version == last_write.version);
    if !last_writes.any(|write| write.reply.get_scalar() == final_value)
        && !key
            .indeterminate_writes
            .iter()
            .any(|write| write.operation.writes_to_register(final_value))
    {
        verdict.add_violation(format!("{last_write} is missing from {read}"));
    }
}
