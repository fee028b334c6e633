"""Faults that the table of speed lacks, on grids without the market; and intervals that are held to many rounds."""
import collections
import csv
import itertools
import json
import re

from .harness import column
from .table import MISS

SAMPLES, EACH = 50, 17  # faults of a class, and on one grid
# Round 1 of a cut or a kill is the opening. A warm interval is short, so a later round is often the final one.
STEPS = (1, 2, "final", "confirm", 3, "final", "confirm")
ROUNDS = (1, 2, "final", 1, 3, 1, "final")  # 7 and 5 have no common factor, so every lie meets every round
LIED_TO = ("one", 0.5, 0.6, 1, "skew")


def late(bench):
    yield from strike(bench, "1% late", 1.5, lambda i, regions: {"kind": "slow", "share": 0.01, "delay_ms": 500})


def silent(bench):
    """A leader that was silent needs the next interval to catch up. Striking its successor then would be two faults at once."""
    yield from strike(bench, "silent leader", 2.2, lambda i, regions: {"kind": ("cut", "pause")[i % 2], "replica": "leader", "round": STEPS[i % 7]}, every=2)


def strike(bench, name, limit, fault, every=1):
    """Hold the slowest interval to the limit, with fault(i, regions) in the i-th."""
    count, struck = bench.samples(SAMPLES, 7), []
    for done in range(0, count, EACH):
        numbers = range(2, 2 + min(EACH, count - done) * every, every)
        workload = bench.synth(numbers[-1])
        regions = Regions(bench, workload)
        faults = [fault(i, regions) | {"interval": n} for i, n in enumerate(numbers, done)]
        for run in bench.play(name.replace(" ", "-"), [bench.vary(workload, faults=faults, seed=bench.random.randrange(1, 10**9))]):
            struck += [(run, n) for n in numbers]
    yield
    bench.hold(name, struck, limit)


def held(bench):
    count = 20 if bench.quick else 200
    runs = bench.play("held", [bench.synth(bench.samples(2, 2), min_rounds=count, method="admm")])
    yield
    bench.table.add(f"ADMM, {count} rounds", column(runs, "seconds"), 23)


def rounds(bench):
    """Whether a lie costs more late in a long interval than early."""
    long, late_round = (15, 12) if bench.quick else (150, 140)
    public = bench.play("150rounds", bench.public("goc10000-400-150rounds"))
    grid = bench.synth(3 if bench.quick else 4, min_rounds=long)
    clean, lied = bench.play("lie-clean", [grid]), {}
    for at in (2, late_round):
        faults = [{"kind": "equivocate", "agents": list(range(1, count + 1)), "interval": n, "round": at}
                  for n, count in enumerate((1, bench.agents * 3 // 5, bench.agents), 2) if n <= intervals(grid)]
        lied[at] = bench.play(f"lie-{at}", [bench.vary(grid, faults=faults)])
    yield
    bench.table.add("goc10000-400-150rounds, s", column(public, "seconds"), 25)
    for at, runs in lied.items():
        bench.table.add(f"lie in round {at}, extra rounds", extra(runs, clean, "rounds"), 4)
        bench.table.add(f"lie in round {at}, extra s", extra(runs, clean, "seconds"), 1)


def intervals(workload):
    return json.loads((workload / "scenario.json").read_text())["intervals"]


def extra(faulty, clean, field):
    return [MISS if MISS in pair else pair[0] - pair[1] for pair in zip(column(faulty, field, 2), column(clean, field, 2))]


class Regions:
    """A grid's regions. `telling` yields a different one each time: in turn the next largest, the one with the next
    most marginal generators, and one at random."""

    def __init__(self, bench, workload):
        with open(workload / "regions.csv") as file:
            region_of = {int(row["bus"]): int(row["region"]) for row in csv.DictReader(file)}
        sizes = collections.Counter(region_of.values())
        marginal = collections.Counter(region_of[bus] for bus in marginal_buses(bench, workload))
        self.all = sorted(sizes)
        orders = [sorted(self.all, key=lambda r: -counts[r]) for counts in (sizes, marginal)] + [bench.random.sample(self.all, len(self.all))]
        self.telling = itertools.cycle(dict.fromkeys(itertools.chain(*zip(*orders))))


def marginal_buses(bench, workload):
    """The bus of each generator that is at neither limit in the first interval."""
    out = bench.solve(bench.vary(workload, intervals=1))
    rows = re.search(r"mpc\.gen\s*=\s*\[(.*?)\]", re.sub(r"%.*", "", (workload / "case.m").read_text()), re.S)[1]
    gens = [row.split() for row in re.split(r"[;\n]", rows) if row.strip()]
    for output in json.loads((out / "dispatches/1.json").read_text())["generators"]:
        gen = gens[output["gen"] - 1]
        if float(gen[9]) + 0.01 < output["mw"] < float(gen[8]) - 0.01:
            yield int(gen[0])
