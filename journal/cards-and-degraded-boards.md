# Cards, aged disks and degraded boards in the site testbed

Every published rate came from about a minute on new disks without limits. Run for ten minutes, 120,000 messages/s were not held, and company density collapsed.
The redesigns of storage, delivery, health and congestion needed an instrument that shows this. Its results are in [target-runs.md](target-runs.md).

## The card

| Option | Why not, or why |
| --- | --- |
| The `blkio` cgroup | Version 1 cannot limit buffered writes, and reads and writes have separate budgets. |
| ext4 on a loop device over FUSE | It would see every kind of I/O and the file system's journal. Not built: FUSE costs 450 µs per commit, and a killed run can leave devices behind. |
| Trapping system calls with seccomp | It would also see calls that bypass libc. Not built, because no store makes any, and the `card` check would fail if one did. |
| **The preloaded library, with its queue in shared memory** | The kernel's count of a thread's device reads tells which reads missed the board's page cache, so the cache and the memory limit stay real. The testbed reads the counters and injects stalls through the same memory. |

A probe gets 1,030 to 1,310 random reads/s from one thread (the rest is the time to wake it), 447 to 493 writes/s, 18.5 to 21.7 and 9.1 to 9.6 MB/s.
In every run the card's bytes agreed with the kernel's count of reads and the node's count of writes within 3%.

What went wrong:

- **The first run ran out of memory after 10 s.** An emulated sync left its pages dirty, and 46 MB of them could not be reclaimed. The library now starts a real write-back after each MiB.
- **The machine's readahead was 8 MiB.** The library turns it off for each file, and reads ahead by itself, up to Linux's default of 128 KiB.
- **The executable's charge varied from 18 to 26 MiB between copies of one binary.** Large blocks of the page cache are probably mapped whole. A copy that is written in 4 KiB pieces gave 21.2 MiB for 83e167f each time.
- **The `card` check failed in a blackout,** because it took two means over different samples.

The charge is strict. In 30 s of target C, a node referenced 8.5 of its 23 MiB of file pages and its script process 3.2, so a real kernel would have about 10 MiB more to give.
With 2.3 MiB of kernel memory, a board is killed at about 61.5 MiB of resident memory. It was kept, and it found the first partitioned store's lack of headroom.

## Aged disks

Writing a disk image directly would be quickest, but needs code for each format. Replaying the load's writes works for any node.

| Limits lifted | Messages/s on 14 boards, 83e167f |
| --- | --- |
| CPU, link and card | 28,000 at first, then 11,000; after 17 million, one write was refused for a minute |
| Memory too | 33,000 at first; an hour of load took 11 minutes |

The replay gives the state that matters: after 600 s of replayed load a message needed 5.4 reads, and after 510 to 570 s of real load 5.2 to 5.5.
Starting from kept disks had not subscribed the relays, so such runs were easier than others. That is fixed.

## Windows and exemptions

Windows at multiples of 30 s would miss a bad period that straddles a boundary, so one starts at every second. The check of whole periods stays beside it.
One board is 0.3% of a site, so its cells could be late forever without failing a window. Each degradation therefore has its own check, at 95%, because one board's 5,000 messages are too few for 1%.

A PUBACK does not name the host, so lateness goes to the running replica of the highest rank. That is also what "its cells" should mean after they have moved.

## Delay and uplinks

The kernel here has no `netem`, so a thread delays packets through a TUN device. The uplinks could have used that thread too, but a node would then no longer pay for forwarding its packets.
They are `tbf` queues on veth pairs inside the router. On several machines each has an equal part of the rate, which is harsher than one queue; that case has not been run.

## Few destinations

On 24 boards, more requests share a packet. The same 20 VMs ran 300 boards, and then ten sites of 24, each for 60 s, with 83e167f:

| Messages/s per board | 300 boards: µs; packets | 24 boards, mean of ten | Ratio |
| --- | --- | --- | --- |
| 400 | 270; 4.56 | 256; 3.64 | 0.95 |
| 800 | 210; 3.74 | 183; 2.54 | 0.87 |

At 800/s many of the 300 boards were at their quota, so the true ratio is lower. A program that only sends, encrypts and logs had given 0.79.
An earlier experiment made each peer stand for 13 hosts inside the node. That is more exact, since it also corrects packets and bytes, but it puts test code into the transport and cannot run a released binary.
`target-b-small.toml` lowers the quota to 0.8 instead. It errs on the hard side: on two VMs with 16% steal time, 83e167f was 26% late before the fault, against 9% at full size.
It also understates the gain of a change that saves packets, and overcorrects local traffic. Judge such a change on 300 boards.

## Traces

A trace ID in each message would change the wire format and its size. A hash of the cell and the payload needs neither, and the device can compute it too.
The first version logged at the level `trace`, which also logs every message, and the log's thread alone took 7% of a board's quota. At `debug` it takes at most 1%.
Replication is one phase: splitting it needs events on the followers, which know versions but not requests.

## The tunnel

A machine can afford about 3,500 batches/s per thread. Sent to every other machine in turn, they delayed a packet by up to 13 ms on 64 machines.
A central machine would need all the traffic, and a hypercube up to six hops. A grid needs two, and 14 peers on 64 machines.

| Machines, with three boards each at the usual load | 2 | 8 | 20 | 64 |
| --- | --- | --- | --- | --- |
| Half of a probe's round trip, p50; p99, ms | 2.0; 3.8 | 1.9; 7.1 | 3.1; 6.6 | 3.9; 13.9 |
| Mean steal time | 1% | 4% | 3% | 8% |

So the delay is bounded, but not constant: it doubles as the share of two-hop paths rises. It also rises with the machines' load, to 5 ms at 240,000/s on 20.
A request crosses it four times, so a run on several machines is 8 to 20 ms slower than a real site.

## What is left

- No real card was measured. The file system's journal, the card's own amplification, and reading the executable at a boot are not charged.
- The VMs' steal time changed from 5 to 13% between runs, and reached 57% on single VMs. It decides the tail, so compare only alternating runs.
- Target A has not run on 1,000 boards with cards, nor C for an hour.
- The `results.json` of a run that is stopped during its verification lacks the probes of the link and the card, so its `card` check fails.
- A trace should take the last `completed` of a request, not the first.
- No test in CI runs a card or a degradation with real processes; each run's own probes are the check.
