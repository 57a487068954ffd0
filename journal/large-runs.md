# Large runs of 0.4.0

## The question

One 32-core VM shows that 24 boards hold 400 messages/s each through a strip loss. It cannot show the same
for a site or for the company: 300 boards have 60 cores of quota, and 1,000 have 200. Two costs could grow
with the swarm. A device's board forwards to any host, so its datagrams get emptier as the hosts get more.
And a failed strip's load goes to its neighbors, not to every board.

So: do 300 boards hold 120,000 messages/s on the device path, and 1,000 boards 400,000 on the direct path?
The quotas, the load generators and the tunnel between machines need about 20 and 50 VMs of 8 cores.
