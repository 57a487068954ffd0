//! A queue that returns the waiting requests of each stream together.
//!
//! A host reads, stores and replicates a sender's deduplication entry once per batch. So a backlog
//! costs it much less in runs of one sender than in order of arrival.

use std::collections::{BTreeMap, VecDeque};

use cellswarm_types::StreamId;

use crate::inbound_request::InboundRequest;

/// Bounds the number of later requests of one stream that can overtake a request.
const MAX_GROUP_LENGTH: usize = 32;

/// Requests of one stream, or requests that belong to none. It is not empty.
struct Group {
    stream: Option<StreamId>,
    requests: VecDeque<InboundRequest>,
    /// Includes those that have left.
    added_count: usize,
}

/// Keeps the order within each stream, and among the requests without one.
#[derive(Default)]
pub(super) struct StreamQueue {
    groups: VecDeque<Group>,
    first_group_number: u64,
    /// The number of each stream's last group.
    last_groups: BTreeMap<Option<StreamId>, u64>,
    request_count: usize,
}

impl StreamQueue {
    pub fn len(&self) -> usize {
        self.request_count
    }

    pub fn front(&self) -> Option<&InboundRequest> {
        self.groups.front()?.requests.front()
    }

    pub fn contains_stream(&self, stream: StreamId) -> bool {
        self.last_groups.contains_key(&Some(stream))
    }

    pub fn push_request(&mut self, inbound: InboundRequest) {
        let stream =
            inbound.forwarded.request.get_stream_position().map(|position| position.stream);
        self.request_count += 1;
        let index = self.last_groups.get(&stream).map(|number| number - self.first_group_number);
        match index.map(|index| &mut self.groups[index as usize]) {
            Some(group) if group.added_count < MAX_GROUP_LENGTH => {
                group.added_count += 1;
                group.requests.push_back(inbound);
            }
            _ => {
                self.last_groups.insert(stream, self.first_group_number + self.groups.len() as u64);
                self.groups.push_back(Group { stream, requests: [inbound].into(), added_count: 1 });
            }
        }
    }

    pub fn pop_request(&mut self) -> Option<InboundRequest> {
        let inbound = self.groups.front_mut()?.requests.pop_front();
        self.request_count -= 1;
        if let Some(Group { stream, .. }) =
            self.groups.pop_front_if(|group| group.requests.is_empty())
        {
            if self.last_groups.get(&stream) == Some(&self.first_group_number) {
                self.last_groups.remove(&stream);
            }
            self.first_group_number += 1;
        }
        inbound
    }
}

#[cfg(test)]
mod tests {
    use cellswarm_types::{MessageId, Operation, Request, SenderId, SenderKind};

    use super::*;
    use crate::message::{ForwardedRequest, Origin, RequestNumber};

    fn create_inbound(sender: u64, counter: u64) -> InboundRequest {
        let kind = SenderKind::Connection { issued_at_s: 0, predecessor: None };
        let mut request = Request::new("test/cell".parse().unwrap(), Operation::GetVersion);
        request.message_id = Some(MessageId { kind, ..MessageId::new(SenderId(sender), counter) });
        let forwarded = ForwardedRequest {
            number: RequestNumber { boot_count: 0, counter },
            return_path: Default::default(),
            timeout_ms: 0,
            was_proposed: false,
            uses_proxy: true,
            origin: Origin::External,
            request,
        };
        InboundRequest::new(Default::default(), forwarded.into(), Default::default())
    }

    #[test]
    fn streams_leave_in_order_and_in_groups_of_bounded_length() {
        let mut queue = StreamQueue::default();
        (0..70).for_each(|counter| queue.push_request(create_inbound(counter % 2, counter)));
        let inbound_requests = std::iter::from_fn(|| queue.pop_request());
        let counters =
            Vec::from_iter(inbound_requests.map(|inbound| inbound.forwarded.number.counter));
        let expected =
            [0..64, 1..64, 64..70, 65..70].into_iter().flat_map(|range| range.step_by(2));
        assert_eq!(counters, Vec::from_iter(expected));
        assert_eq!((queue.len(), queue.last_groups.len()), (0, 0));
    }
}
