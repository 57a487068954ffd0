# The release of a floating address discarded early fallbacks

## Status

Fixed.

## Found by

An independent model tester of histories under faults.

## Symptom

With 25% packet loss, 2 to 6 of 200 relays stayed on after their node lost its majority.

## Cause

The node removed the address 100 ms after it wrote the fallbacks, which is before TCP's first retransmission.

## Fix

The node renews the address while the kernel lists a connection from it with unacknowledged data, for at most 13 s.
It reads the kernel's table, because those connections may already be closed. A wait within the address's lifetime
would cover only three retransmissions.

## Cost

If a client does not answer, a node that is cut off keeps its addresses for 13 s, and can share them with a new
holder. Its stop waits as long.

## Test

`test_a_lost_early_fallback_is_repeated_before_its_address_is_released`.
