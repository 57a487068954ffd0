//! Reads the kernel's tables of TCP sockets, which include those that the process has closed.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;

/// A listener on `::` has its IPv4 connections in the second table.
const TABLE_PATHS: [&str; 2] = ["/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"];

/// Yields the local address of each IPv4 connection with unacknowledged data.
pub fn list_sending_addresses() -> impl Iterator<Item = Ipv4Addr> {
    let tables = TABLE_PATHS.into_iter().filter_map(|path| File::open(path).ok());
    let lines = tables.flat_map(|table| BufReader::new(table).lines().map_while(Result::ok));
    lines.filter_map(|line| parse_sending_address(&line))
}

/// The columns are `sl`, `local_address`, `rem_address`, `st` and `tx_queue:rx_queue`. An address
/// consists of 32-bit words in the host's byte order.
fn parse_sending_address(line: &str) -> Option<Ipv4Addr> {
    let mut columns = line.split_whitespace();
    let (address, _) = columns.nth(1)?.split_once(':')?;
    let (queued_bytes, _) = columns.nth(2)?.split_once(':')?;
    let last_word = u128::from_str_radix(address, 16).ok()? as u32;
    (u32::from_str_radix(queued_bytes, 16).ok()? > 0).then(|| last_word.to_ne_bytes().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_endian = "little")]
    fn finds_only_connections_with_unacknowledged_data() {
        let mapped = "0000000000000000FFFF0000";
        for (prefix, queued_bytes) in [("", 0), ("", 42), (mapped, 0), (mapped, 42)] {
            let line = format!(
                " 7: {prefix}C80012C6:075B {prefix}010012C6:D431 04 {queued_bytes:08X}:00000005 01:00000014"
            );
            let expected = (queued_bytes > 0).then_some(Ipv4Addr::new(198, 18, 0, 200));
            assert_eq!(parse_sending_address(&line), expected, "{line}");
        }
        assert_eq!(parse_sending_address("  sl  local_address rem_address   st tx_queue"), None);
    }
}
