# Calls to cells without a majority took all HTTP call slots

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

900 HTTP sensors each called their own cell, which had no majority, through one node. A healthy cell then got 429 for 43 and 40 of 50 calls through that node.

## Cause

The 768 slots were shared by cell, so many cells with one call each filled them. The ingress limits its backlog, but only at about 2,000 requests.

## Fix

While over half of the slots are taken, a call to a cell without a majority ends with `unavailable`. A waiting call repeats that check every 500 ms,
because the calls of the first second start before the node has detected the failures, and may have a timeout of a minute.
In three runs of the tester's script, all 50 calls to the healthy cell succeeded. One earlier run on a saturated machine did not end within 200 s.

## Cost

During an outage, fewer HTTP calls wait for its end, so a client that repeats a 503 without a pause sends many more. Above half of the slots, each call costs one more turn of the event loop.

## Test

`fault_29_calls_to_many_unavailable_cells_leave_http_slots_to_others`.
