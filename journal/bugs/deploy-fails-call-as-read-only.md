# A call failed as read-only during the deployment that made its method write

## Status

Fixed for calls. An MQTT publish in that instant has no effect, as under the previous code, but is reported as
failed.

## Found by

An independent model tester of the core.

## Symptom

A call got a final `handler_error` that neither version of the code produces.

## Cause

The ingress marks a call as read-only from its own deployment, and the host ran a later one with that mark.

## Fix

A handler's error in such a read becomes `unavailable`, which clients retry.

## Cost

A read that fails for its own reason during a deployment is retried once more.

## Test

`test_deployment_that_makes_a_method_write_causes_no_handler_error`.
