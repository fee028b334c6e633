"""Each class of fault by itself, in every interval but the first, on synthetic grids and on goc10000-400."""
import collections
import csv
import itertools
import json
import re

from .harness import column
from .table import MISS, slowest_percent

ROUNDS = (1, 2, "final", 3, 4, 6, "final")  # 7 and 5 have no common factor, so every lie meets every round
LIED_TO = ("one", 0.5, 0.6, 1, "skew")


def straggler(bench):
    played = play_class(bench, "straggler", 45, lambda i, regions: {"kind": "slow", "agents": [next(regions.telling)], "delay_ms": 500})
    report(bench, "straggler", played, 10)


def late(bench):
    played = play_class(bench, "late", 75, lambda i, regions: {"kind": "slow", "share": 0.01, "delay_ms": 500})
    report(bench, "1% late", played, 6)


def cut(bench):
    played = play_class(bench, "cut", 45, lambda i, regions: {"kind": "cut", "agents": [next(regions.telling)], "round": ROUNDS[i % 5]})
    report(bench, "cut-off", played, 10)


def kill(bench):
    played = play_class(bench, "kill", 60, lambda i, regions: {"kind": "kill", "replica": "leader", "round": ROUNDS[i % 7]}, compare=True)
    report(bench, "killed leader", played, 10)
    for grid, (faulty, clean) in played.items():
        bench.table.add(f"  {grid}, extra s", extra(faulty, clean, "seconds"), 2)


def lie(bench):
    def fault(i, regions):
        share, when = LIED_TO[i % 5], {"round": ROUNDS[i % 7]}
        if share == "skew":
            return {"kind": "skew"} | when
        count = 1 if share == "one" else round(share * len(regions.all))
        return {"kind": "equivocate", "agents": sorted(bench.random.sample(regions.all, count))} | when

    played = play_class(bench, "lie", 70, fault, compare=True)
    report(bench, "lie", played, 10)
    for grid, (faulty, clean) in played.items():
        bench.table.add(f"  {grid}, extra rounds", extra(faulty, clean, "rounds"), 4)
        bench.table.add(f"  {grid}, extra s", extra(faulty, clean, "seconds"), 1)
    seconds = extra(*played["synth"], "seconds")
    for i, name in enumerate(("to 1", "to half", "to 60%", "to all", "skew")):
        bench.table.add(f"  synth, {name}, extra s", seconds[i::5], 1)


def rounds(bench):
    """Long intervals, and whether a lie costs more late in one than early."""
    held, long, late_round = (20, 15, 12) if bench.quick else (200, 150, 140)
    held_runs = bench.play("held", [bench.synth(bench.samples(3, 2), min_rounds=held)])
    public = bench.play("150rounds", bench.public("goc10000-400-150rounds"))
    grid = bench.synth(3 if bench.quick else 4, min_rounds=long)
    clean, lied = bench.play("lie-clean", [grid]), {}
    for at in (2, late_round):
        faults = [{"kind": "equivocate", "agents": list(range(1, count + 1)), "interval": n, "round": at}
                  for n, count in enumerate((1, bench.agents * 3 // 5, bench.agents), 2) if n <= intervals(grid)]
        lied[at] = bench.play(f"lie-{at}", [bench.vary(grid, faults=faults)])
    bench.judge()
    bench.table.add(f"held to {held} rounds, s", column(held_runs, "seconds"), 30)
    bench.table.add("goc10000-400-150rounds, s", column(public, "seconds"), 25)
    for at, runs in lied.items():
        bench.table.add(f"lie in round {at}, extra rounds", extra(runs, clean, "rounds"), 4)
        bench.table.add(f"lie in round {at}, extra s", extra(runs, clean, "seconds"), 1)


def intervals(workload):
    return json.loads((workload / "scenario.json").read_text())["intervals"]


def play_class(bench, name, samples, fault, compare=False):
    """For each kind of grid, the runs with fault(i, regions) in the i-th faulty interval, and the same runs clean."""
    grids = {"synth": bench.grids(bench.samples(samples, 5), 15, spare=1), "goc": bench.public("goc10000-400-wan") * (1 if bench.quick else 2)}
    played = {}
    for grid, workloads in grids.items():
        count, faulty, clean, regions = itertools.count(), [], [], {}
        for workload in workloads if bench.wants(f"{name}-{grid}") else []:
            regions[workload] = regions.get(workload) or Regions(bench, workload)
            faults = [fault(next(count), regions[workload]) | {"interval": n} for n in range(2, intervals(workload) + 1)]
            faulty += bench.play(f"{name}-{grid}", [bench.vary(workload, faults=faults, seed=bench.random.randrange(1, 10**9))])
            clean += bench.play(f"{name}-{grid}-clean", [workload] * compare)
        played[grid] = faulty, clean
    bench.judge()
    return played


def report(bench, name, played, limit):
    for grid, (faulty, _) in played.items():
        bench.table.add(f"{name}, {grid}, slowest 1% s", column(faulty, "seconds", 2), limit, slowest_percent)
        bench.table.add(f"  {grid}, rounds", column(faulty, "rounds", 2))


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
