# A send or timer gave a `textPayload` method its string with quotes

## Status

Fixed.

## Found by

A review of the code.

## Symptom

After `cell.send("pump/a", "setPower", "OFF")`, the method got `"OFF"` with its quotes, although a device's `OFF` has none.

## Cause

A script encodes the payload of a send or a timer as JSON, and the method took those bytes as its text.

## Fix

The destination decodes a JSON string from a send or a timer. The sender cannot, because it does not know the method.

## Cost

A method that removed the quotes with `JSON.parse` must stop doing so. A client's call still passes its body as it is.

## Test

`test_passes_a_string_of_a_send_or_timer_to_a_text_method` in `tests/mqtt/test_routes.py`.
