//! The notifications that the systemd unit relies on, received by a mock socket.

use std::os::unix::net::UnixDatagram;
use std::ptr::null_mut;
use std::time::Duration;

use cellswarm_launcher::Signal;

use crate::support::{Swarm, wait_until};

/// Stops only the thread of the event loop during `operation`. SIGSTOP would stop every thread.
fn suspend_main_thread(pid: libc::pid_t, operation: impl FnOnce()) {
    let null = null_mut::<libc::c_void>();
    // SAFETY: these requests access no memory, and `pid` is a child of this process.
    let send_request = |request| assert_eq!(unsafe { libc::ptrace(request, pid, null, null) }, 0);
    send_request(libc::PTRACE_SEIZE);
    send_request(libc::PTRACE_INTERRUPT);
    // SAFETY: the status pointer may be null.
    assert_eq!(unsafe { libc::waitpid(pid, null_mut(), 0) }, pid);
    operation();
    send_request(libc::PTRACE_DETACH);
}

#[tokio::test]
async fn resets_the_watchdog_only_while_the_event_loop_runs() {
    let mut swarm = Swarm::start(3).await;
    let socket_path = swarm.directory.path().join("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    let receive_notification = || {
        let mut buffer = [0; 64];
        socket.recv(&mut buffer).map_or(Vec::new(), |length| buffer[..length].to_vec())
    };
    // systemd must not restart a node because it has no peers.
    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    let node = &mut swarm.cluster.nodes[0];
    node.options.environment = vec![
        ("NOTIFY_SOCKET".into(), socket_path.display().to_string()),
        ("WATCHDOG_USEC".into(), "200000".into()),
    ];
    node.start_process().unwrap();
    for expected in ["READY=1\n", "WATCHDOG=1\n", "WATCHDOG=1\n"] {
        wait_until(|| receive_notification() == expected.as_bytes());
    }

    let pid = node.pid().unwrap().cast_signed();
    suspend_main_thread(pid, || wait_until(|| receive_notification().is_empty()));
    wait_until(|| receive_notification() == b"WATCHDOG=1\n");

    node.send_signal(Signal::TERM).unwrap();
    wait_until(|| receive_notification() == b"STOPPING=1\n");
}
