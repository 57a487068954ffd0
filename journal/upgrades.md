# Upgrades

## The problem

No two releases shared a wire format, so each upgrade stopped a site. A board that rebooted after the package was
installed converted its disk for good and could not rejoin. `reboot` then timed out, and advised resuming with the
next boards, which would have converted more.

## The last full restart

A node on an earlier disk now waits. The open question was where its permission comes from.

| Option | Why not, or why |
| --- | --- |
| The command line marks the running nodes first | They are 0.5.0 or older and cannot learn anything new. A mark in their catalog would also permit a board that reboots between the mark and the restart. |
| A quorum of waiting nodes permits itself | A blackout after the installation would upgrade a site without an operator and without a backup. |
| Any authentic handshake in wire 6 | A spare board with the new release and the site's key would start the upgrade. |
| **An `admin` token at the waiting node, or a wire 6 handshake that states the stored swarm ID** | Only a converted member, or a node that has joined one, can state that ID. |

The waiting node verifies tokens against the catalog on its disk, and serves three routes. It starts handshakes under
a random replica ID and refuses each response, so no peer takes it for a member.

Three cases shaped the rest:

- **A power loss during the conversion** would leave all boards waiting again, with nobody there. So the permit is a
  file. It names the last boot of the old release, because a permit that outlived a return to 0.5.0 would bring the
  original fault back.
- **A damaged identity file** made the store create a new replica ID in the new format, beside the old genesis record.
  That board would have been a converted member. The check therefore falls back to the manifest's format.
- **One of 300 boards will not return.** Waiting for all would keep a farm down for the whole timeout, and starting at
  once would convert a site whose packages are half installed. `reboot --together` starts 20 s after all but one
  power domain wait.

## The cluster version

One number covers all formats, and each node stores two values of it: what it writes, and what it requires.

- **The mark is a file of its own, not the identity's trailer.** Every release from this one on reads it before the
  store. It needs no change of an open store, and the runtime's schedule retries its write.
- **Messages have no version per session.** They are encoded before a session exists, and a transfer outlives one. After
  the first phase every member reads both forms, so a tag suffices. Only packets use the session's version.
- **The handshake carries both values.** The catalog alone would reach a blank board after its first sessions, so it
  could store a new value on an unmarked disk. It now refuses a session until it has stored the mark.
- **The supported version is asked for, not gossiped.** `finalize` needs a fresh answer from each member anyway.

The test-only next version was first a run-time switch of one executable, to save a build. It is now a Cargo feature, so the
earlier build lacks its code, as a real release would. The second build took 12 CPU-minutes on a loaded machine.
A smaller optimization level was not tried, because these tests have deadlines.

## Results

`test_rolling_upgrade.py`, in a debug build on a loaded machine, with 1% loss and a node killed every 7 s: an upgrade, a
downgrade, an upgrade without one board, two refused `finalize`, `finalize`, and a further rolling restart. Each dose has a
timer and a send, and all three counts were exact. A wait includes the client's retries through other nodes.

| Nodes | Dosing cells | Doses | Longest wait | Duration |
| --- | --- | --- | --- | --- |
| 6 | 24 | 3,167 | 0.15 s | 70 s |
| 24 | 96 | 22,754 | 0.51 s | 131 s |
| 24, on later code | 96 | 23,706 | 0.90 s | 132 s |
| 24, on two builds | 96 | 22,212 | 0.45 s | 126 s |

On two builds, at a load average above 100, the form with 6 nodes passed 10 of 10 runs, with a longest wait of 0.42 s.
The three other tests of that file also passed 10 of 10, and the history with devices and rules its one run.

The nodes were processes without a board's limits. With a build that wrote the next value format before `finalize`, a node
of the earlier version panicked, so the test can fail.

## What failed

- `reboot` waited for its whole timeout if a node had died just before it listed the members. It now skips the node once
  gossip reports it.
- It did the same if a node crashed and restarted during its drain, because a restart ends that mode. The mode is now set
  once for each boot.
- The first `finalize` took its target from the answering node's release. Through the last node of the old release it
  would have reported success.
- A rolling reboot in the order of labels stopped the clock's reference, the longest-running node, in almost every batch
  of the second reboot. That node now restarts last.

## Open

- A release that drops version 6 must refuse a disk whose cluster version is below its minimum. No such release exists.
- A blank board that has a session before the first phase, and that the coordinator does not list by its end,
  gets the mark only from the catalog or its next handshake.
- `reboot --together` does not check free space before the permission. A board without it exits and changes nothing.
- The check of a waiting node's release is its answer alone: `--expect-version` is compared after the conversion.
- Untested: a waiting node's discovery beacon, and a conversion under the real systemd watchdog.
- The test-only version and the golden placements do not cover cells that a placement rule selects.
