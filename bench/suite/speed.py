"""Runs without faults of their own: the public workloads, fresh grids, growth and memory."""
import collections
import statistics
from pathlib import Path

from . import changes
from .harness import column, warm
from .table import MISS, short, slowest_percent

LINEAR = 1.25  # how much more an agent may cost in a pool ten times the size
FLAT = 1.1  # how much more memory the last quarter of a run may take than the second


def public(bench):
    names = [name for name in bench.public_names() if not (bench.quick and name.startswith("goc10000"))]
    runs = [run for name in names for run in bench.play(name, bench.public(name))]
    yield
    for run in runs:
        bench.table.add(run.name + " s", run.column("seconds"))
        if run.name == "goc10000-400":
            bench.table.add("  warm s", run.column("seconds", 2), 0.7)


def clean(bench):
    runs = bench.play("clean", bench.grids(bench.samples(300, 24), 20))
    yield
    bench.hold("clean, slowest 1%", warm(runs), 0.8, slowest_percent)
    bench.hold("clean, median", warm(runs), 0.55, statistics.median)
    bench.table.add("  rounds", column(runs, "rounds", 2))
    bench.hold("cold", [(run, 1) for run in runs], 1.8)
    note_cpu(bench, "clean", runs)


def congested(bench):
    workloads = [changes.drift(bench, w, 1 + bench.samples(50)) for w in bench.public("goc10000-400-congested")]
    runs = bench.play("congested", workloads, may_refuse=True)
    yield
    bench.hold("congested", warm(runs), 1.2, slowest_percent)
    bench.hold("  cold", [(run, 1) for run in runs], None)
    note_cpu(bench, "congested", runs)


def huge(bench):
    agents = 100 if bench.quick else 4000
    runs = bench.play("huge", [bench.synth(1 + bench.samples(10, 2), agents, 20 * agents)])
    yield
    bench.hold(f"{agents} agents", warm(runs), 2.5)
    bench.hold(f"{agents} agents, cold", [(run, 1) for run in runs], 8)
    note_cpu(bench, f"{agents} agents", runs)


def note_cpu(bench, name, runs):
    used, count = collections.Counter(), sum(len(run.entries) for run in runs)
    for run in runs:
        for who, seconds in run.report.get("cpu_seconds", {}).items():
            used["replicas" if who.startswith("replica") else who] += seconds
    if count:
        megabytes = sum(e["bytes"] for run in runs for e in run.entries) / count / 1e6
        bench.table.note(f"{name}, an interval: {short(megabytes)} MB; CPU s " + ", ".join(f"{who} {short(s / count)}" for who, s in used.items()))


def scale(bench):
    """Regions keep their size as the pool grows. The production pool, with larger ones, is timed besides."""
    sizes = [(5, 100), (10, 200), (20, 400)] if bench.quick else [(40, 900), (400, 9000), (4000, 80000)]
    production = bench.play("scale-production", [bench.synth(bench.samples(12), agents=sizes[0][0])])
    played = {}
    for agents, buses in sizes:
        if bench.wants(name := f"scale-{agents}-agents"):
            played[agents] = bench.play(name, [bench.synth(bench.samples(12 if agents < 1000 else 4), agents, buses)])[0]
    yield
    bench.table.add(f"{sizes[0][0]} agents, {bench.buses} buses, s", column(production, "seconds"))
    costs = {}
    for agents, run in played.items():
        seconds = run.column("seconds")
        bench.table.add(f"{agents} agents, {dict(sizes)[agents]} buses, s", seconds, 30)
        if not run.faults:
            bench.table.figure("scale", agents, [round(statistics.median(seconds), 2), round(max(seconds), 2)])
            costs[agents] = cost = agent_round_cost(run, agents)
            bench.table.note(f"{agents} agents: {statistics.median(run.column('rounds')):g} rounds; an agent-round is "
                             + ", ".join(f"{short(value)} {what}" for what, value in cost.items())
                             + f"; a round is {short(cost['replica CPU us'] * agents / 1000)} replica CPU ms")
    for what in ("messages", "bytes", "replica CPU us"):
        growth = [costs[more][what] / costs[fewer][what] for fewer, more in zip(costs, list(costs)[1:])]
        bench.table.add(f"growth of {what.removesuffix(' us')} an agent-round", growth, LINEAR)


def agent_round_cost(run, agents):
    """The CPU is all that the busiest replica used: starting, solving and serving too."""
    count = agents * sum(run.column("rounds"))
    cpu = max(seconds for name, seconds in run.report["cpu_seconds"].items() if name.startswith("replica"))
    return {"messages": sum(run.column("messages")) / count, "bytes": sum(run.column("bytes")) / count, "replica CPU us": cpu * 1e6 / count}


def memory(bench):
    count, seen = bench.samples(1000, 100), {"coordinator": collections.defaultdict(float), "agent": collections.defaultdict(float)}

    def watch(pid, out):
        tenth = min(9, len(list(out.glob("dispatches/*.json"))) * 10 // count)
        for command, megabytes in children(pid):
            if command in seen:
                seen[command][tenth] = max(seen[command][tenth], megabytes)

    runs = bench.play("memory", [bench.synth(count, network={}, agents_per_process=1)], watch=watch)
    yield
    for run in runs:
        bench.table.add("one agent a process, s", run.column("seconds"))
        for command, name, limit in (("coordinator", "replica", 500), ("agent", "agent", 60)):
            tenths = [megabytes for _, megabytes in sorted(seen[command].items())]
            peak = run.report.get("peak_memory_bytes", {}).get(name, MISS)
            bench.table.figure("memory", name, [round(megabytes) for megabytes in tenths])
            bench.table.add(f"largest {name}, peak MB", [peak / 1e6], limit)
            if (quarter := len(tenths) // 4) > 0:
                bench.table.add("  last quarter over second", [max(tenths[-quarter:]) / max(tenths[quarter:2 * quarter + 1])], FLAT)


def children(pid):
    """The tieline command and resident megabytes of each child of a process."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
            if int(status["PPid"]) == pid:
                yield (process / "cmdline").read_text().split("\0")[1], int(status["VmRSS"].split()[0]) * 1024 / 1e6
        except (OSError, KeyError, IndexError):
            continue  # it has just ended
