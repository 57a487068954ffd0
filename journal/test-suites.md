# Running the test suites side by side

## Problem

`scripts/test` ran its suites one after another, and took 42 minutes on 8 cores and as long on 32.
Most tests wait for a timeout or a failover, so the cores were idle. These times are from one run of each suite, on a busy machine:

| Suite | Workers | Wall time, s | CPU time, s |
| --- | --- | --- | --- |
| A debug build of the workspace's own crates and tests | 32 | 88 | 1,550 |
| `faults` | 6 | 360 | 640 |
| `mqtt` | 6 | 165 | 440 |
| `regressions` | 6 | 193 | 450 |
| `simulation` | 8 | 73 | 340 |
| `http_api` | 8 | 72 | 120 |

## Options

| Option | Result |
| --- | --- |
| Start everything at once | Not run. The compilers take every core for minutes, and the fault tests have deadlines. |
| Pin each suite to its own cores | Not run. The four longest suites use 2 to 3 cores each on average, but more in bursts. |
| **Three stages, each a set of `make` targets** | Compilers and tests without deadlines, then clusters, then overloaded nodes. A fresh clone took 892 s beside other builds that kept the load near 100, and a built clone 550 s. |

## Details

- `pytest-xdist` now runs `tests/mqtt` too. Each worker has its own cluster.
- The releases for the upgrade tests share the build directory, so their dependencies are built once. 0.5.0 has today's version number,
  and would overwrite today's artifacts. Building it without debug assertions gives its crates other hashes.
- Cargo locks a build directory. Clippy therefore has its own, which builds the build scripts and procedural macros a second time.
- The first version stopped after a failure in the first stage. That cost a second run to see the other failures, so now every stage runs.
- The list of Rust test targets comes from `cargo metadata`, so a new one cannot be omitted.

A run on 2 cores, where the suites run in turn, has not been repeated.
