//! Converts a process's file operations to the commands that a kernel would send to its card, and
//! makes each thread wait for their completion.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use cellswarm_board::{CardState, MAX_COMMAND_BYTES, get_monotonic_ns};

const MIN_SYNC_SECONDS: f64 = 0.003;
const MEDIAN_SYNC_SECONDS: f64 = 0.010;
const MAX_SYNC_SECONDS: f64 = 0.040;
/// The standard deviation of the logarithm of the sync latency.
const SYNC_LOG_DEVIATION: f64 = 0.5;
const PAGE_BYTES: u64 = 4096;
const PAGES_PER_FLASH_PAGE: u64 = 4;
const MAX_COMMAND_PAGES: u64 = MAX_COMMAND_BYTES / PAGE_BYTES;
/// Linux's default of `vm.dirty_expire_centisecs`.
const DIRTY_EXPIRY_NS: u64 = 30_000_000_000;

/// The files with unsynced writes, by inode.
static DIRTY_FILES: Mutex<BTreeMap<u64, DirtyFile>> = Mutex::new(BTreeMap::new());

thread_local! {
    static CHARGED_READ_BYTES: Cell<u64> = const { Cell::new(0) };
}

#[derive(Default)]
struct DirtyFile {
    /// The indices of the pages that no command has written yet.
    pages: BTreeSet<u64>,
    first_write_ns: u64,
    /// The completion time of the file's latest command.
    completion_ns: u64,
}

fn lock_dirty_files() -> MutexGuard<'static, BTreeMap<u64, DirtyFile>> {
    DIRTY_FILES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn sleep_until(time_ns: u64) {
    if let Some(duration_ns @ 1..) = time_ns.checked_sub(get_monotonic_ns()) {
        std::thread::sleep(Duration::from_nanos(duration_ns));
    }
}

/// Returns the bytes that the kernel has read from a device for this thread, less those charged.
pub fn count_uncharged_read_bytes() -> u64 {
    // SAFETY: all-zero bytes are a valid `rusage`, and the pointer to it outlives the call.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage
    };
    usage.ru_inblock as u64 * 512 - CHARGED_READ_BYTES.get()
}

/// Charges `byte_count` bytes that missed the page cache in a read that began at `start_ns`.
pub fn charge_read(card: Option<&CardState>, start_ns: u64, byte_count: u64) {
    CHARGED_READ_BYTES.set(CHARGED_READ_BYTES.get() + byte_count);
    let Some(card) = card else { return };
    let (machine_end_ns, mut completion_ns) = (get_monotonic_ns(), start_ns);
    for offset in (0..byte_count).step_by(MAX_COMMAND_BYTES as usize) {
        completion_ns = card.submit_read(completion_ns, MAX_COMMAND_BYTES.min(byte_count - offset));
        sleep_until(completion_ns);
    }
    card.read_wait_ns.fetch_add(completion_ns.max(machine_end_ns) - start_ns, Relaxed);
    card.read_excess_ns.fetch_add(machine_end_ns.saturating_sub(completion_ns), Relaxed);
}

/// Marks `range` as dirty. A direct write waits for the card. Another starts a write-back once the
/// file has enough dirty pages for a full command, and does not wait for the last command.
pub fn charge_write(card: &CardState, inode: u64, range: Range<u64>, is_direct: bool) {
    let mut files = lock_dirty_files();
    let file = files.entry(inode).or_default();
    if file.pages.is_empty() {
        file.first_write_ns = get_monotonic_ns();
    }
    file.pages.extend(range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES));
    if !is_direct && (file.pages.len() as u64) < MAX_COMMAND_PAGES {
        return;
    }
    let pages = std::mem::take(file);
    drop(files);
    let completion_ns = submit_pages(card, pages);
    if is_direct {
        sleep_until(completion_ns);
    } else {
        let file = DirtyFile { first_write_ns: completion_ns, completion_ns, ..Default::default() };
        lock_dirty_files().entry(inode).or_insert(file);
    }
}

/// Waits for the file's dirty pages, and for the sync latency, which passes at the same time.
pub fn charge_sync(card: &CardState, inode: u64) {
    let start_ns = get_monotonic_ns();
    let mut end_ns = start_ns + sample_sync_latency_ns().max(card.min_sync_ns.load(Relaxed));
    if card.has_queue.load(Relaxed) {
        let mut files = lock_dirty_files();
        // Without a write, the sync is that of a directory or of metadata, which take a page.
        let file =
            files.remove(&inode).unwrap_or(DirtyFile { pages: [0].into(), ..Default::default() });
        let is_expired =
            |_: &u64, file: &mut DirtyFile| file.first_write_ns + DIRTY_EXPIRY_NS < start_ns;
        let expired_files: Vec<_> = files.extract_if(.., is_expired).collect();
        drop(files);
        // The flush command follows all that is in the queue.
        end_ns = end_ns.max(submit_pages(card, file)).max(card.get_idle_time_ns());
        for (_, file) in expired_files {
            list_commands(&file.pages).for_each(|pages| _ = submit_command(card, start_ns, pages));
        }
    }
    sleep_until(end_ns);
    card.sync_count.fetch_add(1, Relaxed);
    card.sync_ns.fetch_add(end_ns - start_ns, Relaxed);
}

/// Submits each command when the file's previous one has completed, so that other threads' commands
/// run between them. Returns the completion time of the last.
fn submit_pages(card: &CardState, file: DirtyFile) -> u64 {
    let start_ns = get_monotonic_ns();
    list_commands(&file.pages).fold(file.completion_ns, |previous_ns, pages| {
        sleep_until(previous_ns);
        submit_command(card, previous_ns.max(start_ns), pages)
    })
}

fn submit_command(card: &CardState, arrival_ns: u64, pages: Range<u64>) -> u64 {
    let flash_page_count =
        pages.end.div_ceil(PAGES_PER_FLASH_PAGE) - pages.start / PAGES_PER_FLASH_PAGE;
    card.programmed_bytes.fetch_add(flash_page_count * PAGES_PER_FLASH_PAGE * PAGE_BYTES, Relaxed);
    card.submit_write(arrival_ns, (pages.end - pages.start) * PAGE_BYTES)
}

/// Merges adjacent pages.
fn list_commands(pages: &BTreeSet<u64>) -> impl Iterator<Item = Range<u64>> {
    let mut pages = pages.iter().copied().peekable();
    std::iter::from_fn(move || {
        let mut range = pages.next().map(|page| page..page + 1)?;
        while range.end - range.start < MAX_COMMAND_PAGES && pages.next_if_eq(&range.end).is_some()
        {
            range.end += 1;
        }
        Some(range)
    })
}

/// Samples a clamped log-normal distribution with the Box-Muller transform.
fn sample_sync_latency_ns() -> u64 {
    let radius = (-2.0 * (1.0 - rand::random::<f64>()).ln()).sqrt();
    let normal = radius * (TAU * rand::random::<f64>()).cos();
    let seconds = MEDIAN_SYNC_SECONDS * (SYNC_LOG_DEVIATION * normal).exp();
    (seconds.clamp(MIN_SYNC_SECONDS, MAX_SYNC_SECONDS) * 1e9) as u64
}
