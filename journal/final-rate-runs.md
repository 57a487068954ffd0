# Target B and the usual load with the last builds

## Questions for several machines

Written before the runs. One machine has no tunnel, too few boards for a strip, and too much other load for a count of late messages.

1. Does target B still have verdicts of degradation, or another regression, since the last full-size run? 96 boards on 8 VMs answer that.
2. What does a smaller padding budget cost in late messages at the usual load, and does it reach 8 GB a day?
3. Do both forms of target B hold at full size on VMs that get their CPU time?
4. Is any ratio to etcd and NATS worse than that of 0.5.0 in the same rounds?
