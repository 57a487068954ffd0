# Design journal

Each entry records one decision or investigation: the problem, the options with their measurements, and
what failed. An entry describes the code at its time; the [manual](../docs/architecture.md) describes
today's.

## Consensus and membership

- [Replicated value](replicated-value.md): what a cell replicates, and how small its deltas are.
- [Failover](failover.md): replacing a host without waiting for gossip.
- [Reconfiguration](reconfiguration.md): moving cells without learners.
- [Rollback witness](rollback-witness.md): detecting a disk that returns an older state.
- [Recovery](recovery.md): continuing after the loss of a majority.
- [Gossip](gossip.md): detecting failed nodes.
- [Placement](placement.md): mapping cells to replicas across power domains and racks.
- [Neighbors](neighbors.md): followers from a few peers, and what that costs in failures.
- [Placement rules](placement-rules.md): cells in a zone or on a board, and the pace of their moves.
- [Rooms](rooms.md): a zone that is cut off, and which copy of a session's filters decides.
- [Discovery](discovery.md): one image for all boards, with changing addresses.

## Cells

- [Engine](engine.md): running Wasm handlers.
- [JavaScript](javascript.md): isolating scripts within a board's memory.
- [Many types](many-types.md): types that share a JavaScript runtime.
- [Bundling](bundling.md): imports and npm packages.
- [Values](values.md): payload checks, and values that JSON would lose.
- [Clocks](swarm-clock.md): durations and calendar time without a trusted clock.
- [Timers](timers.md): failed timers and calendar timers.
- [Timers after blackouts](timers-after-blackouts.md): which cells get a host first.
- [Sends](sends.md): any number of senders in bounded space.
- [Outbox limits](outbox-limits.md): reserves, and finding cycles of sends.
- [Sinks](sinks.md): sends and streams to HTTP endpoints.
- [Subscriptions](subscriptions.md): pushing events instead of polling.
- [Fallbacks](fallbacks.md): current values that expire into a safe state.
- [Deleted cells](deleted-cells.md): keeping versions and deduplication in little memory.
- [Queries](queries.md): one key of many cells, confirmed by their majorities.
- [History](history.md): three tiers of samples in a cell's value, and steps of time.
- [Causes](causes.md): which calls pay for a cause ID.
- [Deferred replies](deferred-replies.md): who waits for a reply that a later run gives.
- [Errors](errors.md): finding the failing cells among 50,000.

## Clients and devices

- [Client protocol](client-protocol.md): binary frames, direct routing and hedging.
- [MQTT](mqtt.md): guarantees for devices that hold no sequence numbers.
- [MQTT sessions](mqtt-sessions.md): sessions and wills that outlive their node.
- [MQTT delivery](mqtt-delivery.md): values as state, commands as a queue.
- [Delivery cursors](delivery-cursors.md): one cursor per device, in the cell that emits its commands.
- [Spare packet IDs](spare-packet-ids.md): QoS 2 in a room that is cut off, commands with two topics, and a removed wildcard.
- [Values in a partition](values-in-a-partition.md): why a connected relay missed some.
- [Device shedding](device-shedding.md): moving devices off a board that has too many.
- [Interface differences](interface-differences.md): text payloads, expired events in a replay, and the Mosquitto bridge.
- [MQTT publishers](mqtt-publishers.md): resends, wills and takeovers.
- [The order of PUBACKs](acknowledgement-order.md): when one may pass a slow publish.
- [Client list](client-list.md): a device's last contact, its deletion, and the reset of a sequence.
- [WebSocket](websocket.md): frames without buffers.
- [Floating addresses](floating-addresses.md): one broker address that survives its board.
- [TLS](tls.md): certificates without an outside authority.
- [Tokens](tokens.md): one token per device.

## Operations

