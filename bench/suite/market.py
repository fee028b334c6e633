"""The whole market: stepped offers, ramp limits, penalty prices and N-1, through a tight hour."""
import statistics

from . import faults
from .harness import column, warm
from .judging import dispatch
from .speed import note_cpu
from .table import MISS, short, slowest_percent

MARKET = ("--market",)
PERIOD_S = 300


def market(bench):
    yield from clean(bench, "market", bench.agents, 0.8, 1.2)


def forty(bench):
    yield from clean(bench, "market-40", bench.agents // 10, None, 0.9)


def lie(bench):
    yield from faults.lie(bench, "market lie", 1.7, MARKET)


def straggler(bench):
    yield from faults.straggler(bench, "market straggler", 3, MARKET)


def cut(bench):
    yield from faults.cut(bench, "market silent region", 6.5, MARKET)


def clean(bench, name, agents, median_limit, slowest_limit):
    """Each grid is clean at first, runs short in the middle of its run, and recovers."""
    runs = bench.play(name, bench.grids(bench.samples(300, 11), 30, *MARKET, agents=agents))
    yield
    turning = [(run, n) for run, n in warm(runs) if is_short(run, n) != is_short(run, n - 1)]
    bench.hold(f"{name}, median", warm(runs), median_limit, statistics.median)
    bench.hold(f"{name}, slowest 1%", warm(runs), slowest_limit, slowest_percent)
    bench.hold("  of those, in scarcity", [(run, n) for run, n in warm(runs) if is_short(run, n)], None)
    bench.hold("  into or out of scarcity", turning, None)
    bench.table.add("  rounds", column(runs, "rounds", 2))
    bench.hold("  cold", [(run, 1) for run in runs], None)
    note_cpu(bench, name, runs)
    if runs and not turning:
        bench.table.note(f"{name}: no interval entered scarcity, so that was not timed")


def idle(bench):
    """A period is the mean of ten intervals, the cold one among them, and five minutes of rest. A shorter rest is scaled up."""
    count, rest_s = 10, bench.samples(PERIOD_S, 5)
    runs = bench.play("idle", [bench.synth(count, switches=MARKET)], f"--rest={rest_s}s")
    yield
    for run in runs:
        if run.faults or "rest_cpu_seconds" not in run.report:
            bench.table.add("leader, CPU s a period", [MISS], 5)
            continue
        working = {who: seconds / count for who, seconds in run.report["cpu_seconds"].items()}
        resting = {who: seconds * PERIOD_S / rest_s for who, seconds in run.report["rest_cpu_seconds"].items()}
        leader, *witnesses = sorted((who for who in working if who.startswith("replica")), key=lambda who: -working[who])
        bench.table.add("leader, CPU s a period", [working[leader] + resting[leader]], 5)
        bench.table.add("  a witness", [working[who] + resting[who] for who in witnesses])
        bench.table.add("  an agent, ten to a process", [(working["agents"] + resting["agents"]) / bench.agents])
        bench.table.note("CPU s a period, working + idle: " + ", ".join(f"{who} {short(working[who])} + {short(resting[who])}" for who in working))


def is_short(run, n):
    """Whether an interval's dispatch leaves load unserved."""
    saved = (run.out / f"dispatches/{n}.json").exists()
    return saved and any(v["kind"] == "shortage" for v in dispatch(run, n).get("violations") or [])
