"""The model and the checks of test_random_link_faults.py."""
