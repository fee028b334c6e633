"""What links, named contingencies, lost units, reserves and losses cost together."""
import statistics
from collections.abc import Iterator

from .harness import Bench, Run, column
from .market import MARKET
from .table import MISS

EVERYTHING = (*MARKET, "--links=10", "--named-contingencies=100", "--lost-units=20", "--reserves", "--losses")


def everything(bench: Bench) -> Iterator[None]:
    """Each grid is played without any of those, and then with them all."""
    played = {buses: twins(bench, buses) for buses in (9000, 70000) if bench.wants(f"everything-{buses}")}
    yield
    for buses, runs in played.items():
        plain, whole = (column([run], "seconds", 2) for run in runs)
        ratio = MISS if MISS in plain + whole else statistics.median(whole) / statistics.median(plain)
        bench.table.add(f"{buses} buses, everything / none", [ratio], 1.4)
        bench.table.add("  none, median", plain, None, statistics.median)
        bench.table.add("  everything, median", whole, None, statistics.median)


def twins(bench: Bench, buses: int) -> list[Run]:
    state, grids = bench.random.getstate(), []
    for switches in MARKET, EVERYTHING:
        bench.random.setstate(state)  # so that both have one seed
        grids.append(bench.synth(1 + bench.samples(24, 3, 8), None, 900 if bench.quick else buses, switches))
    runs: list[Run] = bench.play(f"everything-{buses}", grids, give_up=True)
    return runs
