# An ordinary exception was reported as the memory limit

## Status

Fixed.

## Found by

An independent model tester of cells.

## Symptom

An error whose message had half of an emoji, or a rejection with `null`, gave `handler_trapped` with "exceeded the
memory limit".

## Cause

QuickJS throws `null` if its heap is full, so `null` and every failed conversion to UTF-8 counted as a full heap.

## Fix

The text is converted lossily, and a run relies on its allocator to report a full heap. Outside a run (top-level
code and test files), QuickJS enforces the limit itself, so the error for a thrown `null` names both causes there.

## Cost

None.

## Test

`test_only_a_full_heap_is_reported_as_the_memory_limit` in `tests/regressions/test_scripts.py`.
`tests/regressions/test_top_level_exception.py`.