- [Catalog](catalog.md): distributing types, tokens and code.
- [Backup](backup.md): a consistent copy of a live swarm.
- [Undo and state versions](undo-and-state-versions.md): putting one cell back, and migrating it once on every site.
- [Canaries](canaries.md): which cells run one, its rollback, and the deletion of modules.
- [Upgrades](upgrades.md): the last full restart, and the cluster version.
- [Audit log](audit-log.md): which calls are audited, outages and eviction.
- [Dashboard](dashboard.md): its lists, and ten faults of 0.5.0.
- [Reboot](reboot.md): restarting a site without an outage.
- [Status](status.md): counting cells without a quorum.

## Storage and transport

- [Storage](storage.md): a reused log, and snapshots that defer folding.
- [Partitioned store](partitioned-store.md): partitions, separate headers, and the conversion.
- [Paging](paging.md): values that load in pages.
- [Packed replicas](packed-replicas.md): idle replicas in tens of bytes.
- [Flash wear](flash-wear.md): written bytes against latency.
- [Checkpoint pacing](checkpoint-pacing.md): snapshots that do not delay messages.
- [Bursts](bursts.md): the clock's writes, partitions that folded at once, and the memory of a fold.
- [The executable in memory](executable-layout.md): the order of its functions.
- [Transport](transport.md): Noise over UDP, with admission at the receiver.
- [Wire bytes](wire-bytes.md): from 492 to 303 bytes per message.
- [Relay](relay.md): halving a host's traffic for large deltas.

## Load and speed

- [Overload](overload.md): refusing excess requests while keeping goodput.
- [Congestion](congestion.md): retry traffic that collapsed 300 nodes.
- [Congestion control](congestion-control.md): pacing of paths, the background budget, and the MTU.
- [Degraded boards](degraded-boards.md): how a slow board recognizes itself.
- [Backlog](backlog.md): the retries that wait after an outage.
- [Scheduler](scheduler.md): one mechanism for every overload.
- [Unreachable peers](unreachable-peers.md): a bounded cost for partitions and blackouts.
- [Host balancing](host-balancing.md): moving hosts off congested nodes.
- [Heavy node](heavy-node.md): a node with ten times the cells.
- [Memory](memory.md): fitting a node into 64 MiB.
- [Event loop](event-loop.md): the cost of system calls and the UDP port.
- [Connection threads](connection-threads.md): several cores on a gateway.
- [Baseline](baseline.md): the first working version against the optimized one.
- [Roofline](roofline.md): the hardware limits of one message.
- [Speed candidates](speed-candidates.md): each optimization measured by itself.
- [Streams](streams.md): many ordered requests in flight.
- [Hot cell](hot-cell.md): followers that take a cell's fan-in.
- [Run batching](run-batching.md): one exchange for many script runs.
- [Deduplication](deduplication.md): a constant cost per message.
- [Batched wake-ups](batched-wake-ups.md): a pause that follows the load.
- [Run cost](run-cost.md): where the time of a TypeScript run goes.
- [Hot cell capacity](hot-cell-capacity.md): clearing an outage's backlog with cold caches.
- [Changing senders](changing-senders.md): a hot cell whose devices are replaced, and several hot cells on one host.
- [Sender log](sender-log.md): one log for the messages of a hot cell.
- [Large writes](large-writes.md): overload by small calls with large changes.
- [Load shedding](load-shedding.md): refusing calls on arrival, and goodput at 10 times the capacity.
- [Large heals](large-heals.md): the work that grew with the swarm after a partition or blackout.
- [Many cells](many-cells.md): 2,000 cells and 400 messages/s per board.
- [Batch encoding](batch-encoding.md): fewer bytes per write on a full link.
- [Build options](build-options.md): link-time optimization and another allocator.
- [Profile-guided optimization](profile-guided-optimization.md): builds that were slower than a plain one, and training under qemu.
- [The path of a publish](publish-path.md): why a direct path gains little, and what an idle board costs.
- [CPU per message](cpu-per-message.md): cache misses, the allocation cache, prefetching and fewer polls.
- [Wake-ups and copies](wake-ups-and-copies.md): what a board sends, the length of its pause, and early copies of requests.
- [The company](company.md): why 2,000 cells per board collapsed after a strip loss or a reboot, and what still stops 1,000 boards.
- [Reboots](reboots.md): fifteen reboots, the value cache, and where the growth with age ends.
- [A bad hour](bad-hour.md): why messages are late beside degraded boards and after outages.
- [The cost of a takeover](takeover-cost.md): 2,000 cells at once, and a preload that failed.
- [Heals and blackouts](heals-and-blackouts.md): what the last cells waited for.
- [Late messages](late-messages.md): why messages of target B are late.
- [The last runs of target B](final-rate-runs.md): both forms at full size, the usual load and its wear, several hot cells, and the peers.
- [Unused features](unused-features.md): what they cost a message.
- [Interface timings](interface-timings.md): every interface against 0.5.0, and the peers.
- [Release timings](release-timings.md): 0.4.0 against 0.3.0 and the baseline.
- [Large runs](large-runs.md): 0.4.0 on 300 and 1,000 boards.
- [Peer comparison](peer-comparison.md): the method of comparing with etcd and NATS.

