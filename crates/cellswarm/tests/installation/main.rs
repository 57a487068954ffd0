//! Installs, moves and upgrades real node processes as an operator would.

#![cfg(target_os = "linux")]

mod backup_format;
mod discovery;
mod disk_format;
mod floating_addresses;
mod imaged_site;
mod releases;
mod stored_events;
#[expect(dead_code, reason = "the HTTP tests use the other functions")]
#[path = "../http_api/support.rs"]
mod support;
mod systemd;
mod upgrade;
