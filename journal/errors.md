# Finding failing cells

A sensor whose every call ended in `handler_error` showed as 0 errors/s, and the event of a failed timer
was gone after 256 further events. An operator asks "which of 50,000 cells failed last night, and why?",
often after the power has failed too. The options were compared by reasoning, not by measurement.

| Where errors are kept | Verdict |
| --- | --- |
| In each node's memory or log | Lost with a restart, or with the board |
| In system cells, by a send per error | A bad deployment makes 50,000 cells send to a few, when the site can least afford it |
| In each cell, and a query reads all cells | Durable, but a query loads 50,000 values from SD cards |
| In each cell, with a flag in the record header | Chosen |

A failed write already commits a deduplication entry, so its error record adds bytes but no commit. The
header's status `IdleWithErrors` makes a new host load the value once, as it does for timers, and keep
the time of the last error in memory. A query is then one request per node, answered from memory, and
one read per listed cell.

Pages were first to be ordered by the time of the last error. A cell that keeps failing moves in that
order between two pages, and is missed. They are ordered by name instead.

A failed read-only call is only counted, because storing it would turn a read into a write.
