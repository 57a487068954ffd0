# The cost of a takeover

## Questions for several machines

1. With 42 boards on VMs that run nothing else, what delays a successor, and what does each change gain?
2. Do 96 boards then hold target A for 20 minutes, three times?
3. Do 1,000 boards?
