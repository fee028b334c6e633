"""A utility's links: capped bandwidth, and absent regions."""
import json
import statistics

from .harness import SHARED, WAN
from .table import MISS

CAPPED = WAN | {"agent_mbit_s": 10, "replica_mbit_s": 100}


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


def target(bench, name):
    """A list of that workload, or an empty one. A quick run plays its caps and faults on a small grid."""
    folder = SHARED / "targets" / name
    if not folder.is_dir():
        bench.table.note(f"skipped: {name}, as there is no ../shared/targets")
        return []
    if not bench.quick:
        return [bench.vary(folder)]
    scenario = json.loads((folder / "scenario.json").read_text())
    faults = [f | {"agents": [1, 2]} if "agents" in f else f for f in scenario.get("faults", [])]
    return [bench.synth(scenario["intervals"], network=scenario["network"], faults=faults)]


def pick(run, field, intervals):
    values = run.column(field)
    return [values[n - 1] for n in intervals]


def ratio(a, b):
    return MISS if MISS in (a, b) else a / b


def peak_mb(run, kind):
    peaks = [peak for e in run.entries for name, peak in e.get("peak_memory_bytes", {}).items() if name.startswith(kind)]
    return max(peaks, default=run.report.get("peak_memory_bytes", {}).get(kind, MISS)) / 1e6
