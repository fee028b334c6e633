"""A utility's links: capped bandwidth, absent regions, and what a very large pool costs each party."""
import json
import statistics

from . import changes
from .harness import SHARED, WAN, column, warm
from .speed import note_cpu
from .table import MISS, slowest_percent

LINEAR = 1.25  # how many more bytes an agent's round may take in a pool ten times the size
CAPPED = WAN | {"agent_mbit_s": 10, "replica_mbit_s": 100}


def thin_clean(bench):
    workloads = [changes.drift(bench, w, 1 + bench.samples(50), faults=[]) for w in target(bench, "goc10000-400-thin")]
    runs = bench.play("thin-clean", workloads, may_refuse=True)
    yield
    bench.hold("thin, clean", warm(runs), 1.5, slowest_percent)


def thin(bench):
    many = bench.play("thin-400", target(bench, "goc10000-400-thin"))
    few = bench.play("thin-40", target(bench, "goc10000-40-thin"))
    yield
    add = bench.table.add
    for run in many:
        clean = (2, 4, 6, 7, 10)
        add("thin 400, clean warm s", pick(run, "seconds", clean), 4)
        add("  regions fall silent, s", pick(run, "seconds", (3, 5, 8)), 10)
        add("  still gone, s", pick(run, "seconds", (9,)), 5)
        usual = statistics.median(pick(run, "bytes", clean))
        add("  a third absent, bytes over clean", [ratio(b, usual) for b in pick(run, "bytes", (8, 9))], 2)
        add("  replica, peak MB", [peak_mb(run, "replica")], 500)
    for run in few:
        add("thin 40, any interval s", run.column("seconds"), 12)
        add("  replica, peak MB", [peak_mb(run, "replica")], 500)
        add("  one agent, peak MB", [peak_mb(run, "agent")], 60)


def uneven(bench):
    """One region has about a tenth of the buses, and is cut off in every third interval."""
    count = 3 * bench.samples(2, 1) + 1
    cut, clean = range(3, count, 3), range(2, count, 3)
    faults = [{"kind": "cut", "agents": [1], "interval": n, "round": 2} for n in cut]
    grids = [bench.synth(count, bench.agents * 10 // 9, network=CAPPED, faults=faults) for _ in range(3)]
    runs = bench.play("uneven", [changes.merge_regions(grid, bench.agents) for grid in grids])
    yield
    add = bench.table.add
    add("a large region, buses", [list(changes.regions_of(run.workload).values()).count(1) for run in runs])
    add("  cut off, s", [s for run in runs for s in pick(run, "seconds", cut)], 7.5)
    add("  bytes over clean", [ratio(b, pick(run, "bytes", clean)[0]) for run in runs for b in pick(run, "bytes", cut)], 3)
    add("  replica, peak MB", [peak_mb(run, "replica") for run in runs], 300)


def secure(bench):
    """A market with every contingency: as it stands, founded on capped lines, and with a process for each agent."""
    workloads = target(bench, "goc10000-400-market", "--market")
    plain = bench.play("secure", workloads)
    capped = bench.play("secure-capped", [bench.vary(w, intervals=2, network=CAPPED) for w in workloads])
    alone = bench.play("secure-alone", [bench.vary(w, agents_per_process=1) for w in workloads])
    yield
    add = bench.table.add
    bench.hold("N-1, warm median", warm(plain), 1.5, statistics.median)
    bench.hold("N-1, warm slowest", warm(plain), 4)
    add("  rounds", column(plain, "rounds", 2))
    bench.hold("  cold", [(run, 1) for run in plain], None)
    bench.hold("  capped, very first interval", [(run, 1) for run in capped], 20)
    bench.hold("  capped, the next", warm(capped), None)
    add("  replica, peak MB", [peak_mb(run, "replica") for run in plain + capped + alone], 500)
    add("  one agent, peak MB", [peak_mb(run, "agent") for run in alone], 100)
    note_cpu(bench, "N-1", plain)


def large(bench):
    """Regions keep their size as the pool grows. In the last interval, one in fifty is cut off."""
    fewer, more = (10, 100) if bench.quick else (400, 4000)
    count, played = bench.samples(5, 3), {}
    for agents in (fewer, more):
        if bench.wants(name := f"large-{agents}"):
            absent = sorted(bench.random.sample(range(1, agents), max(1, agents // 50)))
            faults = [{"kind": "cut", "agents": absent, "interval": count}]
            # The processes divide all agents but one, so that the last has a process to itself.
            share = max(n for n in range(1, 50) if (agents - 1) % n == 0)
            played[agents] = bench.play(name, [bench.synth(count, agents, 20 * agents, faults=faults, agents_per_process=share)])[0]
    yield
    add, warm, cost, cost_absent = bench.table.add, range(2, count), {}, {}
    for agents, run in played.items():
        cost[agents] = ratio(sum(pick(run, "bytes", warm)), agents * sum(pick(run, "rounds", warm)))
        cost_absent[agents] = ratio(pick(run, "bytes", (count,))[0], agents * pick(run, "rounds", (count,))[0])
        add(f"{agents} agents, clean warm s", pick(run, "seconds", warm))
        add(f"  {max(1, agents // 50)} absent, s", pick(run, "seconds", (count,)), 20)
        add("  bytes an agent-round", [cost[agents]])
        add("  the same, with those absent", [cost_absent[agents]])
        add("  replica, peak MB", [peak_mb(run, "replica")], 500 if agents == fewer else 2000)
        alone = [e["peak_memory_bytes"].get(f"agent-{agents}", MISS) / 1e6 for e in run.entries]
        add("  one agent, peak MB", [max(alone, default=MISS)], 60)
    if len(cost) == 2:
        add("growth of bytes an agent-round", [ratio(cost[more], cost[fewer])], LINEAR)
        add("  with one in fifty absent", [ratio(cost_absent[more], cost_absent[fewer])], LINEAR)


def target(bench, name, *switches):
    """A list of that workload, or an empty one. A quick run plays its caps and faults on a small grid."""
    folder = SHARED / "targets" / name
    if not folder.is_dir():
        bench.table.note(f"skipped: {name}, as there is no ../shared/targets")
        return []
    if not bench.quick:
        return [bench.vary(folder)]
    scenario = json.loads((folder / "scenario.json").read_text())
    faults = [f | {"agents": [1, 2]} if "agents" in f else f for f in scenario.get("faults", [])]
    return [bench.synth(scenario["intervals"], switches=switches, network=scenario["network"], faults=faults)]


def pick(run, field, intervals):
    values = run.column(field)
    return [values[n - 1] for n in intervals]


def ratio(a, b):
    return MISS if MISS in (a, b) else a / b


def peak_mb(run, kind):
    return run.report.get("peak_memory_bytes", {}).get(kind, MISS) / 1e6
