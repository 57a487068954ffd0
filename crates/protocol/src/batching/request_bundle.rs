//! Encodes the requests of a [`Bundle`]. Each is a patch of the previous one's header, and a payload.

use bytes::Bytes;
use cellswarm_types::Operation;
use cellswarm_types::codec::{decode, decode_next, encode_into};
use cellswarm_types::patch::{apply_patch_into, create_patch_into};

use super::{Bundle, MAX_BATCH_BYTES};
use crate::message::ForwardedRequest;

const TYPICAL_HEADER_BYTES: usize = 128;

#[derive(Default)]
pub(crate) struct RequestBundler {
    output: Vec<u8>,
    previous_header: Vec<u8>,
    header: Vec<u8>,
    patch: Vec<u8>,
}

impl RequestBundler {
    pub fn is_empty(&self) -> bool {
        self.output.is_empty()
    }

    /// If `forwarded` does not fit into the open bundle, returns that bundle and starts another.
    pub fn add_request(&mut self, mut forwarded: ForwardedRequest) -> Option<Bundle> {
        let payload = match &mut forwarded.request.operation {
            Operation::Call { payload, .. } => std::mem::take(payload),
            // The data of another operation is part of its header.
            _ => {
                self.previous_header.clear();
                Bytes::new()
            }
        };
        self.header.clear();
        self.header.reserve(TYPICAL_HEADER_BYTES);
        encode_into(&forwarded, &mut self.header);
        let (previous_length, mut full_bundle) = (self.output.len(), None);
        self.append_entry(&payload);
        if self.output.len() > MAX_BATCH_BYTES {
            self.output.truncate(previous_length);
            full_bundle = self.take_bundle();
            self.append_entry(&payload);
        }
        if matches!(forwarded.request.operation, Operation::Call { .. }) {
            std::mem::swap(&mut self.header, &mut self.previous_header);
        }
        full_bundle
    }

    pub fn take_bundle(&mut self) -> Option<Bundle> {
        self.previous_header.clear();
        Bundle::drain_output(&mut self.output, false)
    }

    fn append_entry(&mut self, payload: &Bytes) {
        create_patch_into(&self.previous_header, &self.header, &mut self.patch);
        let has_source = !self.previous_header.is_empty();
        encode_into(&(self.patch.len() << 1 | usize::from(has_source)), &mut self.output);
        self.output.extend_from_slice(&self.patch);
        encode_into(payload, &mut self.output);
    }
}

/// Ends at the first malformed request.
pub(super) fn decode_requests(mut input: &[u8]) -> impl Iterator<Item = Box<ForwardedRequest>> {
    let [mut header, mut previous_header] =
        [(); 2].map(|()| Vec::with_capacity(TYPICAL_HEADER_BYTES.min(input.len())));
    std::iter::from_fn(move || {
        let tag: usize = decode_next(&mut input).ok()?;
        let (patch, has_source) = (input.split_off(..tag >> 1)?, tag & 1 == 1);
        let bundled_payload = decode_next(&mut input).ok()?;
        std::mem::swap(&mut header, &mut previous_header);
        previous_header.truncate(if has_source { MAX_BATCH_BYTES } else { 0 });
        apply_patch_into(&previous_header, patch, &mut header).ok()?;
        let mut forwarded: Box<ForwardedRequest> = decode(&header).ok()?;
        if let Operation::Call { payload, .. } = &mut forwarded.request.operation {
            *payload = bundled_payload;
        }
        Some(forwarded)
    })
}

#[cfg(test)]
mod tests {
    use cellswarm_types::Request;

    use super::*;
    use crate::message::{Origin, RequestNumber};

    #[test]
    fn calls_and_other_operations_decode_unchanged() {
        let requests = Vec::from_iter((0..300u64).map(|counter| {
            let operation = match counter % 7 {
                2 | 5 | 6 => Operation::GetVersion,
                length => Operation::Call {
                    method: "add".repeat(1 + length as usize).as_str().into(),
                    payload: counter.to_string().into(),
                    is_read_only: false,
                    min_deployment: 1,
                },
            };
            ForwardedRequest {
                number: RequestNumber { boot_count: 1, counter },
                return_path: Default::default(),
                timeout_ms: 5000,
                was_proposed: false,
                uses_proxy: true,
                origin: Origin::External,
                request: Request::new("kv/a".parse().unwrap(), operation),
            }
        }));
        let mut bundler = RequestBundler::default();
        let mut bundles = Vec::from_iter(
            requests.iter().filter_map(|request| bundler.add_request(request.clone())),
        );
        bundles.extend(bundler.take_bundle());
        assert!(bundles.len() > 1);
        let decoded = bundles.iter().flat_map(Bundle::decode_requests).map(|request| *request);
        assert_eq!(Vec::from_iter(decoded), requests);
    }
}
