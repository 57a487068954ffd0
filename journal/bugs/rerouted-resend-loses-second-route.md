# A rerouted QoS 2 resend skipped one of two routes

## Status

Fixed. It was a regression of [an earlier fix](replaced-route-repeats-qos2-publish.md), and in no release.

## Found by

An independent model tester of the fixes.

## Symptom

A publish had run in one of its two cells when both routes changed. Its resend ended as `already_applied` for both.

## Cause

Each new call fenced every replaced call, and was skipped if any of them had run.

## Fix

A receipt also stores a hash of each route's name. A replaced call counts only for the new call of its route. If that route is gone, it counts
for the new routes to its cell, or else for all new routes. So routes that change their names and cells at once can still be confused. A call is then
skipped and reported, and never repeated.

## Cost

Up to 10 more bytes for each call of a receipt.

## Test

`test_completes_a_qos_2_resend_whose_routes_have_all_changed` in `tests/regressions/test_mqtt_publish_faults.py`. The pairing is gone, because a
receipt now stores its routes.
