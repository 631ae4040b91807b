"""The parts of ../protocols_under_faults.py: its clients, its faults and its checker."""
