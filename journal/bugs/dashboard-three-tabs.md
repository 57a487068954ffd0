# Three cell pages blocked the dashboard, and a narrow token's page was never current

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

With three cells open in tabs, Send failed on a healthy swarm. With a `--cell` token, the page always said that it
was out of date.

## Cause

Each tab kept two streams open, and Chromium has six connections per origin. Each refresh also listed the type's
methods, which such a token may not.

## Fix

A hidden tab closes its streams, and resumes them when it is shown. A refused list of methods is reported in its own
table.

## Cost

Three windows that are all visible still use up the connections to one node; the page then says so and continues
through another.

## Test

`a tab closes its streams when it is hidden, and resumes them` and `the cell page is current although its token may
not list the methods` in `crates/server/dashboard/tests/dashboard.test.js`.
