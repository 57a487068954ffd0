# Commands that take effect once: the dashboard, `call --all` and `apply`

## The dashboard's Send button

Disabling the button during a request did not stop a double click: a local call ends before the second
click. So the form keeps one message ID for each cell, method and payload, in session storage. Sending
again returns the stored reply, also after a reload. "New message" only discards the ID. A button that
also sent would have had the same double click.

## `call --all`

A plain sender needs no stored state but its name. Each run would then take one of a cell's 16,384
plain senders for 30 days. A short-lived sender is evictable, but its `since` must survive an interruption.
The command therefore syncs each group of IDs to a progress file before it sends them.

The first version resumed any unfinished run of the same command. A trial showed the fault: set a recipe
with one cell failing, set another, and set the first again; the third run skipped every cell that the
first had reached. Restarting silently could dose twice instead. So only the latest run resumes by
itself, within an hour, and any other needs `--resume` or `--restart`.

With 512 cells in flight, 50,000 cells took 20.8 and 22.8 s on 120 boards. No other concurrency was tried.

## `apply`

A publish calls every matching route. Adding a renamed route first would run a publish twice, and
removing the old one first lost readings when the addition was refused. One request now replaces all routes.
Types and the time zone are separate requests, and a repeated command makes the remaining ones.
