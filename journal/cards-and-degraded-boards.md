# Cards, aged disks and degraded boards in the site testbed

Every published rate came from about a minute on new disks without limits. Run for ten minutes, 120,000 messages/s were not held, and company density collapsed.
The redesigns of storage, delivery, health and congestion needed an instrument that shows this.

## Questions for several machines

Written before the runs. 300 boards need 60 cores for their quotas alone, so one machine cannot answer them.

1. Where does the time go in target B at full size, on cards, with the nodes of 83e167f? At 240,000 messages/s they are expected to be overloaded, so 120,000/s is run too.
2. How much more does a message cost on 300 boards than on 24, on the same machines? That ratio is the correction of the scaled-down scenario.
3. Does the tunnel's delay stay the same from 2 machines to 20?
4. Do the nodes of 83e167f fail the scaled-down A and C for the expected reasons, on machines that run nothing else?
