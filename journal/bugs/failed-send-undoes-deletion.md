# A failed send listed its deleted source again

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

A cell was deleted with force while a send was pending. The send failed, and the cell stayed in `cell list`.

## Cause

The source stored the error, and a cell with an error does not count as deleted.

## Fix

A deleted source stores no error, [like a deleted destination](k26-failed-call-lists-deleted-cell.md). It still emits `send_failed` and runs `onError`, and the metrics count the failure.

## Cost

`errors` does not show such a failure.

## Test

`failed_send_does_not_list_its_deleted_source_again` in `scripted/sends.rs`.
