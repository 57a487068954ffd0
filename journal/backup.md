# Backup and restore

## Problem

An operator must copy a live swarm over a 10 Mbit/s link, through a node with 64 MiB, and load it
into a swarm of another size. Retries must stay deduplicated, timers must fire, and fencing tokens
must rise.

## Design

The command reads a snapshot of each cell and streams it to the file. A node holds only the values
in flight. The command holds 16 values and the list of names. Copying data directories was rejected:
that is five times the data, and it is tied to the replica IDs.

## A consistent cut

0.2.0 read each cell's current value, on the wrong assumption that a consistent snapshot would be too
costly, and that the only harm was a lost send. When timers sent doses during a backup, 40 of 50
pumps were dosed twice after the restore: the pump's copy had the dose, and the older copy of its
source still had the timer.

| Option | Why not |
| --- | --- |
| Pause all sends | A site of 50,000 cells of 16 KB takes 52 minutes at the default rate (computed) |
| Delay only sends from a copied cell to one that is not copied | The same delay, for half of the sends |
| Keep the old value in the host's memory | One failover fails the whole backup |
| Store a second copy of the value | Doubles the cell and its replication traffic at once |
| **Store an undo log in the value** | Chosen. It costs one copy of each key that changes before the cell is copied. |

Only the last was built. It is a Lai-Yang snapshot: each send, each receipt, and each answer that
permits an eviction from an inbox carries the cell's backup number, and a cell that sees a higher one
takes its snapshot first. The channel state needs no recording, because it is the outbox. The third
kind of message is easy to miss: without it the source's snapshot repeats a send that the
destination's snapshot has already evicted.

Cells that are created meanwhile can exchange sends with listed ones before either has a snapshot.
So the command lists again until a round finds only empty snapshots. That would never end while
cells are created all the time, so a node that has seen the backup gives each new cell an empty
snapshot. That knowledge is only in memory: it decides when the backup ends, not what is in it.

The backup number is the swarm time of the start, so a snapshot that an interrupted backup leaves
behind can expire without any coordinator.

## Faults in the obvious restore

The first plan was to deploy the types and import each value. Reading the protocol showed three
faults in it, and a test now covers each.

1. **A restored cell runs too early.** Its overdue timer sends to a cell that is not restored yet.
   The send creates that cell and is acknowledged, and the later import overwrites it. Importing
   timers and outboxes in a second pass does not solve this: a cell could send a new message before
   its old ones, whose lower sequences the destination would then refuse. So an imported value
   carries a suspension flag, and a second pass clears it.
2. **A client writes during the restore,** and the import overwrites that too. A catalog entry now
   makes every node refuse calls. It holds the file's checksum and the generation, so it also
   identifies the restore that may be resumed. That was not enough: a paused node admitted a call
   from its stale catalog. The cell itself now refuses an import unless it is empty.
3. **Deployment numbers differ.** If the file has deployment 2 and the destination has reached 3,
   the restored code becomes 4, and every cell would migrate again. The import renumbers state
   from 2 to 4. State from deployment 1 keeps its number, and migrates once.

## Known gap

The generation belongs to each cell. A cell that was created after the backup at first started again in
generation 0, below the token that its subscriber held. A restore now raises the directory cells'
generation too, and a directory cell creates cells in its own generation.

## Timings

These precede the snapshots, which add two small writes per cell. One run each, at commit 85870fe in the dev profile, on loopback, on an 8-core VM shared with other
builds (load average 45 to 49). The data is `bench --cells 2000 --state-kb 8`: an 18.0 MB file.

| Command | Nodes | Time |
| --- | --- | --- |
| `backup --max-rate 1000000` | 12 | 1.9 s |
| `backup --max-rate 4096` | 12 | 4.6 s; the limit allows 4.5 s |
| `restore --max-rate 1000000` | 5 | 8.4 s |

The command's peak resident memory was below 18 MiB in each. A backup of the restored swarm had
the same bytes in all 2,000 values. Nothing was measured on capped links.

## Site settings (format 3)

A restore of format 2 dropped the floating addresses and time sources, and `doctor` found no problem.
With them, the file has every setting in the catalog but the swarm keys. They come from the quorum read
that starts the backup: `GET /v1/time` answers from one node's copy, which can be stale.

The destination may lack the named nodes or the subnet. Refusing such a restore would block a recovery
on other hardware, and skipping the settings would repeat the fault. So they are stored, and `doctor`
reports them until they fit. Only an address that another machine answers for is left out, with exit
status 1, because claiming it would disconnect that machine.
