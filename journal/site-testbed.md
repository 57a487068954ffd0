# The site testbed

## Questions for several machines

Written before the first multi-machine run. On one 32-core VM, 300 nodes at 10,000 messages/s use 17.5 cores, and faults use the rest.

1. What rate do 300 boards hold through a strip loss when their links are the limit, and not the VM's cores?
2. Do 1,000 nodes hold 33,000 messages/s? That needs about 58 cores at the measured cost, and more than the VM's 24 GB of free disk.
3. Which delays after a heal or a boot belong to the system, and which to 300 nodes that share 32 saturated cores?
