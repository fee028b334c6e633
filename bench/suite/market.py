"""The table of speed: the whole market and N-1, on 9,000 buses."""
import statistics
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from . import steps
from .faults import LIED_TO, ROUNDS, STEPS, Regions
from .harness import WAN, Bench, Run, column, warm
from .judging import dispatch
from .links import CAPPED, peak_mb
from .speed import note_cpu
from .table import MISS, short, slowest_percent

MARKET = ("--market", "--stores=0")  # the suite's judge knows nothing of stores
PERIOD_S = 300
Fault = dict[str, Any]

LIE, KILL, AWAY, LATE = "a lying leader", "a killed leader", "a replica away", "a region 500 ms late"
SILENT, DOWN, ALL_THREE = "a region falls silent", "  stays down", "shortage, lie, late, silent"
FAULT_LIMITS = {LIE: 1.2, KILL: 1.2, AWAY: 1.0, LATE: 2.2, SILENT: 5.5, DOWN: 2.0, ALL_THREE: 7}
# The rows that each fault's intervals count for. In one with no row, the pool recovers.
SPELLS = [[LIE, ""], [KILL, ""], [LATE], [AWAY, AWAY, ""], [SILENT, DOWN, ""]]


def market(bench: Bench) -> Iterator[None]:
    """Each grid is calm at first, runs short in the middle of its run, and recovers."""
    count = bench.samples(300, 5, 12)
    runs = bench.play("market", bench.grids(count, 30, *MARKET), give_up=True)
    few = bench.play("market-40", bench.grids(count, 30, *MARKET, agents=bench.agents // 10), give_up=True)
    yield
    bench.hold("warm, median", warm(runs), 0.65, statistics.median)
    bench.hold("warm, slowest 1%", warm(runs), 1.0, slowest_percent)
    bench.hold("  in a shortage", [(run, n) for run, n in warm(runs) if is_short(run, n)], None)
    bench.table.add("  rounds", column(runs, "rounds", 2))
    bench.hold("  with 40 agents", warm(few), 1.0, slowest_percent)
    bench.hold("cold", [(run, 1) for run in runs + few], 1.8)
    used = [seconds for run in runs for seconds in run.cpu.values()]
    bench.table.add("CPU s an interval", [s["agent"] + s["coordinator"] for s in used], 5, statistics.median)
    bench.table.add("  the agents' part", [s["agent"] for s in used], None, statistics.median)
    bench.table.add("  and the drill's own", [s["drill"] for s in used], None, statistics.median)
    bench.table.add("a replica, MB", [peak_mb(run, "replica") for run in runs], 400)


def trace(bench: Bench) -> Iterator[None]:
    """A record slows the drill a little, so it is kept of these calm intervals alone."""
    count = 1 + bench.samples(8, 3, 4)
    grid = bench.vary(bench.synth(4 * count, switches=MARKET), intervals=count)
    runs = bench.play("trace", [grid], "--record-quietly", give_up=True)
    yield
    for run in (run for run in runs if not run.faults):
        intervals = steps.read_intervals(run.out)[1:]
        for line in steps.describe(intervals):
            bench.table.note(line)
        for phase, spent in steps.means(intervals).items():
            bench.table.figure("breakdown", phase, {step: round(ms) for step, ms in spent.items()})
        rounds = max(3, min(run.column("rounds", 2)))
        sent = [steps.leader_bytes(lines) for lines in intervals if len(steps.rounds_of(lines)) <= rounds]
        bench.table.add(f"leader MB out, {rounds} rounds", [sum(kinds.values()) / 1e6 for kinds in sent], 3.5)


def faults(bench: Bench) -> Iterator[None]:
    """Each grid has each fault once. Their order turns from one grid to the next, so some meet the tight hour."""
    struck: dict[str, list[tuple[Run, int]]] = {row: [] for row in FAULT_LIMITS}
    for i in range(bench.samples(30, 1, 1) if bench.wants("faults") else 0):
        rows = timetable(i)
        grid = bench.synth(2 * rows.index(ALL_THREE), switches=MARKET)  # which puts that row in the deepest shortage
        script = list(faults_of(bench, grid, rows, i))
        for run in bench.play("faults", [bench.vary(grid, intervals=len(rows), faults=script)], give_up=True):
            for n, row in enumerate(rows, 1):
                struck.get(row, []).append((run, n))
    yield
    for row, limit in FAULT_LIMITS.items():
        bench.hold(row, struck[row], limit)
    if calm := sum(not is_short(run, n) for run, n in struck[ALL_THREE] if n not in run.faults):
        bench.table.note(f"{calm} of the intervals with three faults had no shortage")


def timetable(i: int) -> list[str]:
    """The row of each interval on the i-th grid."""
    spells = SPELLS[i % len(SPELLS):] + SPELLS[:i % len(SPELLS)]
    before = ["", *(row for spell in spells[:3] for row in spell)]
    after = [ALL_THREE, "", *(row for spell in spells[3:] for row in spell)]
    if not after[-1]:
        after.pop()
    return before + [""] * (len(after) - len(before)) + after


def faults_of(bench: Bench, grid: Path, rows: list[str], i: int) -> Iterator[Fault]:
    regions, step = Regions(bench, grid), STEPS[i % len(STEPS)]
    for _ in range(i % 3):  # the largest region comes first, so let each fault have it in turn
        next(regions.telling)
    for n, row in enumerate(rows, 1):
        if row in (LIE, ALL_THREE):
            yield lie(bench, regions.all, i) | {"interval": n}
        if row in (LATE, ALL_THREE):
            yield {"kind": "slow", "agents": [next(regions.telling)], "delay_ms": 500, "interval": n}
        if row in (SILENT, ALL_THREE):
            until = n + (row == SILENT)
            yield {"kind": "cut", "agents": [next(regions.telling)], "interval": n, "until_interval": until}
        if row == KILL:
            yield {"kind": "kill", "replica": "leader", "interval": n, "round": step}
        if row == AWAY != rows[n - 2]:
            yield {"kind": ("cut", "kill")[i % 2], "replica": "follower", "interval": n, "until_interval": n + 1}


def lie(bench: Bench, regions: list[int], i: int) -> Fault:
    share, when = LIED_TO[i % len(LIED_TO)], {"round": ROUNDS[i % len(ROUNDS)]}
    if share == "skew":
        return {"kind": "skew"} | when
    count = round(share * len(regions)) if isinstance(share, int | float) else 1
    return {"kind": "equivocate", "agents": sorted(bench.random.sample(regions, count))} | when


def capped(bench: Bench) -> Iterator[None]:
    """The drill loses no packet. bench/machines has the three sites, with their loss."""
    grids = [bench.vary(grid, network=CAPPED) for grid in bench.grids(bench.samples(60, 2, 5), 30, *MARKET)]
    runs = bench.play("capped", grids, give_up=True)
    yield
    bench.hold("10/100 Mbit/s, no loss, median", warm(runs), 1.1, statistics.median)


def two_cores(bench: Bench) -> Iterator[None]:
    count = bench.samples(10, 1, 1)
    grid = bench.synth(1 + max(count, 10), switches=MARKET, network=WAN)
    runs = bench.play("two-cores", [bench.vary(grid, intervals=1 + count)], cores=2, give_up=True)
    for run in runs:
        run.faults |= {e["interval"]: "a region is absent" for e in run.entries if e.get("absent")}
    yield
    bench.hold("two cores, warm", warm(runs), 20)
    bench.hold("  cold", [(run, 1) for run in runs], 20)


def idle(bench: Bench) -> Iterator[None]:
    """A period is the mean of ten intervals, the cold one too, and five minutes of rest. Less rest is scaled up."""
    count, rest_s = 10, bench.samples(PERIOD_S, 5)
    runs = bench.play("idle", [bench.synth(count, switches=MARKET)], f"--rest={rest_s}s")
    yield
    note_cpu(bench, "idle", runs)
    for run in runs:
        if run.faults or "rest_cpu_seconds" not in run.report:
            bench.table.add("leader, CPU s a period", [MISS], 5)
            continue
        working = {who: seconds / count for who, seconds in run.report["cpu_seconds"].items()}
        resting = {who: seconds * PERIOD_S / rest_s for who, seconds in run.report["rest_cpu_seconds"].items()}
        leader, *witnesses = sorted((w for w in working if w.startswith("replica")), key=lambda w: -working[w])
        bench.table.add("leader, CPU s a period", [working[leader] + resting[leader]], 5)
        bench.table.add("  a witness", [working[who] + resting[who] for who in witnesses])
        bench.table.add("  an agent, ten to a process", [(working["agents"] + resting["agents"]) / bench.agents])
        bench.table.note("CPU s of a period's rest: " + ", ".join(f"{who} {short(resting[who])}" for who in working))


def is_short(run: Run, n: int) -> bool:
    """Whether an interval's dispatch leaves load unserved."""
    saved = (run.out / f"dispatches/{n}.json").exists()
    return saved and any(v["kind"] == "shortage" for v in dispatch(run, n).get("violations") or [])
