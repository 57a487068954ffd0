"""Records calls, publishes, timers, sends and callbacks under faults, and checks their effects."""
