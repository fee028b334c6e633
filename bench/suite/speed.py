"""Runs without faults of their own: the public workloads, convergence and memory."""
import collections
import math
import re
from pathlib import Path

from . import changes
from .harness import warm
from .table import MISS, short, slowest_percent

FLAT = 1.1  # how much more memory the last quarter of a run may take than the second


def public(bench):
    names = [name for name in bench.public_names() if not (bench.quick and name.startswith("goc10000"))]
    runs = [run for name in names for run in bench.play(name, bench.public(name))]
    yield
    for run in runs:
        bench.table.add(run.name + " s", run.column("seconds"))
        if run.name == "goc10000-400":
            bench.table.add("  warm s", run.column("seconds", 2), 0.7)


def congested(bench):
    workloads = [changes.drift(bench, w, 1 + bench.samples(50)) for w in bench.public("goc10000-400-congested")]
    runs = bench.play("congested", workloads, may_refuse=True)
    yield
    bench.hold("congested", warm(runs), 1.2, slowest_percent)
    bench.hold("  cold", [(run, 1) for run in runs], None)
    note_cpu(bench, "congested", runs)


def note_cpu(bench, name, runs):
    used, count = collections.Counter(), sum(len(run.entries) for run in runs)
    for run in runs:
        for who, seconds in run.report.get("cpu_seconds", {}).items():
            used["replicas" if who.startswith("replica") else who] += seconds
    if count:
        megabytes = sum(e["bytes"] for run in runs for e in run.entries) / count / 1e6
        bench.table.note(f"{name}, an interval: {short(megabytes)} MB; CPU s " + ", ".join(f"{who} {short(s / count)}" for who, s in used.items()))


def convergence(bench):
    """`tieline solve` runs the cluster's own optimiser, and prints every round."""
    runs = [run for name in ("goc10000-400", "goc10000-400-congested") for run in bench.play(name, bench.public(name), "-v", command="solve")]
    yield
    for run in runs:
        bench.table.add(f"{run.name} rounds", run.column("rounds"))
        found = re.findall(r"(\d+) +round \d+ +mismatch (\S+) MW", (run.out / "output.txt").read_text())
        for interval, start in (("1", "cold"), ("2", "warm")):
            exponents = [round(math.log10(max(float(mw), 1e-9)), 1) for n, mw in found if n == interval]
            bench.table.figure("convergence", f"{run.name}, {start}", exponents)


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
