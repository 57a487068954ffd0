"""Lists the functions that nodes execute after their start, and those of script processes.

The workload runs a copy of the binary with a breakpoint at the start of every function, which a
process removes when it first reaches it. This needs x86-64.
"""

import ctypes
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

PEEKUSER, POKEUSER, CONT, SEIZE, LISTEN = 3, 6, 7, 0x4206, 0x4208
# PTRACE_O_TRACEFORK, TRACEVFORK, TRACECLONE, TRACEEXEC and EXITKILL.
TRACE_OPTIONS = 0x2 | 0x4 | 0x8 | 0x10 | 0x100000
WAIT_FOR_THREADS = 0x40000000
RIP_OFFSET = 128
BREAKPOINT = 0xCC
# A process is recorded from its call of one of these. The first also restores its breakpoints.
FIRST_FUNCTIONS = ("release_startup_pages", "worker14serve_requests")

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4
ptrace.restype = ctypes.c_long


class Breakpoints:
    def __init__(self, binary: Path, copy: Path) -> None:
        """Writes `copy`."""
        self.contents = binary.read_bytes()
        self.first_addresses: set[int] = set()
        # Each process has its own random load address.
        self.recorded_load_addresses: set[int] = set()
        self.executed_addresses: set[int] = set()
        header = subprocess.check_output(["objdump", "--section=.text", "-h", binary], text=True)
        address, _, offset = (int(field, 16) for field in header.split(".text")[1].split()[1:4])
        self.address_shift = address - offset
        contents = bytearray(self.contents)
        for line in subprocess.check_output(["readelf", "-sW", binary], text=True).splitlines():
            if " FUNC " in line and (address := int(line.split()[1], 16)):
                contents[address - self.address_shift] = BREAKPOINT
                if any(name + "17h" in line for name in FIRST_FUNCTIONS):
                    self.first_addresses.add(address)
        copy.write_bytes(contents)
        copy.chmod(0o700)

    def remove_breakpoint(self, thread_id: int) -> None:
        """Makes the stopped thread repeat the instruction that the breakpoint had replaced."""
        with open(f"/proc/{thread_id}/maps", "rb", buffering=0) as maps:
            load_address = int(maps.read(32).split(b"-")[0], 16)
        instruction = ptrace(PEEKUSER, thread_id, RIP_OFFSET, 0) - 1
        address = instruction - load_address
        with open(f"/proc/{thread_id}/mem", "r+b", buffering=0) as memory:
            original = bytes([self.contents[address - self.address_shift]])
            os.pwrite(memory.fileno(), original, instruction)
        ptrace(POKEUSER, thread_id, RIP_OFFSET, instruction)
        if address in self.first_addresses:
            self.recorded_load_addresses.add(load_address)
        if load_address in self.recorded_load_addresses:
            self.executed_addresses.add(address)


def trace_command(command: str, binary: Path, breakpoints: Breakpoints) -> None:
    # The shell waits for the end of its input, so that no process starts before it is traced.
    arguments = ["bash", "-c", f"read; {command}", "bash", str(binary)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=sys.stderr)
    if ptrace(SEIZE, process.pid, 0, TRACE_OPTIONS) != 0:
        sys.exit("error: the kernel refused PTRACE_SEIZE")
    assert process.stdin is not None
    process.stdin.close()
    while True:
        thread_id, status = os.waitpid(-1, WAIT_FOR_THREADS)
        if not os.WIFSTOPPED(status):
            if thread_id != process.pid:
                continue
            if status != 0:
                sys.exit(f"error: `{command}` ended with wait status {status}")
            return
        stop_signal, event = os.WSTOPSIG(status), status >> 16
        if stop_signal == signal.SIGTRAP and not event:
            try:
                breakpoints.remove_breakpoint(thread_id)
            except (OSError, LookupError, ValueError):
                continue  # SIGKILL has ended the thread during its stop.
        request = LISTEN if event and stop_signal == signal.SIGSTOP else CONT
        ptrace(request, thread_id, 0, 0 if event or stop_signal == signal.SIGTRAP else stop_signal)


def list_executed_functions(binary: Path, command: str) -> set[int]:
    """Runs the shell command with the copy as $1, and returns the functions' addresses."""
    with tempfile.TemporaryDirectory() as directory:
        copy = Path(directory, "cellswarm")
        breakpoints = Breakpoints(binary, copy)
        if len(breakpoints.first_addresses) < len(FIRST_FUNCTIONS):
            sys.exit(f"error: {binary} lacks one of the functions {FIRST_FUNCTIONS}")
        trace_command(command, copy, breakpoints)
        return breakpoints.executed_addresses
