# The upgrade from 0.3.0 removed current values

## Status

Fixed.

## Found by

The changelog of 0.4.0, which described it.

## Symptom

After an upgrade whose outage the nodes could not measure, every value whose run had set a pending one-shot timer was gone, such as
the "off" that schedules the next cycle. So was a value whose timer was due or had failed.

## Cause

The migration ended each value that 0.3.0 would have withheld at the moment of the first read.

## Fix

A pending or due timer removes nothing; a due one runs before the first read. A value whose timer has failed stays stored and
withheld, as in 0.3.0, and is emitted again when that timer succeeds without replacing it. It ends only if the timer is cancelled or
replaced, because it can be the "on" of a dose that never stopped.

## Cost

After an unmeasured outage, the "on" of an interrupted dose is current until its timer fires, like any value without an expiry.

## Test

`value_of_disk_format_3_with_a_pending_timer_survives_an_outage_of_unknown_length` and
`withheld_value_of_disk_format_3_returns_when_its_timer_succeeds` in `scripted/current_values.rs`.
