"""Trefoil's CPU over that of the better tuned peer, and the bars that it is held to."""

import math
import statistics
from collections.abc import Iterator

#: Each measure's kinds, Trefoil's figure, the peers' figure, and any bar on the geometric mean.
MEASURES = {
    "first sight": ("panels", "first_sight", "peer", 0.5),
    "new text": ("panels", "new_text", "peer", None),
    "plan cached": ("panels", "planned", "peer", None),
    "refresh": ("panels", "refresh", "peer_refresh", 0.15),
    "studies": ("studies", "trefoil", "peer", 0.5),
}
ANY_KIND = 1.5


def ratios(figures: dict) -> str:
    """A table with a line for each kind."""
    columns = [_by_kind(figures, measure) for measure in MEASURES]
    lines = [["", "count", "empty", "peer, ms", *MEASURES]]
    for kind, count in [*sorted(figures["panels"].items()), *sorted(figures["studies"].items())]:
        cells = [f"{column[kind]:.2f}" if kind in column else "" for column in columns]
        lines.append([kind, count, figures["empty"].get(kind, ""), f"{figures['cpu_ms']['peer'][kind]:.2f}", *cells])
    lines.append(["geometric mean", "", "", "", *(f"{_mean(column):.2f}" if column else "" for column in columns)])
    table = [f"{name:<16}" + "".join(f"{cell:>13}" for cell in cells) for name, *cells in lines]
    return "\n".join(["Trefoil's CPU over the better tuned peer's", *table])


def bars(figures: dict) -> Iterator[str]:
    yield f"5. CPU over the better tuned peer's: a bar on each geometric mean, and {ANY_KIND} for any kind"
    # The peer that failed might have been the quicker.
    unsure = {failure["kind"] for failure in figures["failed"]}
    for measure, (*_, bar) in MEASURES.items():
        if bar and (column := _by_kind(figures, measure)):
            met = "UNPROVEN" if unsure & column.keys() else "HOLDS"
            mean, worst = _mean(column), max(column, key=column.get)
            yield (
                f"   {measure}: {mean:.2f} against {bar} {met if mean <= bar else 'MISSED'}; "
                f"worst {column[worst]:.2f} ({worst}) {met if column[worst] <= ANY_KIND else 'MISSED'}"
            )
    for name, count in figures["inexact"].items():
        yield f"   {name} agreed on {count} queries only when written strictly, and is charged the quicker way"
    for name, kind in sorted({(failure["by"], failure["kind"]) for failure in figures["failed"]}):
        errors = [it["error"] for it in figures["failed"] if (it["by"], it["kind"]) == (name, kind)]
        yield f"   {name} could not run {len(errors)} of {kind}, such as: {errors[0]}"


def _by_kind(figures: dict, measure: str) -> dict[str, float]:
    """A kind in which Trefoil failed costs it without limit, since an error is cheap."""
    kinds, ours, theirs, _ = MEASURES[measure]
    ours, theirs = (figures["cpu_ms"].get(name, {}) for name in (ours, theirs))
    failed = {failure["kind"] for failure in figures["failed"] if failure["by"] == "Trefoil"}
    return {
        kind: ours[kind] / theirs[kind] if theirs[kind] and kind not in failed else math.inf
        for kind in figures[kinds]
        if kind in theirs
    }


def _mean(column: dict[str, float]) -> float:
    return statistics.geometric_mean(column.values())
