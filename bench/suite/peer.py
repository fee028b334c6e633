"""The mathematics against HiGHS, a central solver that has every offer. They run side by side, on a core each.

Ours is the critical path of internal/lab/scale: the leader, a witness and the slowest region. So it times this
checkout, whatever --binary says. HiGHS's time leaves out its screening.
"""
import os
import re
import statistics
import subprocess
from collections.abc import Callable
from pathlib import Path

from .harness import SHARED, Bench, say
from .interconnection import target
from .market import MARKET
from .table import MISS

PEER = SHARED / "research/4f5ed9e/solver/peer.py"


def small(bench: Bench) -> None:
    if ready(bench):
        count = 1 + bench.samples(12, 2, 3)
        ours, theirs = race(bench, bench.synth(max(count, 13), switches=MARKET), count)
        compare(bench, "maths over HiGHS, warm", ours[1:], theirs[1:], 1, statistics.median)


def large(bench: Bench) -> None:
    for workload in target(bench, "activsg70k") if ready(bench) else []:
        ours, theirs = race(bench, workload, 6)
        compare(bench, "70k maths over HiGHS, cold", ours[:1], theirs[:1], 0.5, max)
        compare(bench, "  warm", ours[1:5], theirs[1:5], 0.5, statistics.median)
        compare(bench, "  in a shortage", ours[5:], theirs[5:], 0.5, max)


def ready(bench: Bench) -> bool:
    if bench.options.binary:
        return False
    found = subprocess.run([bench.options.highs, "-c", "import highspy, scipy"], capture_output=True).returncode == 0
    if not found or not PEER.is_file():
        bench.table.note("skipped: HiGHS, which needs ../shared, and a Python with highspy and SciPy as --highs")
    return found and PEER.is_file()


def race(bench: Bench, workload: Path, count: int) -> tuple[list[float], list[float]]:
    """The seconds that each took for the first so many intervals."""
    alone = os.environ | {"GOMAXPROCS": "1", "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    scale = [bench.build("./internal/lab/scale"), "-witness", f"-intervals={count}", "-out", bench.folder("solved")]
    commands = [[*scale, workload], [bench.options.highs, PEER, workload, f"--intervals={count}"]]
    both = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=alone) for command in commands]
    times = []
    for process, pattern in zip(both, (r"in all ([\d.]+)", r"highs ([\d.]+) s"), strict=True):
        output = process.communicate()[0]
        seconds = [float(found) for found in re.findall(pattern, output) if "refused" not in output]
        times.append(seconds + [MISS] * (count - len(seconds)))
    say(f"our seconds {times[0]}, HiGHS's {times[1]}")
    return times[0], times[1]


def compare(
    bench: Bench, row: str, ours: list[float], theirs: list[float], limit: float, of: Callable[[list[float]], float]
) -> None:
    bench.table.add(row, [MISS if MISS in ours + theirs else of(ours) / max(of(theirs), 0.01)], limit)
