"""The checker of histories finds each planted anomaly, at just the levels that forbid it."""

import pytest

from harness.histories import LEVELS, Append, Read, RollBackTo, Transaction, anomalies

X, Y = 0, 1


def did(*steps, **how):
    return Transaction([Read(step) if isinstance(step, dict) else step for step in steps], **how)


#: The weakest level that forbids it, the anomaly, the final lists of X and Y, and the transactions.
PLANTED = {
    "writes interleave": (0, "G0", [1, 2], [2, 1], [did(Append(X, 1), Append(Y, 1)), did(Append(X, 2), Append(Y, 2))]),
    "an aborted write stays": (0, "G1a", [1], [], [did(Append(X, 1), outcome="aborted")]),
    "an aborted write is read": (0, "G1a", [], [], [did(Append(X, 1), outcome="aborted"), did({X: [1]})]),
    "a write in doubt is read and goes": (0, "G1a", [], [], [did(Append(X, 1), outcome="unknown"), did({X: [1]})]),
    "an undone write stays": (0, "G1a", [1, 2], [], [did(Append(X, 1), Append(X, 2), RollBackTo(1))]),
    "its writer reads an undone write": (0, "G1a", [], [], [did(Append(X, 1), RollBackTo(0), {X: [1]})]),
    "half a transaction is read": (0, "G1b", [1, 2], [], [did(Append(X, 1), Append(X, 2)), did({X: [1]})]),
    "each reads the other": (0, "G1c", [1], [2], [did(Append(X, 1), {Y: [2]}), did(Append(Y, 2), {X: [1]})]),
    "a commit is missing": (0, "lost update", [2], [], [did(Append(X, 1)), did(Append(X, 2))]),
    "half a commit stays": (0, "partial commit", [1], [], [did(Append(X, 1), Append(Y, 1), outcome="unknown")]),
    "a commit is applied twice": (0, "duplicate", [1, 1], [], [did(Append(X, 1))]),
    "its writes change places": (0, "reordered appends", [2, 1], [], [did(Append(X, 1), Append(X, 2))]),
    "it misses its write": (0, "own write missed", [1], [], [did(Append(X, 1), {X: []})]),
    "two orders": (0, "incompatible order", [1, 2], [], [did(Append(X, 1)), did(Append(X, 2)), did({X: [2]})]),
    "one statement sees half": (0, "fractured read", [1], [1], [did(Append(X, 1), Append(Y, 1)), did({X: [1], Y: []})]),
    "an earlier commit is missed": (0, "stale read", [1], [], [did(Append(X, 1), ended=1), did({X: []}, began=2)]),
    "read skew": (1, "G-single", [1], [1], [did(Append(X, 1), Append(Y, 1)), did({X: []}, {Y: [1]})]),
    "a write over an unread one": (1, "G-single", [1, 2], [], [did(Append(X, 1)), did({X: []}, Append(X, 2))]),
    "long fork": (
        *(1, "G-single", [1], [2]),
        [did(Append(X, 1)), did(Append(Y, 2)), did({X: [1]}, {Y: []}), did({Y: [2]}, {X: []})],
    ),
    "write skew": (2, "G2", [1], [2], [did({Y: []}, Append(X, 1)), did({X: []}, Append(Y, 2))]),
    "a reader closes the cycle": (
        *(2, "G2", [1], [2]),
        [did({Y: []}, Append(X, 1)), did(Append(Y, 2)), did({X: []}, {Y: [2]})],
    ),
    "nothing wrong": (
        *(3, None, [1, 4], [1]),
        [
            did({X: []}, Append(X, 1), Append(Y, 1), Append(Y, 2), {Y: [1, 2]}, RollBackTo(2), {Y: [1]}),
            did(Append(X, 3), {X: [1, 3]}, outcome="aborted"),
            did({X: [1], Y: [1]}, Append(X, 4), outcome="unknown"),
            did(Append(Y, 5), outcome="unknown"),
        ],
    ),
}


@pytest.mark.parametrize("name", PLANTED)
def test_it_finds_what_each_level_forbids_and_nothing_else(name):
    weakest, kind, x, y, history = PLANTED[name]
    found = [{it.kind for it in anomalies(history, {X: x, Y: y}, level)} for level in LEVELS]
    assert found == [{kind} if strength >= weakest else set() for strength in range(len(LEVELS))]
