# The backlog after an outage

## Problem

In `ballot-fight.toml` a cell with 2,000 messages/s has no majority for 8 s. Clients retry every message of unknown outcome, so about
18,000 wait at 300 ingresses when it heals. Served in order, they made every new message late for 12 s.

## Attempts

Each row adds to the one above, and is one run on 8-core VMs. "Late" is the share of new messages from 5 to 12 s after the heal; the limit is 1%.

| Change | VMs | Rate back | Latency back | Late |
| --- | --- | --- | --- | --- |
| In order, as in TCP's slow start | 8 | 3.0 s | 11.75 s | 86% |
| Shorter deltas ([wire-bytes.md](wire-bytes.md)) | 8 | 2.75 s | 11.25 s | |
| New requests pass the backlog, which grows while answers take under 120 ms (f9dd732) | 8 | 2.5 s | 8.5 s | 27% |
| The [relay](relay.md), and a minimum share for the backlog | 8 | 2.5 s | over 12 s | 58% |
| Retries join the backlog; replies report the host's saturation | 16 | 1.0 s | 3.75 s | 2.5% |
| Saturation or two slow answers throttle the backlog for 2 s | 14 | 1.0 s | 2.0 s | 2.3% |
| Throttled for 256 answers; the client does not hedge retries early | 12 | 1.0 s | 2.5 s | 1.3% |
| A longer pause; a reserve of hedges for new messages | 11 | 1.25 s | 3.0 s | 1.7% |
| A lost or paused backlog request is no stall (chosen) | 12 | 1.25 s | 2.25 s | 1.5%, and 0.27% without the last second |

The number of VMs changed on the way. The heal saturates the CPUs of eight, so part of the gain in the third column is theirs.

- **More capacity did not help by itself.** Requests that expire in the queue return as retries, at about 3,000/s, and looked new. A message's `since`
  tells them apart with no change to any client: a retry names a version from before the recovery. Retries of plain senders still look new.
- **Latency is a poor signal.** A commit varies by 30 ms, and a host refuses requests at 25 ms of queue. It remains the only signal for the host's incoming link.
- **A window of one is too large.** One request in flight per ingress is 4,000 messages/s.
- **Without a minimum share,** the backlog of a cell with a 150 ms disk starved, which a scripted test caught.
- **A wrong guess:** a gentler drain (4 s of throttling) left 3% late for twice as long. About 4% of messages lose a packet, and are on time only if they are resent quickly.
  The backlog's latencies had raised both the client's hedge delay and the ingress's retransmission timeout.

The cost is that the backlog drains at about 800 messages/s, for 25 s.

## The check was wrong too

The last row still failed, as did a period with no backlog (1.09%). A period ended at the instant of the next fault, so it included the
messages then in flight: 65 ms at 2,000/s is 0.93% of 7 s, and without a majority nothing may answer them. A period now ends 250 ms, the latency limit, before a fault.
Scenario, limit and seed are unchanged.

The first three release runs each fail the old check, in one period, with 2.15%, 1.69% and 1.23%. The third also fails the new one:
between flaps that are 1.5 s apart, no second had 95% of its messages on time. The cause is unknown.