## Tests and reviews

- [Bugs](bugs): one entry for each bug since 0.4.0, with its state, cause, cost and test.
- [Caveats](caveats.md): the caveats and contradictions of 0.4.0, sorted into bugs, limits and features.
- [Changed tests](changed-tests.md): each test that changed for 0.5.0, read by a model that did not write the change.
- [Simulator](simulator.md): a deterministic swarm in one thread.
- [Testbed](testbed.md): faults on real processes, and checking long histories.
- [Site testbed](site-testbed.md): 300 to 1,000 nodes with a board's limits.
- [Cards and degraded boards](cards-and-degraded-boards.md): the testbed's cards, aging, degradations, traces and tunnel.
- [Test suites](test-suites.md): running them side by side.
- [Check of sends](sends-check.md): sends, callbacks and expiry, by a model that did not write them.
- [Check of health and congestion control](health-check.md): degraded boards, pacing and the MTU, by a model that did not write them.
- [Check of the store](store-check.md): partitions, paging and packing, by a model that did not write them.
- [Check of sinks, undo and shared runtimes](cells-check.md): with their timings, by a model that did not write them.
- [Check of delivery](delivery-check.md): commands to devices, by a model that did not write their delivery.
- [Check of rooms](rooms-check.md): placement rules and cut-off zones, by a model that did not write them.
- [Check of upgrades](upgrade-check.md): with the golden files and packed timers, by a model that did not write them.
- [Check of the core](core-check.md): the allocation cache, catch-ups and failure detection, by a model that did not write them.
- [Check of canaries and queries](canary-check.md): with modules and `stateVersion`, by a model that did not write them.
- [Check of cell features](cell-features-check.md): deferred replies, history, causes, devices and the audit log, by a model that did not write them.
- [Check of the changes to the core](core-changes-check.md): the store, takeovers and the executable's layout, by a model that did not write them.
- [The last check of the promises](final-check.md): histories, boards and random schedules on the final code, and a failover that a stalled disk delayed.
- [Check of publishes and rooms' commands](once-in-order-check.md): the sender log and the order of PUBACKs, by a model that did not write them.
- [Check of the packages](packages-check.md): with earlier releases, 32-bit ARM and the dashboard, by a model that did not write them.
- [Check of devices](device-check.md): shedding, bridges and histories, by a model that did not write them.
- [Check of the manual](manual-check.md): its names, limits and guides against the code, by a model that wrote neither.
- [Structure](structure.md): names, and the split of `Control` and `Transaction`.
- [Target runs](target-runs.md): the company, the highest rate and a bad hour, and where the time goes.
- [Device path](device-path.md): MQTT and TypeScript under a CPU quota.
- [Independent check](independent-check.md): the promises, checked with separate clients and checkers.
- [Code review](code-review.md): defects found by reading, and every change to an existing test.
- [Operator trial](operator-trial.md): the product, tried from its manual.
- [Bulk commands](bulk-commands.md): how the dashboard, `call --all` and `apply` take effect once.
