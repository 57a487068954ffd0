# After `recover`, `onReply` ran for a send that had failed

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

A recovered source repeated a send that the destination had refused, and got the reply `null`.

## Cause

The inbox stores no empty replies, so an outcome that the source had released looked like one.

## Fix

The inbox entry stores the sequence below which outcomes are released, and answers such a send with `already_applied`.
The source records that error and runs no callback, because either could be wrong. The commit that `recover` lost had
scheduled the right one.

## Cost

Up to 10 bytes per source, after the fields that 0.4.0 stores.

## Test

`source_that_was_set_back_gets_no_invented_reply` in `scripted/sends.rs`.
