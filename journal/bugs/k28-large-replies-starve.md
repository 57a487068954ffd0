# K28: cells with large replies or first writes get no answer

## Status

Fixed for large replies. [many-cells.md](../many-cells.md#bulk-creation) has the earlier fix of bulk creations. They passed again on 24 and 80 boards, with the default number of requests per board.

## Found by

The runs on 1,000 boards, and the author of the [independent check](../independent-check.md).

## Symptom

Twenty cells of one host keep answering with 150 KB. A cell with a reply of 500 KB then waits for as long as that load lasts.

## Cause

A host may run a request only while twice its expected reply is free in the 2 MiB for withheld replies. Blocked hosts polled for that every 10 ms, in no order.
Cells that needed 300 KB took each part that became free, so 1 MB never was.

## Fix

The cell that has waited longest reserves what it needs. Other cells may use only the rest, unless their replies have at most 4 KiB.
A reservation ends when its cell stops polling, so a cell that has lost its requests or its host blocks nobody.

## Cost

While a large reply waits, cells with replies above 4 KiB share as little as half of that memory.

## Test

`large_reply_is_not_starved_by_cells_with_shorter_ones` (scripted).
