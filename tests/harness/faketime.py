"""Wrong clocks for nodes, by way of libfaketime."""

from . import system


def library():
    return system.find("usr/lib*/**/faketime/libfaketimeMT.so.1")


def env(clock):
    """The environment of a node whose wall clock is off by `clock`, such as "+15m". Its timers stay right."""
    return {"LD_PRELOAD": library(), "FAKETIME": clock, "DONT_FAKE_MONOTONIC": "1"}
