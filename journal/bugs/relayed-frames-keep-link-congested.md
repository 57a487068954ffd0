# A wildcard subscriber never caught up

## Status

Fixed.

## Found by

An independent stress tester.

## Symptom

An MQTT subscriber held 4,000 events/s from 7 boards, and stopped reading for 15 s. Afterwards its node's 10 Mbit/s link stayed full, it got
under 2,000 events/s, and its delay rose without a gap.

## Cause

The reads after the pause filled the link, so frames of pushes went unanswered for 600 ms. Their senders took that for a broken path, and sent
every frame also through a third node. They also repeated frames of 32 KiB whose answer was under way. These copies kept the link full.

## Fix

A frame says whether one of its receiver's has arrived directly. If that answer arrives directly too, the relay ends. After a transfer, one
frame without items asks whether they have arrived. The two changes were not measured apart.

With a debug build, half a core per board and 1% loss, one run each:

| 35 s after the pause | Events/s | Worst delay |
| --- | --- | --- |
| Before | 1,127 | 21.9 s |
| After | 3,983 | 0.2 s, and under 0.5 s from 10 s after the pause |

## Cost

One byte per frame. The reads still fill the link for about 7 s: up to 11% of all calls were late then, and 5 of 20,000 failed.

## Test

`relay_ends_once_the_direct_link_answers` in `crates/protocol/tests/scripted/subscriptions.rs`. No test has the congested link.
