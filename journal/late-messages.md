# Why messages of target B are late

## Questions for several machines

Written before the runs. One machine has no slow VM, no tunnel, and too few boards for a strip.

1. Does a relay miss a command while it is subscribed to a live board?
2. Which of seven changes lower the late messages after a strip loss, and what do they cost?
3. Does target B then hold at full size, with and without rules, and how does it compare with 0.5.0?
4. At the usual load, how long does a command take from its reading's arrival at the ingress?
