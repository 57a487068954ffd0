# K35: cells take over 5 s to answer after a partition or a blackout

## Status

Not reproduced on 100 and 120 boards. The case of 300 boards was not run again.

## Found by

The [large runs](../large-runs.md), and a blackout of 100 boards with 17,000 devices, whose worst wait was 10.9 s.

## Symptom

Some cells answered up to 9.7 s after a three-way partition had healed, and up to 10.9 s after their majority had restarted.

## Cause

[large-heals.md](../large-heals.md) has the causes that fe338ba removed. The [limit on connections](k42-connection-limit-after-blackout.md) is not one: the blackout is worse without it.

## Fix

None beyond those. These are the worst waits of all further runs, on one 32-core VM.

| Scenario | fe338ba | With the fix of [K29](k29-loads-outlive-requests.md) |
| --- | --- | --- |
| `blackout`, 100 boards with 170 devices each | 3.19 s | 3.71; 3.72; 3.16 s |
| `three-way-partition`, 120 boards | 1.08; 2.28 s | 2.18; 2.34; 1.57 s |

The first two runs in each row of the last column shared the VM with other tests, and failed checks of the latency under load.

## Cost

None.

## Test

None shows it. The simulator's `fault_32` tests require the 5 s in both situations, and pass.
