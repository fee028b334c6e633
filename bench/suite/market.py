"""Runs with stepped offers, ramp limits and penalty prices, through a tight hour."""
from .harness import column, warm
from .judging import dispatch
from .speed import note_cpu
from .table import slowest_percent


def market(bench):
    """Each grid is clean at first, runs short in the middle of its run, and recovers."""
    runs = bench.play("market", bench.grids(bench.samples(300, 11), 30, "--market"))
    yield
    turning = [(run, n) for run, n in warm(runs) if is_short(run, n) != is_short(run, n - 1)]
    steady = [interval for interval in warm(runs) if interval not in turning]
    bench.hold("market, slowest 1%", steady, 1.2, slowest_percent)
    bench.hold("  of those, in scarcity", [(run, n) for run, n in steady if is_short(run, n)], None)
    bench.hold("into or out of scarcity", turning, 4)
    bench.table.add("  rounds", column(runs, "rounds", 2))
    bench.hold("  cold", [(run, 1) for run in runs], None)
    note_cpu(bench, "market", runs)
    if runs and not turning:
        bench.table.wrong.append("market: no interval entered scarcity, so that was not timed")


def is_short(run, n):
    """Whether an interval's dispatch leaves load unserved."""
    saved = (run.out / f"dispatches/{n}.json").exists()
    return saved and any(v["kind"] == "shortage" for v in dispatch(run, n).get("violations") or [])
