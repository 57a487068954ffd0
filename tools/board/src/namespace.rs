//! An anonymous network namespace.
//!
//! Only a file descriptor and the processes in it keep it alive, so the kernel removes it with its
//! links and rules however the creating process ends.

use std::fs::File;
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub struct Namespace(File);

impl Namespace {
    pub(crate) fn create() -> Result<Self> {
        run_on_new_thread(|| {
            // SAFETY: `NEWNET` does not unshare the file descriptor table.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
                .context("cannot create a network namespace; run as root")?;
            // The file is absent if the kernel has no IPv6.
            let _ = std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
            Ok(Self(File::open("/proc/thread-self/ns/net")?))
        })
    }

    /// Returns a path for `nsenter --net` and `ip link`. It is valid while `self` exists.
    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Moves the calling thread here. Threads and processes that it then starts inherit that.
    pub fn move_current_thread(&self) -> Result<()> {
        move_into_link_name_space(self.0.as_fd(), None).context("cannot enter a network namespace")
    }

    /// Calls `function` in this namespace. Sockets that it opens stay in it.
    pub fn call_function<T: Send>(&self, function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        run_on_new_thread(|| self.move_current_thread().and_then(|()| function()))
    }

    /// Returns a command that executes its arguments in this namespace. The kernel kills the
    /// process when the thread that spawned it exits.
    pub fn build_command(&self) -> Command {
        // A `pre_exec` hook would make `spawn` fork, which stalls a large multi-threaded caller.
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={}", self.get_path())).args(["setpriv", "--pdeathsig=KILL"]);
        command
    }

    /// Runs `arguments` with `input` on stdin, and returns stdout.
    pub(crate) fn run_tool(&self, arguments: &[&str], input: &str) -> Result<String> {
        let mut command = self.build_command();
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().context("cannot run nsenter; install util-linux")?;
        let write_result = child.stdin.take().expect("stdin is piped").write_all(input.as_bytes());
        let output = child.wait_with_output()?;
        ensure!(
            output.status.success(),
            "`{}` failed (it requires iproute2 and nftables): {}",
            arguments.join(" "),
            String::from_utf8_lossy(&output.stderr).trim_end()
        );
        write_result?;
        Ok(String::from_utf8(output.stdout)?)
    }

    pub(crate) fn run_batch(&self, tool: &str, commands: &str) -> Result<()> {
        let batch_flag = if tool == "nft" { "--file" } else { "-batch" };
        self.run_tool(&[tool, batch_flag, "-"], commands).map(drop)
    }
}

fn run_on_new_thread<T: Send>(function: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(function).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
