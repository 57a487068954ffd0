//! A message takes effect at most once, and each of its attempts gets the same reply.

use std::collections::BTreeSet;

use crate::key_history::KeyHistory;
use crate::{Message, Operation, Verdict};

pub fn check_key(key: &KeyHistory, verdict: &mut Verdict) {
    let mut max_sum = None;
    let mut appended_elements = BTreeSet::new();
    for message in key.messages.iter().filter(|message| !message.command.is_read_only()) {
        verdict.checked_count += 1;
        check_replies(message, verdict);
        let is_rejected = message.get_call_time().is_none();
        match message.command.operation {
            Operation::Add(amount) => {
                *max_sum.get_or_insert(0) += if is_rejected { 0 } else { amount }
            }
            Operation::Append(element) if !is_rejected => {
                appended_elements.insert(element);
            }
            _ => {}
        }
    }
    for call in &key.completed_calls {
        if let Some(max_sum) = max_sum
            && call.reply.get_scalar() > Some(max_sum)
        {
            verdict.add_violation(format!("{call} exceeds {max_sum}, the sum of all amounts sent"));
        }
        let mut seen_elements = BTreeSet::new();
        for element in call.reply.get_elements() {
            if !seen_elements.insert(element) {
                verdict.add_violation(format!("element {element} occurs twice in {call}"));
            } else if !appended_elements.contains(element) {
                verdict.add_violation(format!(
                    "element {element} of {call} was rejected or never sent"
                ));
            }
        }
    }
}

fn check_replies(message: &Message, verdict: &mut Verdict) {
    let successes: Vec<_> =
        message.attempts.iter().filter_map(|attempt| attempt.outcome.as_success()).collect();
    let Some(first) = successes.first() else { return };
    if successes.iter().any(|other| (&other.reply, other.version) != (&first.reply, first.version))
    {
        verdict.add_violation(format!("{message} got different replies: {successes:?}"));
    } else if successes.iter().filter(|success| !success.is_duplicate).count() > 1 {
        verdict.add_violation(format!("{message} got a second reply not marked as a duplicate"));
    }
}
