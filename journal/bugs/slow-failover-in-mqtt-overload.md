# A failover took 6.1 s during an overload over MQTT

## Status

Open; seen once.

## Found by

The project's own test run.

## Symptom

Three cells answered 5.7 to 6.1 s after their host failed, and two requests outlived their deadlines.

## Cause

Not established. That run measured a capacity of 808/s before the fault, against 2,557 and 4,105/s in two more on
the same machine. On a VM, the test passed 11 of 11 runs each with and without commit 11b618e, within 3 s.

## Fix

Not attempted.

## Cost

None.

## Test

`fault_28_strip_fails_during_overload_of_scripts_over_mqtt` showed it, and is unchanged.
