"""The clients, faults and checks of `test_random_faults.py`."""
