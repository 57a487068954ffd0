# Timers within the size limit could not set themselves again

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

A call set 250 timers with 122 KiB of payloads. Each firing then failed with `state_too_large`.

## Cause

A new timer counted by its payload, and a stored one by its whole entry.

## Fix

Both count by their payloads.

## Cost

The entries of 256 timers can exceed 128 KiB by their bounded other fields.

## Test

`timers_within_the_size_limit_can_be_set_again` in `scripted/timers.rs`.
