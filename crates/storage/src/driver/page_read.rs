//! The page thread: reads parts of bases for hosts, without waiting for a sync, a load or a job.

use std::sync::mpsc::Receiver;

use cellswarm_types::PageRead;

use super::{Context, StorageEvent};
use crate::reader::read_pages;

pub(super) fn run_page_reads(context: &Context, receiver: &Receiver<(u64, PageRead)>) {
    for (read_id, read) in receiver {
        let bytes = read_pages(&context.shared, read);
        context.emit_event(StorageEvent::PagesRead { read_id, bytes });
    }
}
