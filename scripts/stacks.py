#!/usr/bin/env python3
"""Folds the samples of Linux's `perf record -g`, and says which functions the cores were spent in.

    stacks.py fold PERF_DATA SAMPLES_A_CORE >FILE     the second is the frequency times the seconds recorded
    stacks.py report FILE... [--under REGEX]          adds the files up; only the stacks that match

A folded line is a thread's name, its functions from the outermost in, and millionths of a core. Those in the kernel
end with _[k]. Build with `-C force-frame-pointers=yes`, or each stack ends after one function.
"""

import argparse
import re
import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

# A thread's name, and its functions in the kernel and outside, innermost first.
Sample = tuple[str, list[str], list[str]]
Stacks = dict[tuple[str, ...], float]

KERNEL = "_[k]"
# What the kernel was doing, by the first of these that matches a function on its stack.
KERNEL_WORK = {
    "memory": re.compile(r"page_fault|sys_(mmap|munmap|madvise|mremap)"),
    "sending": re.compile(r"^(tcp|sock|unix|net_rx|tun)_|sys_(send|recv)"),
    "disk": re.compile(r"^(ext4|xfs|vfs|blk|jbd2|filemap|virtblk)_|sys_(openat|unlink|rename)"),
    "waking": re.compile(r"futex|epoll|schedule|eventfd|nanosleep"),
}
# Work that says nothing by itself, and is charged to the nearest function of ours.
CHORES = {
    "copying and clearing": re.compile(r"^_*mem(cpy|move|set|cmp)"),
    "the allocator": re.compile(r"^_*(mi_|rjem_|rust_(de|re)?alloc|malloc|free$)"),
}
OURS = re.compile(r"^<?trefoil")


def read(data: Path, *options: str) -> Iterator[tuple[str, Sample]]:
    """Each sample of a core that was not idle, with its thread's id."""
    command = ["perf", "script", "--no-inline", "-Fcomm,tid,ip,sym", f"-i{data}", *options]
    for sample in subprocess.run(command, capture_output=True, errors="replace", check=True).stdout.split("\n\n"):
        head, *lines = sample.strip().split("\n")
        name, _, thread = head.strip().rpartition(" ")
        if lines and thread != "0":
            frames = [line.strip().partition(" ") for line in lines]
            kernel = [function for address, _, function in frames if int(address, 16) >> 63]
            user = [function for address, _, function in frames if not int(address, 16) >> 63]
            yield thread, (name.strip().rstrip("-0123456789"), kernel, user)


def fold(samples: Iterable[Sample], samples_a_core: float) -> Iterator[str]:
    counts: Counter[str] = Counter()
    for thread, kernel, user in samples:
        frames = [thread, *reversed(user), *(it + KERNEL for it in reversed(kernel))]
        counts[";".join(it.replace(";", ",") for it in frames)] += 1
    return (f"{stack} {count / samples_a_core * 1e6:.0f}" for stack, count in sorted(counts.items()))


def load(files: list[Path], under: str) -> Stacks:
    stacks: Stacks = {}
    for line in (line for file in files for line in file.read_text().splitlines() if re.search(under, line)):
        text, _, weight = line.rpartition(" ")
        stack = tuple(text.split(";"))
        stacks[stack] = stacks.get(stack, 0) + int(weight) / 1e6
    return stacks


def kind_of_work(kernel: list[str]) -> str:
    kinds = (kind for kind, pattern in KERNEL_WORK.items() if any(map(pattern.search, kernel)))
    return next(kinds, "other kernel") if kernel else "computing"


def kind_of_stack(stack: tuple[str, ...]) -> str:
    kind = kind_of_work([it.removesuffix(KERNEL) for it in stack if it.endswith(KERNEL)])
    chores = (name for name, pattern in CHORES.items() if any(map(pattern.search, stack[1:])))
    return next(chores, kind) if kind == "computing" else kind


def report(stacks: Stacks, most: int) -> Iterator[str]:
    tables: dict[str, dict[str, float]] = {}

    def add(title: str, name: str, cores: float) -> None:
        table = tables.setdefault(title, {})
        table[name] = table.get(name, 0) + cores

    for stack, cores in stacks.items():
        ours, kind = [it for it in stack[1:] if OURS.search(it)], kind_of_stack(stack)
        nearest = ours[-1] if ours else f"none, on {stack[0]}"
        add("by thread", stack[0], cores)
        add("by kind of work", kind, cores)
        add("self", stack[-1], cores)
        add("self, with the libraries and the kernel below it", nearest, cores)
        for function in set(ours):
            add("inclusive", function, cores)
        if kind != "computing":
            add(f"callers: {kind}", nearest, cores)
    yield f"{sum(stacks.values()):.2f} cores"
    for title, table in sorted(tables.items(), key=lambda it: (it[0].startswith("callers"), it[0])):
        yield f"\n{title}"
        ranked = sorted(table.items(), key=lambda it: -it[1])[: most // 5 if title.startswith("callers") else most]
        yield from (f"{cores:7.2f}  {name.replace('trefoil_', '')[:150]}" for name, cores in ranked if cores >= 0.005)


def tree(stacks: Stacks, least: float) -> Iterator[str]:
    """The calls among our own functions, from each kind of thread down. A closure counts as its function."""
    calls: Stacks = {}
    for stack, cores in stacks.items():
        names = (it.replace("trefoil_", "").replace("::{{closure}}", "") for it in stack[1:] if OURS.search(it))
        path = (stack[0], *dict.fromkeys(names))
        for depth in range(1, len(path) + 1):
            calls[path[:depth]] = calls.get(path[:depth], 0) + cores
    shown = (path for path, cores in calls.items() if cores >= least)
    for path in sorted(shown, key=lambda it: [(-calls[it[: at + 1]], name) for at, name in enumerate(it)]):
        yield f"{calls[path]:7.2f} {' ' * len(path)}{path[-1][:130]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True, dest="command")
    folder, reporter = commands.add_parser("fold"), commands.add_parser("report")
    folder.add_argument("data", type=Path)
    folder.add_argument("samples_a_core", type=float)
    reporter.add_argument("files", type=Path, nargs="+")
    reporter.add_argument("--under", default="", help="only the folded lines that match this")
    reporter.add_argument("--most", default=60, type=int, help="lines in a table")
    reporter.add_argument("--tree", type=float, metavar="CORES", help="instead, the calls that take at least so much")
    options = parser.parse_args()
    if options.command == "fold":
        lines = fold((sample for _, sample in read(options.data)), options.samples_a_core)
    elif options.tree:
        lines = tree(load(options.files, options.under), options.tree)
    else:
        lines = report(load(options.files, options.under), options.most)
    print("\n".join(lines))


if __name__ == "__main__":
    main()
