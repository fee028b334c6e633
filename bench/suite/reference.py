"""What is timed without a cluster: a round's cryptography, and MATPOWER's central solve."""
import json
import os
import re
import shutil
import statistics
import subprocess

from .harness import ROOT, say
from .table import MISS

SOLVES = 4  # the first only warms Octave up
ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}  # the factorisation is sparse, and more only spin
# With its default comptol of 1e-6, MIPS reaches the optimum of the large grids, goes on, and then reports failure.
RUNDCOPF = """
addpath(strjoin(strcat('{matpower}/', {{'lib', 'mips/lib', 'mp-opt-model/lib', 'mptest/lib'}}), pathsep));
mpc = loadcase('{case}');
options = mpoption('verbose', 0, 'out.all', 0, 'opf.ignore_angle_lim', 1, 'opf.dc.solver', 'MIPS', 'mips.max_it', 500, 'mips.comptol', 1e-3);
for k = 1:{solves}
  tic; result = rundcopf(mpc, options); printf('solved %d %.4f %.6f\\n', result.success, toc, result.f); fflush(stdout);
end
"""


def crypto(bench):
    """This one times the checkout's source, so --binary skips it."""
    if bench.options.binary:
        return
    time_steps(bench, "CriticalPath", "a round's signatures, ms")
    if not bench.short:
        time_steps(bench, "WithJitter", "the same, with 5 ms of jitter")


def time_steps(bench, benchmark, row):
    command = ["go", "test", "./bench/crypto", "-run=^$", f"-bench={benchmark}", "-count=5", f"-benchtime={3 if bench.quick else 10 if bench.short else 40}x"]
    output = subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout
    steps = {}
    for ms, step in re.findall(r"([\d.]+) ([\w-]+)-ms", output):
        steps.setdefault(step, []).append(float(ms))
    bench.table.add(row, steps.pop("total"), 5, statistics.median)
    for step, values in () if bench.short else steps.items():
        bench.table.add(f"  {step}", values, None, statistics.median)


def matpower(bench):
    """Each grid's first interval, which is its case file as it stands. `tieline solve` gives the cost to agree with."""
    if not bench.options.matpower or not shutil.which("octave-cli"):
        bench.table.note("skipped: matpower needs octave-cli, and a MATPOWER folder as --matpower or $MATPOWER")
        return
    grids = {name: w for name in ("goc2000-40", "goc10000-400", "goc10000-400-congested") for w in bench.public(name, intervals=1)}
    grids[f"synth-{bench.buses}"] = bench.synth(1)
    if not bench.quick:
        grids["synth-80000"] = bench.synth(1, 4000, 80000)
    for name, workload in ((name, w) for name, w in grids.items() if bench.wants(name)):
        case = bench.folder("matpower") / "workload_case.m"
        case.parent.mkdir()
        case.write_text(re.sub(r"(?m)^function .*", "function mpc = workload_case", (workload / "case.m").read_text(), count=1))
        script = RUNDCOPF.format(matpower=bench.options.matpower.resolve(), case=case, solves=SOLVES)
        done = subprocess.run(["timeout", "300", "octave-cli", "--norc", "--eval", script], env=os.environ | ONE_THREAD, capture_output=True, text=True)
        solves = [tuple(map(float, found)) for found in re.findall(r"solved (\S+) (\S+) (\S+)", done.stdout)]
        say(f"rundcopf on {name}: {solves or done.stderr[-500:]}")
        bare = bench.folder("bare")
        bare.mkdir()
        for file in ("case.m", "regions.csv", "scenario.json"):
            shutil.copy(workload / file, bare)
        ours = json.loads((bench.solve(bare) / "dispatches/1.json").read_text())["cost"]
        seconds = [s if abs(cost / ours - 1) < 1e-6 else MISS for _, s, cost in solves[1:] or solves]
        if not all(success for success, *_ in solves):
            bench.table.note(f"rundcopf reports failure on {name}; its time counts if its cost is right all the same")
        bench.table.add(f"rundcopf, {name}, s", seconds or [MISS], None, statistics.median)
