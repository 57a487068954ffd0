# A deletion that got 404 ran later

## Status

Fixed. The same can still follow `node_full`, which cannot be stored; the API page says so.

## Found by

An independent model tester's recorded history.

## Symptom

A retried DELETE got 404. The client then wrote the cell. The first attempt, which had waited behind a partition,
erased that write.

## Cause

`unknown_cell` came from the directory, and was stored nowhere.

## Fix

A deletion or timer operation with a client's message ID creates the cell as deleted, and stores `unknown_cell`
there. The Rust client and the command line read the version first, and send nothing if it is 0.

## Cost

A deleted replica of about 80 bytes for each such request.

## Test

`test_a_deletion_that_found_no_cell_takes_no_effect_later` in `tests/regressions/test_creation.py`.
