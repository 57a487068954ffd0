//! Reads a cell of a backup without a swarm, and puts its state back into a running cell.
//!
//! # Invariant
//!
//! That write changes only the state, the record of the code that wrote it, and the series. So no message takes
//! effect a second time, no device gets an old command, and no timer or send of the backup runs.

use bytes::Bytes;
use cellswarm_types::codec::DecodeError;
use cellswarm_types::history::{is_history_key, restore_earlier_samples};
use cellswarm_types::{
    CellError, CellName, DeploymentNumber, ErrorCode, Event, Section, SendContent,
    StateRestoration, StateVersion, Table, TimerSetting, Value, Version,
};

use super::deletion::is_deleted;
use super::operations::MAX_SYSTEM_STATE_BYTES;
use super::outbox::OutboxEntry;
use super::timers::decode_timer;
use super::validation::decode_untrusted_value;
use super::{MetadataKey, Transaction, decode_entry, get_metadata};

pub struct BackupContents {
    pub is_deleted: bool,
    pub state: Table,
    pub state_deployment: DeploymentNumber,
    pub state_version: StateVersion,
    /// Each with its name.
    pub timers: Vec<(String, TimerSetting)>,
    /// Each with its destination.
    pub sends: Vec<(CellName, SendContent)>,
    pub current_values: Vec<Event>,
    /// The entries of [`cellswarm_types::history`].
    pub history: Table,
}

impl BackupContents {
    pub fn decode(encoded_value: &[u8]) -> Result<Self, DecodeError> {
        let value = decode_untrusted_value(encoded_value, Version::MAX)?;
        let timers = value[Section::Timers].iter().map(|(name, entry)| {
            let (timer, call) = decode_timer(entry)?;
            let (payload, schedule) = (call.payload.to_vec().into(), timer.kind.into_schedule());
            let setting = TimerSetting::new(call.method, payload, schedule);
            Ok((String::from_utf8_lossy(name).into_owned(), setting))
        });
        let sends = value[Section::Outbox].iter().filter_map(|(_, entry)| {
            let OutboxEntry { destination, content, .. } = decode_entry(entry);
            Some((destination, content.into_send()?.content))
        });
        let events = value[Section::LatestEvents].iter();
        Ok(Self {
            is_deleted: is_deleted(&value),
            state: value[Section::State].clone(),
            state_deployment: get_metadata(&value, MetadataKey::StateDeployment),
            state_version: get_metadata(&value, MetadataKey::StateVersion),
            timers: timers.collect::<Result<_, _>>()?,
            sends: sends.collect(),
            history: value[Section::Metadata]
                .iter()
                .filter(|(key, _)| is_history_key(key))
                .collect(),
            current_values: events
                .map(|(_, entry)| Event::decode_entry(entry))
                .collect::<Result<_, _>>()?,
        })
    }

    /// Returns [`StateRestoration::state`].
    pub fn encode_state(&self) -> Bytes {
        let mut value = Value::default();
        value[Section::State].clone_from(&self.state);
        value[Section::Metadata].clone_from(&self.history);
        value.encode()
    }
}

impl Transaction<'_> {
    pub(super) fn restore_state(
        &mut self,
        restoration: &StateRestoration,
    ) -> Result<(), CellError> {
        let value = decode_untrusted_value(&restoration.state, Version::MAX).map_err(|error| {
            ErrorCode::InvalidRequest
                .with_message(format!("cannot restore cell {}: {error}", self.cell.name))
        })?;
        let (state, previous_state) =
            (&value[Section::State], self.cell.value[Section::State].clone());
        if state.byte_count() > MAX_SYSTEM_STATE_BYTES {
            return Err(ErrorCode::StateTooLarge.with_message(format!(
                "cell {} was not restored, because the state has {} bytes, above the limit of \
                 {MAX_SYSTEM_STATE_BYTES}",
                self.cell.name,
                state.byte_count()
            )));
        }
        if !restoration.is_forced {
            self.require_no_obligations("restored", "after which they run on the restored state")?;
        }
        for (key, _) in previous_state.iter().filter(|(key, _)| state.get(key).is_none()) {
            self.cell.set(Section::State, key, None);
        }
        for (key, entry) in
            state.iter().filter(|&(key, entry)| previous_state.get(key) != Some(entry))
        {
            self.cell.set(Section::State, key, Some(Bytes::copy_from_slice(entry)));
        }
        let now = self.cell.clock.calendar.unix_ms;
        restore_earlier_samples(&mut self.cell, &value[Section::Metadata], now);
        let deployment =
            restoration.deployment.max(self.cell.get_metadata(MetadataKey::Deployment));
        self.cell.set_metadata(MetadataKey::Deployment, deployment);
        self.cell.set_metadata(MetadataKey::StateDeployment, restoration.state_deployment);
        self.cell.set_metadata(MetadataKey::StateVersion, restoration.state_version);
        Ok(())
    }
}
