//! Identifies the running build, which its release number does not.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::sync::{Once, OnceLock};

use ring::digest::{Context, SHA256};

/// Returns the SHA-256 of this process's executable in hexadecimal, or `None` until it is known. The
/// first call starts the computation, and no call waits for the disk.
pub(crate) fn get_executable_hash() -> Option<String> {
    static START: Once = Once::new();
    static HASH: OnceLock<String> = OnceLock::new();
    START.call_once(|| {
        // Unlike a blocking task, a thread does not delay the exit of the process.
        _ = std::thread::Builder::new().spawn(|| match compute_executable_hash() {
            Ok(hash) => _ = HASH.set(hash),
            Err(error) => tracing::warn!(%error, "cannot read the executable for its hash"),
        });
    });
    HASH.get().cloned()
}

fn compute_executable_hash() -> io::Result<String> {
    // This path refers to the running file even after an upgrade has replaced it.
    let mut file = BufReader::new(File::open("/proc/self/exe")?);
    let mut hash = Context::new(&SHA256);
    while let chunk @ [_, ..] = file.fill_buf()? {
        let chunk_length = chunk.len();
        hash.update(chunk);
        file.consume(chunk_length);
    }
    Ok(hex::encode(hash.finish()))
}
