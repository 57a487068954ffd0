//! Passes the runtime's events to callers, services, watchers and the file system.

use std::sync::Arc;

use bytes::Bytes;
use cellswarm_membership::{Member, has_zone_majority};
use cellswarm_runtime::{Event, IncomingCall, PeerCall, StateFile};
use cellswarm_types::{CellError, ErrorCode, SinkAttempt, SinkOutcome};
use tokio::sync::oneshot;

use super::{EventLoop, send_job};

impl EventLoop {
    pub fn start_call(
        &mut self,
        call: PeerCall,
    ) -> Result<oneshot::Receiver<Result<Bytes, CellError>>, CellError> {
        let (sender, receiver) = oneshot::channel();
        self.call_responders.insert(self.runtime.start_call(call)?, sender);
        Ok(receiver)
    }

    pub(super) fn dispatch_events(&mut self) {
        while let Some(event) = self.runtime.poll_event() {
            match event {
                Event::RequestCompleted { request_id, result } => {
                    if let Some(mut responder) = self.responders.remove(&request_id) {
                        responder.send_result(result);
                    }
                }
                Event::CallCompleted { call_id, result } => {
                    if let Some(sender) = self.call_responders.remove(&call_id) {
                        let _ = sender.send(result);
                    }
                }
                Event::CallReceived { call, service, request } => {
                    self.start_service(call, service, request);
                }
                Event::SinkAttempt(attempt) => self.start_sink_attempt(*attempt),
                Event::WriteFile { file, content } => self.start_file_write(file, content),
                Event::Initialized(genesis) => {
                    drop(self.shared.genesis.send_replace(Some(genesis)))
                }
                Event::MembersChanged => self.publish_members(),
                Event::CatalogVersionRaised(version) => {
                    self.shared.raise_catalog_version(version);
                }
            }
        }
    }

    pub(super) fn publish_members(&self) {
        let members: Vec<_> = self.runtime.get_membership().list_members().cloned().collect();
        let placed_members = members.iter().filter(|member| member.is_in_placement());
        let live_count = placed_members.clone().filter(|member| member.is_alive()).count();
        let zone = self.runtime.get_membership().get_local_member().profile.zone.clone();
        let mut state = self.shared.lock_state();
        state.majority_margin = live_count.saturating_sub(placed_members.count() / 2);
        state.has_zone_majority = has_zone_majority(&members, zone.as_deref(), Member::is_alive);
        state.zone = zone;
        drop(state);
        self.shared.members.send_replace(Arc::new(members));
    }

    fn start_service(&self, call: IncomingCall, service: u8, request: Bytes) {
        let handler = self.shared.lock_state().services.get(&service).cloned();
        let sender = self.completion_sender.clone();
        tokio::spawn(async move {
            let result = match handler {
                Some(handler) => Ok(handler(call.caller, request).await),
                None => Err(ErrorCode::Unavailable.with_message(format!(
                    "peer service {service} is not registered; the node is starting, or runs \
                     another release"
                ))),
            };
            send_job(&sender, move |runtime| runtime.answer_call(call, result));
        });
    }

    fn start_sink_attempt(&self, attempt: SinkAttempt) {
        let handler = self.shared.lock_state().sink_handler.clone();
        let (id, sender) = (attempt.id, self.completion_sender.clone());
        tokio::spawn(async move {
            let outcome = match handler {
                Some(handler) => handler(attempt).await,
                None => SinkOutcome::Deferred,
            };
            send_job(&sender, move |runtime| runtime.handle_sink_outcome(id, outcome));
        });
    }

    fn start_file_write(&self, file: StateFile, content: Vec<u8>) {
        let (files, sender) = (self.shared.files.clone(), self.completion_sender.clone());
        tokio::task::spawn_blocking(move || {
            let result = file.write_content(&files, &content);
            // `files` holds the directory lock, which must be free once a shutdown has completed.
            drop(files);
            send_job(&sender, move |runtime| runtime.handle_file_written(file, result));
        });
    }
}
