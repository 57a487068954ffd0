# Profile-guided optimization

## Problem

The profile of a board is flat, and each wake-up starts with cold caches. An early trial, trained on the site testbed, had saved 18% of the CPU.
A release must get that from one command, without root. So `scripts/build-release` trains on a `dev` cluster on loopback.

All figures are µs of CPU per message from the site testbed, without faults, on an otherwise idle 32-core x86-64 VM.

## Two builds that were slower than a plain one

**The first script** used the compiler's default mode, in which a process writes its profile when it exits. Three alternating runs on 48 boards, at 400 messages/s each:

| | Plain | First script |
| --- | --- | --- |
| Device path | 186; 190; 180 | 222; 222; 229 |
| Direct path | 159; 165; 154 | 166; 175; 163 |

We guessed that the script processes wrote no profile, or that loopback is too unlike a site. The cause was that `dev` ends its nodes with SIGKILL.
The profile thus had no node, and the compiler optimized the node's code for size.

**The second script** used the continuous mode, which maps the counters to a file, with one directory per process ID. Four builds ran at the same time,
each on 24 boards and its own 8 cores, which rotated between the runs:

| Build | Device path | Direct path | Resident MiB |
| --- | --- | --- | --- |
| Plain | 209; 205; 203 | 130; 121; 125 | 38 |
| Second script | 226; 219; 226 | 149; 136; 141 | 34 to 35 |
| The same with `-pgso=false` | 225; 216; 224 | 146; 139; 141 | 36 |
| The same instrumented binary, trained on the site testbed's device path | 179; 178; 176 | 117; 110; 110 | 32 |

`-pgso=false` tested the wrong guess that loops over large states push the message path below the threshold of hot code.
Instead the nodes were still missing: there were too few profile files, and the highest counts were in the load generator and the script process.
LLVM's runtime creates the profile's directory only if no instrumented parent has marked the environment. A script process has no environment, so it alone succeeded.
A program of one line that starts itself reproduced that.

## Decision

The continuous mode stays, and `LLVM_PROFILE_FILE` gives nodes a file in an existing directory. Both failures were silent, so the script now fails unless
the event loop and the script process are in the profile.

Three runs, with the builds side by side on rotating cores. The VM's speed drifted, so compare within a run.

| Load | Plain | `build-release` | Change |
| --- | --- | --- | --- |
| Device path, 24 boards at 400/s each | 183; 238; 216 | 165; 204; 195 | -10%; -14%; -10% |
| The usual load, 36 boards | 994; 1,014; 965 | 833; 881; 781 | -16%; -13%; -19% |
| Direct path, 24 boards at 667/s each | 136; 147; 130 | 124; 130; 118 | -9%; -12%; -10% |

Resident memory falls by about 2 MiB. The script takes about 6 minutes. Training on the testbed had saved 13% and 6 MiB, but it needs root, and was measured on its own workload.

## ARM under qemu

A profile names functions by symbols that depend on the target, so an ARM binary needs its own training. `scripts/run-as-architecture` ran it under qemu, in a private user namespace.
The instrumented `armhf` binary builds and passes `demo` there, and a small ARM program wrote a valid profile. But the first MQTT load failed twice:

| Load | Failure |
| --- | --- |
| Full | Clients closed their connections before CONNACK, while hosts changed constantly |
| A tenth of the rates, cells and devices | "cannot set up cell 171: ... the node refused a subscription". Without emulation, that load passes. |

The commit "Train an emulated binary at a tenth of the load" has this attempt, and the next one removed it.

The refusal was later traced to **memory pressure**. An emulated node counts qemu's memory as its own: an idle one logged pressure at 56 MB. Under pressure a connection gets four filters,
and with 42 devices, cell 171 is a fifth. So the node did what it should. A cache of 512 MiB raises the threshold, and with it all loads of the training passed for `armhf`.

The emulated `demo` failed twice on a loaded machine. Under memory pressure, a call timed out after 15 s. Without it, a cell was silent for 40 s in the first stage, with no violation.
A third run passed. Neither failure was examined further, and an emulated training ignores the demo's result. With the large cache it loads values only in takeovers. `arm64` was not run, and no ARM binary was timed.

## What remains

- The continuous mode records no targets of indirect calls. What they would gain is unmeasured.
- An instrumented wasmi loses its tail calls and overflows the stack, so `packaging/exempt-wasmi-from-profile` compiles it without a profile.
- QuickJS is compiled by GCC, and has no profile. It has about 4% of a board's samples.
- Two byte loops, `xor_into` and `Vec::resize`, have over a third of all counts of the training, which raises the threshold of hot code. Smaller states in the training may gain more.
