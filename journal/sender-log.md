# One log for the messages of a hot cell

## Problem

With 400 MQTT senders that use message IDs, a hot cell answered 3,855 of 5,000 offered messages/s. Its host was at 90% of its quota and 83% of its link.
