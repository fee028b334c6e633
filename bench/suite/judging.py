"""Runs the outside judge on many results at once."""
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

PYTHON = "/usr/bin/python3"
CORES = len(os.sched_getaffinity(0))
LARGE_CASE_BYTES = 5e6  # the judge then takes a minute an interval


def judge(program, runs):
    """Add what the judge finds to each run's faults. The longest pieces go first, so that the cores end together."""
    pieces = [(run, *piece) for run in runs for piece in split(run)]
    pieces.sort(key=lambda piece: -len(piece[3]) * (piece[1] / "case.m").stat().st_size ** 2)
    with ThreadPoolExecutor(CORES) as pool:
        for (run, *_), faults in zip(pieces, pool.map(lambda piece: verdict(program, *piece[1:]), pieces)):
            run.faults = faults | run.faults


def verdict(program, workload, out, numbers):
    """What is wrong with each of the intervals, which the folders number from 1."""
    done = subprocess.run([PYTHON, program, workload, out, "--json"], capture_output=True, text=True)
    if done.returncode not in (0, 1) or not done.stdout:
        return {n: f"the judge failed: {done.stderr.strip()[-100:]}" for n in numbers}
    found = json.loads(done.stdout)
    failures = {numbers[row["interval"] - 1]: row["failures"] for row in found["intervals"]}
    failures = {n: failures.get(n, ["it was not judged"]) + found["failures"] for n in numbers}
    return {n: "; ".join(reasons) for n, reasons in failures.items() if reasons}


def split(run):
    """The judge uses one core, so a long run is cut into pieces. One begins only at an interval that the judge can take
    for a first one: it is saved with no region absent, and no earlier fault reaches it. The link of the chain across
    each cut is checked here."""
    count, faults = run.scenario["intervals"], run.scenario.get("faults") or []
    if run.faults or (run.workload / "market.json").exists() or any("for_s" in f for f in faults):
        return [(run.workload, run.out, range(1, count + 1))]
    step, firsts = 1 if (run.workload / "case.m").stat().st_size > LARGE_CASE_BYTES else 5, [1]
    for before, entry in zip(run.entries, run.entries[1:]):
        n = entry["interval"]
        reached = any(f["interval"] < n <= f.get("until_interval", 0) or f["kind"] == "kill" and "agents" in f for f in faults)
        if n >= firsts[-1] + step and before["status"] == entry["status"] == "saved" and not entry["absent"] and not reached:
            firsts.append(n)
            if dispatch(run, n)["previous"] != dispatch(run, n - 1)["digest"] or entry["in_force"] != n:
                run.faults[n] = "it does not follow the last saved dispatch"
    return [cut(run, range(first, end)) for first, end in zip(firsts, firsts[1:] + [count + 1])]


def dispatch(run, n):
    return json.loads((run.out / f"dispatches/{n}.json").read_text())


def cut(run, numbers):
    """A workload and a result that hold only these intervals, renumbered from 1."""
    shift, folder = numbers[0] - 1, excerpt(run, numbers, run.out / f"piece-{numbers[0]}")
    (folder / "dispatches").mkdir()
    if (run.out / "proofs").is_dir():
        shutil.copytree(run.out / "proofs", folder / "proofs")
    entries = [e | {"interval": e["interval"] - shift, "in_force": e["in_force"] - shift} for e in run.entries[shift:numbers[-1]]]
    (folder / "report.json").write_text(json.dumps({"intervals": entries}))
    for n in (n for n in numbers if (run.out / f"dispatches/{n}.json").exists()):
        document = dispatch(run, n)
        document["interval"] -= shift
        (folder / f"dispatches/{n - shift}.json").write_text(json.dumps(document))
    return folder, folder, numbers


def excerpt(run, numbers, folder):
    """Write a workload of only these intervals and the faults that start in them, renumbered from 1."""
    shift = numbers[0] - 1
    folder.mkdir(parents=True)
    for path in run.workload.iterdir():
        if path.name in ("case.m", "regions.csv", "market.json"):
            shutil.copy(path, folder)
        elif path.stem in ("loads", "offers", "curves", "ramps", "telemetry", "outages"):
            (folder / path.name).write_text(renumber(path.read_text().splitlines(), numbers, lasting=path.stem != "telemetry"))
    if (run.workload / "expected.json").exists():
        expected = json.loads((run.workload / "expected.json").read_text())
        (folder / "expected.json").write_text(json.dumps({int(n) - shift: v for n, v in expected.items() if int(n) in numbers}))
    faults = [f | {key: f[key] - shift for key in ("interval", "until_interval") if key in f}
              for f in run.scenario.get("faults") or [] if f["interval"] in numbers]
    (folder / "scenario.json").write_text(json.dumps(run.scenario | {"intervals": len(numbers), "faults": faults}))
    return folder


def renumber(lines, numbers, lasting):
    """Lasting changes from before the piece become its first interval's, the latest for each bus, generator or branch.
    A change may have several rows, as a curve does."""
    changes = {}
    for interval, key, rest in (line.split(",", 2) for line in lines[1:]):
        changes.setdefault((int(interval), key), []).append(rest)
    kept = {(max(1, n - numbers[0] + 1), key): rows for (n, key), rows in sorted(changes.items(), key=lambda change: change[0][0])
            if n in numbers or lasting and n < numbers[0]}
    return "".join([lines[0] + "\n"] + [f"{n},{key},{rest}\n" for (n, key), rows in kept.items() for rest in rows])
