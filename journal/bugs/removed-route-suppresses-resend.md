# A removed route suppresses a QoS 2 resend on another route

## Status

Fixed. [An earlier fix](rerouted-resend-loses-second-route.md) of this regression was incomplete.

## Found by

An independent model tester of the fixes.

## Symptom

During an outage, a publish runs in only the first of its two cells. The first route is removed, and the second gets a new name and method. The resend
is acknowledged and reported as `already_applied`, but never runs in the second cell.

## Cause

The call of the removed route was paired with all new routes, even one that already substituted another call of its own cell.

## Fix

The pairing below was the first fix. [A receipt now stores its routes](replaced-route-repeats-qos2-publish.md#fix), which needs no pairing.

Calls are paired by the route's name, then by the cell, then by the method and field, and last with whatever remains. A pair leaves the
later rounds, unless a criterion matched more calls on one side. The receipt stores each pair, so a later resend cannot pair a call differently.

Two routes can still be indistinguishable, for example if both get new names and cells and have one method. If only one of their calls has run, both
substitutes are skipped and reported. The same routes result if the operator has swapped the two, so either choice could repeat the call that has run.
Only storing each call's method and payload in its receipt would avoid the question, at up to 64 KiB each in a record of 2 MiB.

## Cost

About two bytes of a receipt for each pair. If a renamed route moves to the cell of a removed one, it counts as that route's substitute.

## Test

`test_runs_a_qos_2_resend_on_a_changed_route_beside_a_removed_one` and `test_completes_a_qos_2_resend_whose_routes_have_all_changed` in
`tests/regressions/test_mqtt_publish_faults.py`.
