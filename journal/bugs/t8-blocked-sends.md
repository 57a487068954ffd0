# Failed callbacks or one unavailable source blocked other sends

## Status

Fixed by the [new outbox limits](../outbox-limits.md). The rest of this entry describes release 0.5.0.

## Found by

An independent model tester of cells.

## Symptom

After 128 KiB of callbacks had thrown, a cell's sends to healthy cells stopped. The unreleased replies of such a source, or of one
without a majority, made the destination defer the sends of every other cell.

## Cause

Two limits were shared without any reserve: the source's size of callbacks, and the destination's size of its inbox.

## Fix

Failed callbacks count apart from new ones. From 256 KiB, a call or send that makes another send with the same destination and callback
fails with `outbox_full`. Outcomes of sends that are already committed get further capacity, with reserves for other destinations
and other methods. The inbox admits a source by the size of its own outcomes, so the first ones cannot take the rest.

The remaining case needs unbounded storage or a dropped callback: 1,024 committed sends can have 8 MiB of replies. Reserving that
size when a send is made would cut the outbox to about 100 sends with `onReply`. Letting the later send pass would break the order, and
failing the waiting ones would turn a delay, which a deployment ends, into a loss.

## Cost

A value can hold 1 MiB of inbox instead of 512 KiB, and 1.3 MiB of callbacks instead of 128 KiB. While an inbox is above 384 KiB, a
source gets about four large replies a second. About 70 unavailable sources with replies of 8 KiB still stop sends with `onReply`.

## Test

In `scripted/sends.rs`: `sources_that_release_no_outcomes_block_no_other_source`, `failed_callbacks_block_no_other_send` and
`burst_of_failed_callbacks_blocks_no_send_and_drops_the_oldest_with_a_report`.
