"""The parts of ../under_faults/protocols.py: its clients, its faults and its checker."""
