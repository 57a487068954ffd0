# The dashboard's lists, and ten faults of 0.5.0

A trial of 0.5.0 in Chromium found ten faults, and no way to see values across cells, a history or the devices.

## Lists

The browser loads a whole list, up to a stated length, and sorts it. Pages from the server come in hash order, so sorting there would read every cell for each page.
Only 200 rows are in the document at first. The filters are in the URL. The plot is 100 lines of SVG, because the page may load nothing from other hosts and
each embedded byte counts against a board's memory.

## Faults

| Fault | Change | Test in Chromium |
| --- | --- | --- |
| Send could dose twice; the key prefix stayed | Fixed earlier | Yes |
| Exact counts just after a failure | Fixed earlier, in the status | No |
| A search showed an arbitrary 200 names | It loads up to 5,000, counts them, reads the exact name directly, and survives Back | Yes |
| A working cell, a mistyped type or a narrow token made the page stale | The methods load beside the refresh, and a refusal is shown as such | Yes; the catalog's outage is a scripted response |
| In an outage: no partial search, no replicas, two notes that disagree | `skip_unavailable`; `/v1/targets`, which needs no quorum; a read's error no longer speaks of an outcome | Yes, but with every part of the directory down |
| `localhost` failed CORS | It counts as 127.0.0.1, if a member listens there | Yes |
| Three windows used all six connections | Only the focused window holds its streams. Web Locks could share them, but need a secure context. | Yes, with the focus scripted |
| Phones: scroll position, banner | A new page starts at the top, and the banner sticks | Yes |
| Blank payload types, errors like replies, another token's data, zones, cut values, titles | Each changed | Yes, except that the sign-out is checked with the audit log's rows |
| A repaired cell stayed listed; the hottest cells moved under the pointer | 15 minutes; no update while a link is hovered | No |

Screenshots at 375 pixels showed words broken in the tables and the summary, which no assertion had caught.

Not tried: Safari, Firefox, and a failover through a floating address.
