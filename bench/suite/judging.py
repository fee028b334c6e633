"""Runs the outside judge on many results at once."""
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PYTHON = "/usr/bin/python3"
CORES = len(os.sched_getaffinity(0))
JOBS = min(CORES, 8)  # intervals of one run at once
LARGE_CASE_BYTES = 2.5e6  # about 20,000 buses, where the judge's own solve takes minutes


def judge(program: Path, runs: list[Any], cache: Path) -> int:
    """Add what the judge finds to each run's faults. Returns how many were judged by their KKT conditions alone."""
    def judge_one(run: Any) -> bool:
        found = None
        if (run.workload / "case.m").stat().st_size < LARGE_CASE_BYTES:
            found = verdict(program, run.workload, run.out, "--json", f"--jobs={JOBS}")
        by_conditions = found is None
        found = found or verdict(Path(__file__).with_name("conditions.py"), program, run.workload, run.out, cache)
        failures = {row["interval"]: row["failures"] for row in found["intervals"]} if found else {}
        # A run that was cut short already has that against the intervals that it never played.
        general = found["failures"] if found and len(run.entries) == run.scenario["intervals"] else []
        for n in range(1, len(run.entries) + 1):
            if reasons := failures.get(n, ["it could not be judged"]) + general:
                run.faults.setdefault(n, "; ".join(reasons))
        return by_conditions

    with ThreadPoolExecutor(max(1, 2 * CORES // JOBS)) as pool:
        return sum(pool.map(judge_one, [run for run in runs if run.entries]))


def verdict(*command: Path | str) -> Any:
    """What a judge printed, or None if it could not do its work."""
    alone = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    done = subprocess.run([PYTHON, *command], stdout=subprocess.PIPE, text=True, env=os.environ | alone)
    return json.loads(done.stdout) if done.returncode in (0, 1) and done.stdout else None


def dispatch(run: Any, n: int) -> Any:
    return json.loads((run.out / f"dispatches/{n}.json").read_text())
