"""The boards and the load of the upgrade tests."""
