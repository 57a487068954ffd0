# Wrong answers at the interfaces

A trial of 0.5.0 from its manual found answers that were wrong only on some interface. This file has the choices that were not obvious.
[Publishes with an expiry](bugs/publish-runs-after-its-expiry.md) have their own file.

## Text payloads

`cellswarm test`, sends and timers gave a `textPayload` method `ON`. The command line and the clients gave it `"ON"` with quotes, because they
encode a string as JSON.

| Option | Result |
| --- | --- |
| Make the test behave like the clients | Consistent, but every caller must know how the method is declared. |
| Make the clients look up the method | One more request in three libraries, and a race with deployments |
| Decode a JSON string in the engine, whoever sent it | Chosen. It removed the special cases of the test runner, of routes and of prepared runs. |

A device that sends `"ON"` with quotes now loses them. The engine also drops trailing NULs and line breaks from other text; a JSON string keeps them.
A JSON method that is called without a route still refuses a trailing NUL, with an error. A Rust method with `Raw` gets the bytes.

## Expired events in a replay

Delivering the event with a mark was rejected: an existing subscriber would ignore the mark, and start a pump. A new kind of message would have
reached old clients as an event. A gap is safe in all of them, and its data names the event and its time, which the dashboard shows.
The cost is that a library's gap no longer proves an eviction. The demo relied on that, and now checks its first dose's ID.
The libraries do not expose the name yet.

## The Mosquitto bridge

With MQTT 3.1.1 the broker cannot learn an expiry. The first guess was that `bridge_protocol_version mqttv50` is the whole fix. A capture of
Mosquitto 2.0.11 showed that its MQTT 5 CONNECT has Clean Start 0 and no Session Expiry Interval, so the node ended the session at each
disconnection, and commands were lost instead.

| Option | Result |
| --- | --- |
| Send expiring events to a 3.1.1 bridge at QoS 0 | The broker queues none, so a valid dose is lost too. |
| Treat every Clean Start 0 without an expiry as persistent | It contradicts the standard for all other clients. |
| Do so only if the will's topic starts with `$SYS/broker/connection/` | Chosen. CONNACK states the expiry, as the standard permits. |

A 3.1.1 bridge still works as before, and the node logs a warning.

## Cell counts during a failure

Each cell is counted by its first live replica. The query waited for a failed node, which was declared down meanwhile. The other reports still
left its cells to it, and the result counted as complete: 16 of 30 cells on five nodes. A report now carries a hash of its live members,
and any difference marks the counts as partial. The prediction of a failure has no such check yet.

## A 503 after `init`

`init_ignores_the_wrong_clock_of_its_node` failed in 2 of about 160 runs under load. The logs of one showed two faults.

1. `init` read the wall clocks before it listed the members. Nodes that joined in between were missing from the median, so the swarm started
   400 days ahead, unverified. It now lists the members first, and needs over two thirds of their clocks.
2. With unverified time, a directory refuses to give the time for its first second. If the read's routing timer had fired during its run,
   nothing repeated the lookup, and the call timed out. A scripted test reproduces that.

After the first fix alone, 140 of 140 runs passed. Unverified time by itself did not cause the 503: that call took 1.1 s.

## Left open

- An expiry ends early once its timeline has left the table of 32. That is the safe direction. A fix must rebase stored current values and
  sends as timers are rebased, which needs a wake-up of an otherwise idle cell. The simulator has an expected failure for it.
- A [will can repeat](bugs/will-repeats-after-eviction.md) after an eviction. Storing the time of its first run in the record, and reusing that as
  its issue time, would let the eviction's horizon refuse it. This was read, and not reproduced.
