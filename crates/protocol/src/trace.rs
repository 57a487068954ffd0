//! Temporary: counts messages by kind.
use crate::context::Context;
use crate::message::{Message as M, RegisterMessage as R, ReplyStatus as S};
use std::cell::RefCell;
use std::collections::BTreeMap;
type Counts = BTreeMap<(bool, &'static str), (usize, usize)>;
thread_local! { static STATE: RefCell<(Counts, [u64; 5])> = RefCell::default(); }
pub fn count(is_sent: bool, message: &M, bytes: usize) {
    if crate::sw!("X_TRACE", 0) == 0 {
        return;
    }
    let name = match message {
        M::Register { body, .. } => match body {
            R::Accept(_) | R::RelayedAccept { .. } => "accept",
            R::AcceptAndRelay { .. } => "acceptrelay",
            R::Accepted { .. } => "accepted",
            R::Behind { .. } => "behind",
            R::Confirm { .. } | R::Confirmed { .. } => "confirm",
            R::Snapshot(_) => "snapshot",
            R::PreVote { .. } => "prevote",
            R::Prepare { .. } => "prepare",
            _ => "register",
        },
        M::Request(_) => "request",
        M::Requests(_) => "requests",
        M::RequestsLost { .. } => "nack",
        M::Reply(reply) => match &reply.status {
            S::Completed(Ok(response)) if response.is_duplicate => "dup",
            S::Completed(Ok(_)) => "ok",
            S::Completed(_) => "err",
            S::Pending => "pending",
            S::Received => "received",
            S::Lost => "lost",
            S::Gap { .. } => "gap",
            _ => "refused",
        },
        M::Ping { .. } | M::Pong { .. } => "ping",
        M::Subscription(_) => "sub",
        M::Batch(_) | M::Votes { .. } => "batch",
        _ => "other",
    };
    STATE.with_borrow_mut(|state| {
        let entry = state.0.entry((is_sent, name)).or_default();
        entry.0 += 1;
        entry.1 += bytes;
    });
}
pub fn print(context: &Context, delay: std::time::Duration) {
    if crate::sw!("X_TRACE", 0) == 0 {
        return;
    }
    STATE.with_borrow_mut(|(counts, [time, turns, max_delay, runs, _])| {
        *turns += 1;
        *max_delay = (*max_delay).max(delay.as_millis() as u64);
        if context.now.0 < *time {
            return;
        }
        let total = context.node.statistics.count_messages();
        let seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() % 1000;
        let mut line = format!(
            "TRACE {seconds} runs={} turns={turns} delay={max_delay} held={}",
            total - *runs,
            context.node.deliveries.count_requests()
        );
        for ((is_sent, name), (count, bytes)) in std::mem::take(counts) {
            line += &format!(" {}{name}={count}", if is_sent { ">" } else { "<" });
            if bytes > 10_000 {
                line += &format!("/{}k", bytes / 1000);
            }
        }
        eprintln!("{line}");
        (*time, *turns, *max_delay, *runs) = (context.now.0 + 1_000_000, 0, 0, total);
    });
}
