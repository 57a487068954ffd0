# Holding the company

## Questions for several machines

Written before the runs. Ninety-six boards need 19 cores for their quotas alone.

1. What fills the heap of a successor after a strip loss, and what is the smallest site that collapses?
2. Do 96 boards hold target A for 20 minutes once that is fixed?
3. Are memory, disk space and latency flat while boards reboot?
