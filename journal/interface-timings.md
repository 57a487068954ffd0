# Timings of every interface

## Questions for quiet machines

Is any ratio to etcd and NATS worse than that of 0.4.0, and is any interface slower than in 0.5.0? The shared machine varies by more than such differences.
