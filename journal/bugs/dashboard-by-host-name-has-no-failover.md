# A dashboard that was opened by a host name did not continue through another node

## Status

Fixed for the names in `tls_name`. Any other name must be in `allow_origin`, because a node cannot tell it from a
foreign page.

## Found by

An independent model tester of the operator's tools.

## Symptom

The browser blocked each request to the other nodes.

## Cause

They allowed only origins with an IP address of the swarm.

## Fix

They also allow HTTPS origins with a `tls_name` and their own port.

## Cost

None.

## Test

`test_allows_the_origin_of_a_dashboard_that_was_opened_by_a_tls_name`.
