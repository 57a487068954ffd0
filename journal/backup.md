# Backup and restore

## Problem

An operator must copy a live swarm over a 10 Mbit/s link, through a node with 64 MiB, and load it
into a swarm of another size. Retries must stay deduplicated, timers must fire, and fencing tokens
must rise.

## Design

The command reads each cell's whole value by a quorum read and streams it to the file. A node holds
only the values in flight. The command holds 16 values and the list of names.

Two alternatives were rejected by reasoning, and were not built:

- **Copying data directories.** That is five times the data, and it is tied to the replica IDs.
- **A snapshot that is consistent across cells.** It needs either a pause of all sends for the whole
  backup, or old values on every host. Without it, a send during a backup can be missing from the
  file. The manual states this.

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
   identifies the restore that may be resumed.
3. **Deployment numbers differ.** If the file has deployment 2 and the destination has reached 3,
   the restored code becomes 4, and every cell would migrate again. The import renumbers state
   from 2 to 4. State from deployment 1 keeps its number, and migrates once.

## Known gap

The generation belongs to each cell. A cell that was created after the backup at first started again in
generation 0, below the token that its subscriber held. A restore now raises the directory cells'
generation too, and a directory cell creates cells in its own generation.

## Timings

One run each, at commit 85870fe in the dev profile, on loopback, on an 8-core VM shared with other
builds (load average 45 to 49). The data is `bench --cells 2000 --state-kb 8`: an 18.0 MB file.

| Command | Nodes | Time |
| --- | --- | --- |
| `backup --max-rate 1000000` | 12 | 1.9 s |
| `backup --max-rate 4096` | 12 | 4.6 s; the limit allows 4.5 s |
| `restore --max-rate 1000000` | 5 | 8.4 s |

The command's peak resident memory was below 18 MiB in each. A backup of the restored swarm had
the same bytes in all 2,000 values. Nothing was measured on capped links.
