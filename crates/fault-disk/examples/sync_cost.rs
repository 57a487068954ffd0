//! Runs PROGRAM on a file of a FUSE disk in DIRECTORY whose syncs take 10 ms.

fn main() -> std::io::Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let disk = cellswarm_fault_disk::FaultDisk::mount(arguments[2].as_ref(), 0)?;
    disk.set_sync_delay(Box::new(|_| std::time::Duration::from_millis(10)));
    std::process::Command::new(&arguments[1]).arg(disk.mount_point().join("log")).status().map(drop)
}
