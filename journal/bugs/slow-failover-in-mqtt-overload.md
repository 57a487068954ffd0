# A failover took 6.1 s during an overload over MQTT

## Status

Open; seen once, and not reproduced.

## Found by

The project's own test run.

## Symptom

Three cells answered 5.7 to 6.1 s after their host failed, and two requests outlived their deadlines.

## Cause

Not established. That run measured a capacity of 808/s before the fault, against 2,557 and 4,105/s in two more on
the same machine. On a VM, the test passed 11 of 11 runs each with and without commit 11b618e, within 3 s.

The failover time follows the CPU that the nodes get, so a slow machine is the likely cause, as in
[K36](k36-slow-failover-with-many-cells.md). The unchanged test ran five times with each of four quotas:

| Core share of a node | Capacity per second | Worst failover of a run |
| --- | --- | --- |
| 0.1, as in the test | 5,040 to 8,618 | 1.9 to 2.7 s |
| 0.05 | 1,628 to 2,172 | 3.1 to 4.0 s |
| 0.033 | 420 to 514 | 3.5 and 4.1 s; three runs ended at the test's capacity check |
| 0.022 | 108 to 203 | All ended at that check |

## Fix

Not attempted.

## Cost

None.

## Test

`fault_28_strip_fails_during_overload_of_scripts_over_mqtt` showed it, and is unchanged.
