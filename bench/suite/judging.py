"""Runs the outside judge on many results at once."""
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

CORES = os.cpu_count()
LARGE_CASE_BYTES = 5e6  # the judge then takes a minute an interval


def judge(program, runs):
    """Add what the judge finds to each run's faults."""
    pieces = [(run, *piece) for run in runs for piece in split(run)]
    with ThreadPoolExecutor(CORES) as pool:
        for (run, *_), faults in zip(pieces, pool.map(lambda piece: verdict(program, *piece[1:]), pieces)):
            run.faults = faults | run.faults


def verdict(program, workload, out, numbers):
    """What is wrong with each of the intervals, which the folders number from 1."""
    done = subprocess.run(["/usr/bin/python3", program, workload, out, "--json"], capture_output=True, text=True)
    if done.returncode not in (0, 1) or not done.stdout:
        return {n: f"the judge failed: {done.stderr.strip()[-100:]}" for n in numbers}
    found = json.loads(done.stdout)
    failures = {numbers[row["interval"] - 1]: row["failures"] for row in found["intervals"]}
    failures = {n: failures.get(n, ["it was not judged"]) + found["failures"] for n in numbers}
    return {n: "; ".join(reasons) for n, reasons in failures.items() if reasons}


def split(run):
    """The judge uses one core, so a long run is cut into pieces. They overlap by an interval, so that every link of
    the chain is checked. Only a synthetic run without faults or refusals is cut: no interval then depends on another."""
    count, large = run.scenario["intervals"], (run.workload / "case.m").stat().st_size > LARGE_CASE_BYTES
    step = max(1 if large else 10, -(-count // CORES))
    if count <= step + 1 or run.scenario.get("faults") or run.faults or (run.workload / "expected.json").exists():
        return [(run.workload, run.out, range(1, count + 1))]
    return [cut(run, range(first, min(first + step, count) + 1)) for first in range(1, count, step)]


def cut(run, numbers):
    """A workload and a result that hold only these intervals, renumbered from 1."""
    shift, folder = numbers[0] - 1, run.out / f"piece-{numbers[0]}"
    (folder / "dispatches").mkdir(parents=True)
    for name in ("case.m", "regions.csv"):
        shutil.copy(run.workload / name, folder)
    for path in (run.workload / name for name in ("loads.csv", "offers.csv", "outages.csv")):
        if path.exists():
            (folder / path.name).write_text(renumber(path.read_text().splitlines(), numbers))
    (folder / "scenario.json").write_text(json.dumps(run.scenario | {"intervals": len(numbers)}))
    entries = [e | {"interval": e["interval"] - shift, "in_force": e["in_force"] - shift} for e in run.entries[shift:numbers[-1]]]
    (folder / "report.json").write_text(json.dumps({"intervals": entries}))
    for n in numbers:
        dispatch = json.loads((run.out / f"dispatches/{n}.json").read_text())
        dispatch["interval"] -= shift
        (folder / f"dispatches/{n - shift}.json").write_text(json.dumps(dispatch))
    return folder, folder, numbers


def renumber(lines, numbers):
    """Changes from before the piece become its first interval's, the latest for each bus, generator or branch."""
    rows = {}
    for interval, key, rest in sorted((line.split(",", 2) for line in lines[1:]), key=lambda row: int(row[0])):
        if int(interval) <= numbers[-1]:
            rows[max(1, int(interval) - numbers[0] + 1), key] = rest
    return "".join([lines[0] + "\n"] + [f"{n},{key},{rest}\n" for (n, key), rest in rows.items()])
