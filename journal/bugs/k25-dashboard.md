# K25: nine faults of the dashboard

## Status

Fixed. The partial cell count has the entry of K19.

## Found by

An independent model tester of the dashboard.

## Symptom

A failed Send erased an earlier unknown outcome, and two quick presses of Enter ran twice; both can dose twice. The
table has the others.

## Cause

| Fault | Cause | Fix |
| --- | --- | --- |
| An unknown outcome was erased | One stored message, removed before the next was sent | A list; only a stored outcome, or the refusal of a first attempt, removes an entry |
| Enter twice ran twice | Only a held key was guarded | Two presses within 0.5 s without an edit are one |
| Leaving the page lost a message | The page's abort signal ended the request | The request outlives its page; after a reload the page says that it was not sent |
| A deleted cell looked alive | No flag in the inspection | `is_deleted`, also in `cell inspect` |
| A replaced event showed its fallback | Later events were ignored | The row says replaced |
| A repeated search was stale | The URL fragment did not change | The page reopens |
| The list page had no failover | It never read the members | It reads them every 2 s |
| Curly quotes in a token looked like a failed node | `fetch` throws for an invalid header | The token is checked first |

## Fix

See the table. Retry is not offered for a message once a later one has run, because a late `start` could undo a
`stop`; the page keeps naming it.

## Cost

One request every 2 s on the list page.

## Test

`crates/server/dashboard/tests/dashboard.test.js`, in Chromium over HTTPS, including the list page's failover.
