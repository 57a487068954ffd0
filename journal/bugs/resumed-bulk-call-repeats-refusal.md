# The first `call --all --resume` repeated a stored refusal

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

A cell had answered `outbox_full`. After the cause was gone, `--resume` printed that error again. A second one succeeded.

## Cause

The first run could not tell that the cell had stored this error, so the resumed run had to use the same message ID.
It learned that the message had no effect, but left the new message to the next run.

## Fix

A resumed run sends the new message at once, whatever the code of the stored error.

## Cost

One more call and one sync of the progress file for such a cell.

## Test

`test_first_resumption_retries_a_stored_refusal` in `tests/regressions/test_operations.py`.
