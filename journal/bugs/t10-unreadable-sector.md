# T10: an unreadable sector disabled a node for ever

## Status

Fixed.

## Found by

An independent model tester of storage.

## Symptom

With one page that returned `EIO`, a running node failed and resumed every second without end, and every start exited.

## Cause

Only loads counted failed reads. A store resumed as soon as a new file could be written, and a start retired only on wrong checksums.

## Fix

A failed read is its own error, with its byte range. The store resumes only when that range is readable, and after 60
failed probes on a writable disk it is corrupt. A start retries for 5 s, and then treats the bytes as damage. One
unreadable manifest copy, or a page that only the read-ahead touches, changes nothing. `recover` reads the
unreadable pages of retired files as zeros, so it finds the other cells in them.

An unreadable page directly after the log's end retires the replica ID, because it may hold a synced commit.

## Cost

A start with an unreadable sector takes 5 s longer.

## Test

The three tests with `unreadable` in their names in `crates/storage/tests/storage/corruption.rs`.
