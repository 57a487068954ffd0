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
first had reached. Restarting silently could dose twice instead. So in 0.3.0 only the latest run resumed by
itself, within an hour.

That guess was wrong too. `stop` fails in one cell, another client starts a pump, and the repeated `stop`
prints the pump's old "off". The command cannot see what other clients did, so no rule of age or order can
tell a retry from a new command. Since 0.4.0 only `--resume` reuses IDs. It fails without an unfinished
run, because a second `--resume` would otherwise dose every cell again. The dashboard had the same fault,
with IDs keyed by method and payload, and now has separate Send and Retry buttons.

With 512 cells in flight, 50,000 cells took 20.8 and 22.8 s on 120 boards. No other concurrency was tried.

## `apply`

A publish calls every matching route. Adding a renamed route first would run a publish twice, and
removing the old one first lost readings when the addition was refused. One request now replaces all routes.
Types and the time zone are separate requests, and a repeated command makes the remaining ones.

## Checking a site file first

In 0.3.0 a file that changed the zone and removed a method passed `--dry-run`; the run changed the zone
and then failed. Three designs were considered, and only the last was built:

| Design | Assessment |
| --- | --- |
| Compile the modules in the CLI | Misses the token's limits, and a node of another version |
| One request with the whole file | Atomic, but all modules must fit one request body |
| A dry-run route for each type; routes checked against the methods that it returns | Runs the code of the real checks |

It is a path and not a query parameter, because a node of 0.3.0 ignores the query of a `DELETE`, and would
remove the type. An outage, a concurrent change or a full catalog can still stop `apply` halfway.
