"""Groups for timing one build against another. They use only what the oldest builds can play."""
import json
import os
import re
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor

from . import changes
from .harness import WAN, Run, column, say, warm
from .judging import CORES
from .speed import note_cpu
from .table import MISS

ROUND_S = 0.12  # about what a round takes at 40 ms, apart from the solving
MOST_ROUNDS = 6  # of a warm interval, without the final round


def same_data(bench):
    """Short, so that two builds can take turns at it with one seed."""
    runs = bench.play("compare", bench.grids(bench.samples(10), 20))
    yield
    bench.hold("warm, median", warm(runs), None, statistics.median)
    bench.table.add("  rounds", column(runs, "rounds", 2), None, statistics.median)
    bench.hold("  cold", [(run, 1) for run in runs], None)
    note_cpu(bench, "compare", runs)


def pglib(bench):
    """Every case is solved without a cluster, which gives its rounds. Drills take longer, so --samples may limit them
    to the cases on which this build looks worst beside the baseline."""
    options = bench.options
    if not options.pglib or not options.baseline:
        bench.table.note("skipped: pglib needs a folder of cases as --pglib or $PGLIB, and an older program as --baseline")
        return
    cases = [case for case in sorted(options.pglib.glob("*.m")) if bench.wants(f"pglib-{case.stem}")]
    partition, baseline = bench.build("./bench/regions"), options.baseline.resolve()
    with ThreadPoolExecutor(max(1, CORES // 2)) as pool:
        workloads = [w for w in pool.map(lambda case: prepare(bench, partition, case), cases) if w]
        say(f"solving {len(workloads)} cases with both programs")
        solved = list(pool.map(lambda w: (solve(bench, bench.binary, w), solve(bench, baseline, w)), workloads))
    bench.unjudged += [new for new, _ in solved]
    solved.sort(key=lambda pair: -max(ratios(*pair, ROUND_S).values(), default=0))
    drilled = [[bench.play(run.name, [run.workload], binary=binary, may_refuse=True)[0] for run, binary in zip(pair, (bench.binary, baseline))]
               for pair in solved[:bench.samples(len(solved), 1)]]
    bench.unjudged = [run for run in bench.unjudged if run not in [old for _, old in drilled]]  # only its times matter
    yield
    rounds = {(new.name, n): new.value("rounds", n) for new, _ in solved for n in new.warm()}
    slower = {(new.name, n): ratio for new, old in drilled for n, ratio in ratios(new, old).items()}
    bench.table.add(f"PGLib, {len(solved)} cases: warm rounds", list(rounds.values()), MOST_ROUNDS)
    bench.table.add(f"  {len(drilled)} drilled: time over baseline", list(slower.values()), 1)
    bench.hold("  their warm s", warm([new for new, _ in drilled]), None)
    for what, values in (("rounds", rounds), ("time over baseline", slower)):
        worst = sorted(values, key=lambda key: -values[key])[:4]
        bench.table.note(f"most {what}: " + ", ".join(f"{name.removeprefix('pglib-')} #{n} {values[name, n]:.3g}" for name, n in worst))


def prepare(bench, partition, case):
    """A workload of eight changing intervals on the case, or None if Tieline does not accept the case."""
    workload = bench.folder(case.stem)
    workload.mkdir()
    done = subprocess.run([partition, case, str(bench.agents)], capture_output=True, text=True)
    if done.returncode != 0:
        bench.table.note(f"skipped {case.stem}: {done.stderr.strip()[-50:]}")
        return None
    (workload / "case.m").write_text(with_reactances(case.read_text(errors="replace")))
    (workload / "regions.csv").write_text(done.stdout)
    (workload / "scenario.json").write_text(json.dumps({"intervals": 8, "network": WAN} | bench.settings))
    changes.eight_intervals(workload, f"{bench.options.seed} {case.stem}")
    return workload


def with_reactances(case):
    """The judge and older builds take no branch without a reactance, so such a branch gets 0.0001 p.u."""
    def mend(table):
        return re.sub(r"(?m)^(\s*(?:\S+\s+){3})0(?:\.0*)?(?=\s)", r"\g<1>0.0001", table[0])

    return re.sub(r"(?s)mpc\.branch\s*=\s*\[.*?\]", mend, case)


def solve(bench, binary, workload):
    out = bench.folder("solved")
    subprocess.run([binary, "solve", workload, "--out", out], capture_output=True, env=os.environ | {"GOMAXPROCS": "2"})
    return Run("pglib-" + workload.name.split("-", 1)[1], workload, out, may_refuse=True)


def ratios(new, old, round_s=0):
    """Each warm interval's time over the baseline's, with round_s added for each round and for the three at the ends."""
    def seconds(run, n):
        return run.value("seconds", n) + round_s * (run.value("rounds", n) + 3) if n not in run.faults else MISS

    return {n: MISS if n in new.faults else seconds(new, n) / seconds(old, n) for n in new.warm()}
