# T31: clients timed out behind silent URLs

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

With three silent URLs first in its list, a Python call failed after 5.3 s although the cell was available. Two were
enough for a subscription.

## Cause

An attempt's timeout grew with the elapsed time even for untried URLs, and a stream waited 3 s for its response
head.

## Fix

An attempt takes 1 s in all. The timeout grows only after a node has answered, after every URL was tried, or for a
body above 64 KiB. The heartbeat timeout starts after the head.

## Cost

The first attempt's deadline at the node is 0.9 s instead of 1 s. Five silent URLs still exceed the default timeout,
but the next call starts behind them.

## Test

`test_each_silent_url_costs_one_second` in `clients/python/tests/test_client.py`, and its twin in
`clients/typescript/tests/client.test.js`.
