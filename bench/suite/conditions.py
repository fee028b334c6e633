"""The outside judge for grids on which its own solve is too slow, or fails.

    conditions.py JUDGE WORKLOAD RESULT CACHE

A feasible dispatch whose prices are valid duals is optimal, so this makes the judge's checks of those KKT conditions,
and leaves out its solve. It prints what `judge --json` would. CACHE keeps each network's outage factors.
"""
import fcntl
import hashlib
import importlib.machinery
import json
import multiprocessing
import os
import sys
import types
from pathlib import Path
from typing import Any

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"  # the processes fill the cores
import numpy as np

CORES = len(os.sched_getaffinity(0))
TABLES = ("detour", "row", "col", "data")
judge: Any = types.ModuleType("judge")
importlib.machinery.SourceFileLoader("judge", sys.argv[1]).exec_module(judge)
study, check_dispatch, violations = judge.Network.study_contingencies, judge.check_dispatch, judge.Grid.violations
in_hand: dict[str, Any] = {}  # the network for forked workers, and the dispatch's flows for its prices


def study_some(net: Any, outages: Any) -> Any:
    """The judge's own study, of only these of the network's contingencies."""
    chunks = judge.chunks
    judge.chunks = lambda _: chunks(outages, 16)
    study(net)
    judge.chunks = chunks
    return net.detour[outages], net.large.row, outages[net.large.col].astype(np.int32), net.large.data


def study_share(outages: Any) -> Any:
    return study_some(in_hand["network"], outages)


def study_once(net: Any) -> None:
    """The study takes minutes on one core at 70,000 buses, so all cores share it, and all workloads its result."""
    key = b"".join(array.tobytes() for array in (net.on, net.lost, net.bf.indices, net.bf.data))
    cache = Path(sys.argv[4])
    paths = [cache / f"{hashlib.sha256(key).hexdigest()[:16]}-{table}.npy" for table in TABLES]
    with open(cache / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not paths[-1].exists():
            in_hand["network"] = net
            with multiprocessing.get_context("fork").Pool(CORES) as pool:
                shares = pool.map(study_share, np.array_split(np.arange(len(net.lost)), min(CORES, len(net.lost))))
            for path, parts in zip(paths, zip(*shares, strict=True), strict=True):
                np.save(path, np.concatenate(parts))
    study_some(net, np.arange(1))
    net.detour, row, col, data = (np.load(path, mmap_mode="r") for path in paths)
    net.large = types.SimpleNamespace(row=row, col=col, data=data)


def note_flows(grid: Any, p: Any, loading: Any, *allowed: Any) -> Any:
    in_hand["flows"] = grid, p, loading
    return violations(grid, p, loading, *allowed)


def check_with_prices(w: Any, n: int, dispatch: Any, absent: set[int], past: Any, row: dict[str, Any]) -> None:
    """Without an optimum, the judge checks prices only if a region is absent. Have it do so for any dispatch."""
    in_hand.pop("flows", None)
    check_dispatch(w, n, dispatch, absent, past, row)
    if "flows" in in_hand and not absent:
        grid, p, loading = in_hand["flows"]
        everywhere = np.ones(len(w.bus), bool)  # at a held and guarded bus, a price need only be a valid dual
        consequences = judge.consequences
        judge.consequences = lambda *args: consequences(*args[:-1], set())  # awards and payments have nobody held
        judge.check_prices(grid, None, p, loading, dispatch, row["failures"].append, everywhere, True)
        judge.consequences = consequences


def main() -> None:
    judge.Network.study_contingencies, judge.Grid.violations = study_once, note_flows
    judge.solve, judge.check_dispatch = lambda *_: None, check_with_prices
    Path(sys.argv[4]).mkdir(exist_ok=True)
    workload, result = judge.Workload(Path(sys.argv[2])), Path(sys.argv[3])
    played = range(1, len(json.loads((result / "report.json").read_text())["intervals"]) + 1)
    # The judge's workers may not fork, so each network is studied before they start.
    for on in {workload.in_service(n).tobytes(): workload.in_service(n) for n in played}.values():
        judge.Network(workload, on)
    print(json.dumps(judge.judge(workload, result, min(CORES, 8))))


if __name__ == "__main__":
    main()
