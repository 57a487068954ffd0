//! Validates sinks, and keeps them in the catalog.
//!
//! # Invariant
//!
//! No result, error or log line has a sink's path, query, password or header values.

use cellswarm_api::{Sink, SinkCheck, SinkFormat, SinkInfo, SinkList};
use cellswarm_control::{CatalogEntries, Control, Deadline};
use cellswarm_types::{CellError, CellPattern, ErrorCode, SwarmTime, validate_identifier};
use serde::{Deserialize, Serialize};

use crate::cursor::{read_cursors, remove_other_cursors};
use crate::endpoint::Target;

const KEY_PREFIX: &str = "sink/";
pub const MAX_SINK_COUNT: usize = 32;
const MAX_SINK_BYTES: usize = 8 << 10;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredSink {
    pub sink: Sink,
    /// Names the cursor. It changes only with the selection of events.
    pub stream_id: u64,
    pub start_time: SwarmTime,
}

pub(crate) fn scan_sinks(entries: &CatalogEntries) -> impl Iterator<Item = (String, StoredSink)> {
    entries.scan_prefix(KEY_PREFIX).map(|(key, sink)| (key[KEY_PREFIX.len()..].to_owned(), sink))
}

pub(crate) fn create_unknown_sink_error(name: &str) -> CellError {
    let message = format!("sink \"{name:.80}\" does not exist; see `cellswarm sink list`");
    ErrorCode::NotFound.with_message(message)
}

pub fn validate_sink(name: &str, sink: &Sink) -> Result<(), CellError> {
    validate_identifier("sink name", name)?;
    let create_error =
        |cause: &str| ErrorCode::InvalidRequest.with_message(format!("sink {name}: {cause}"));
    let byte_count = serde_json::json!(sink).to_string().len();
    if byte_count > MAX_SINK_BYTES {
        return Err(create_error(&format!(
            "it has {byte_count} bytes, above the limit of {MAX_SINK_BYTES}"
        )));
    }
    let target = Target::parse(sink).map_err(|cause| create_error(&cause))?;
    sink.events.as_deref().map(str::parse::<CellPattern>).transpose()?;
    sink.event.as_deref().map_or(Ok(()), |name| validate_identifier("event name", name))?;
    if sink.events.is_none() && (sink.event.is_some() || sink.format != SinkFormat::Json) {
        return Err(create_error("event and format need events, such as 'bed/*'"));
    }
    let parameters = target.uri.query().unwrap_or_default().split('&');
    let mut precisions = parameters.filter_map(|parameter| parameter.strip_prefix("precision="));
    if sink.format == SinkFormat::Influx
        && precisions.any(|unit| !["n", "ns", "nanosecond"].contains(&unit))
    {
        return Err(create_error("times are in nanoseconds, so remove precision from the URL"));
    }
    Ok(())
}

pub fn describe_sink(name: &str, sink: &Sink) -> SinkInfo {
    SinkInfo {
        name: name.to_owned(),
        origin: Target::parse(sink).map(|target| target.format_origin()).unwrap_or_default(),
        header_names: sink.headers.keys().cloned().collect(),
        events: sink.events.clone(),
        event: sink.event.clone(),
        format: sink.format,
        stream: None,
    }
}

pub async fn list_sinks(control: &Control, deadline: Deadline) -> Result<SinkList, CellError> {
    let sinks =
        Vec::from_iter(scan_sinks(&control.catalog.refresh_catalog(deadline).await?.entries));
    let mut cursors = match sinks.iter().any(|(_, stored)| stored.sink.events.is_some()) {
        true => read_cursors(control, Deadline::after(deadline.get_remaining_time() / 2))
            .await
            .unwrap_or_default(),
        false => Default::default(),
    };
    let now = control.node().read_clock().swarm_time;
    let describe = |(name, stored): (String, StoredSink)| SinkInfo {
        stream: cursors.remove(&stored.stream_id).map(|cursor| cursor.into_status(now)),
        ..describe_sink(&name, &stored.sink)
    };
    Ok(SinkList { sinks: sinks.into_iter().map(describe).collect() })
}

/// Makes the checks of [`put_sink`] without a change.
pub async fn check_sink(
    control: &Control,
    name: &str,
    sink: &Sink,
    deadline: Deadline,
) -> Result<SinkCheck, CellError> {
    validate_sink(name, sink)?;
    let entries = &control.catalog.refresh_catalog(deadline).await?.entries;
    let stored = entries.get::<StoredSink>(&format!("{KEY_PREFIX}{name}"));
    Ok(SinkCheck { is_changed: stored.is_none_or(|stored| stored.sink != *sink) })
}

/// A replaced sink keeps its pending sends, and its cursor if it selects the same events.
pub async fn put_sink(
    control: &Control,
    name: &str,
    sink: &Sink,
    deadline: Deadline,
) -> Result<SinkInfo, CellError> {
    validate_sink(name, sink)?;
    control.time.wait_for_clocks().await;
    let (key, clock) = (format!("{KEY_PREFIX}{name}"), control.node().read_clock());
    let new =
        StoredSink { sink: sink.clone(), stream_id: rand::random(), start_time: clock.swarm_time };
    let insert_sink = |entries: &mut CatalogEntries| {
        let stored = match entries.get::<StoredSink>(&key) {
            Some(previous)
                if (&previous.sink.events, &previous.sink.event) == (&sink.events, &sink.event) =>
            {
                StoredSink { sink: sink.clone(), ..previous }
            }
            None if scan_sinks(entries).count() >= MAX_SINK_COUNT => {
                return Err(ErrorCode::TooLarge.with_message(format!(
                    "a swarm has at most {MAX_SINK_COUNT} sinks; remove one before you add {name}"
                )));
            }
            _ => new.clone(),
        };
        entries.insert(&key, &stored);
        Ok(())
    };
    control.catalog.update_catalog(deadline, insert_sink).await?;
    _ = remove_other_cursors(control, deadline).await;
    // No node's clock may place an event from after this response before the start.
    tokio::time::sleep(clock.get_ordering_margin()).await;
    Ok(describe_sink(name, sink))
}

/// Pending sends then fail with `not_found`.
pub async fn remove_sink(
    control: &Control,
    name: &str,
    deadline: Deadline,
) -> Result<SinkInfo, CellError> {
    let key = format!("{KEY_PREFIX}{name}");
    let remove_entry = |entries: &mut CatalogEntries| {
        let stored: StoredSink =
            entries.get(&key).ok_or_else(|| create_unknown_sink_error(name))?;
        entries.remove(&key);
        Ok(describe_sink(name, &stored.sink))
    };
    let removed = control.catalog.update_catalog(deadline, remove_entry).await?.value;
    _ = remove_other_cursors(control, deadline).await;
    Ok(removed)
}
