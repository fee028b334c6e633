"""Makes workloads, plays them one at a time, and has them judged afterwards."""
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import judging, meter
from .table import MISS, Table

ROOT = Path(__file__).resolve().parents[2]
SHARED = ROOT.parent / "shared"  # optional: the public workloads and the outside judge
WAN = {"agent_rtt_ms": 40, "replica_rtt_ms": 20, "jitter_ms": 5}


def say(text):
    print(time.strftime("%H:%M:%S"), text, flush=True)


class Run:
    """One playing of a workload. A refused, wrong or missing interval has MISS for its seconds and rounds.

    Where the inputs may be infeasible, a refusal is left to the judge, who passes it only if they are."""

    def __init__(self, name, workload, out, may_refuse=False):
        self.name, self.workload, self.out = name, workload, out
        self.scenario = json.loads((workload / "scenario.json").read_text())
        report = out / "report.json"
        self.report = json.loads(report.read_text()) if report.exists() else {"intervals": []}
        self.cpu = {}  # see meter.follow
        self.entries = self.report["intervals"]
        self.faults = {n: "it was never played" for n in range(len(self.entries) + 1, self.scenario["intervals"] + 1)}
        expected = workload / "expected.json"
        expected = json.loads(expected.read_text()) if expected.exists() else {}
        for e in self.entries:
            if e["status"] != "saved" and not may_refuse and expected.get(str(e["interval"])) not in ("refused", "either"):
                self.faults[e["interval"]] = f"refused: {e.get('reason')}"

    def value(self, field, n):
        return MISS if n in self.faults else self.entries[n - 1][field]

    def column(self, field, first=1):
        return [self.value(field, n) for n in range(first, self.scenario["intervals"] + 1)]

    def warm(self):
        """The intervals after the first that was saved, and any that went wrong."""
        first = next((e["interval"] for e in self.entries if e["status"] == "saved"), MISS)
        return [n for n in range(2, self.scenario["intervals"] + 1) if n > first or n in self.faults]


def column(runs, field, first=1):
    return [value for run in runs for value in run.column(field, first)]


def warm(runs):
    return [(run, n) for run in runs for n in run.warm()]


class Bench:
    def __init__(self, options, scratch):
        self.options, self.quick, self.scratch = options, options.quick, scratch.resolve()
        self.random, self.table = random.Random(options.seed), Table()
        self.played, self.unjudged = [], []
        self.short, self.built = options.short, set()
        if (SHARED / "judge").is_file() and subprocess.run([judging.PYTHON, SHARED / "judge", "--help"], capture_output=True).returncode:
            sys.exit(f"the judge does not start: install SciPy for {judging.PYTHON}")
        self.scratch.mkdir(parents=True, exist_ok=True)
        self.numbers = itertools.count(len(list(self.scratch.iterdir())))
        # This checkout makes the workloads, so that every build that is timed gets the same ones.
        self.own = self.build("./cmd/tieline")
        self.binary = options.binary.resolve() if options.binary else self.own
        self.agents, self.buses = (20, 600) if self.quick else (400, 9000)
        self.buses = options.buses or self.buses
        self.settings = {"method": "admm"} if options.method == "admm" else {}
        self.settings |= {"window_cents": options.window_cents} if options.window_cents else {}

    def begin(self, group):
        """A group's grids and faults depend on the seed, and not on which other groups are run."""
        self.random = random.Random(f"{self.options.seed} {group}")

    def build(self, package):
        binary = self.scratch / ("bin-" + Path(package).name)
        if package not in self.built:
            subprocess.run(["go", "build", "-o", binary, package], cwd=ROOT, check=True)
            self.built.add(package)
        return binary

    def samples(self, full, quick=4, short=None):
        return self.options.samples or (quick if self.quick else self.short and short or full)

    def wants(self, name):
        return re.search(self.options.only, name) is not None

    def folder(self, name):
        """A path that is not in use."""
        return self.scratch / f"{next(self.numbers):03}-{name}"

    def synth(self, intervals, agents=None, buses=None, switches=(), **scenario):
        """A grid that has never been seen, by default at 40 ms round trips."""
        seed = self.random.randrange(1, 10**9)
        folder = self.folder(f"synth-{seed}")
        flags = {"out": folder, "seed": seed, "intervals": intervals, "regions": agents or self.agents, "buses": buses or self.buses}
        subprocess.run([self.own, "synth", *switches] + [f"--{k}={v}" for k, v in flags.items()], check=True, stdout=subprocess.DEVNULL)
        return self.vary(folder, **{"network": WAN, **scenario})

    def grids(self, samples, each, *switches, agents=None):
        """Synthetic grids with that many warm intervals in all, after a cold one on each."""
        return [self.synth(1 + min(each, samples - done), agents, switches=switches) for done in range(0, samples, each)]

    def public_names(self):
        folder = SHARED / "workloads"
        if not folder.is_dir():
            self.table.note("skipped: the public workloads, as there is no ../shared/workloads")
            return []
        return sorted(path.name for path in folder.iterdir() if path.is_dir())

    def public(self, name, **scenario):
        """A list of that public workload, or an empty one. A quick run takes a small grid in its place."""
        if name not in self.public_names():
            return []
        folder = SHARED / "workloads" / name
        if self.quick and name.startswith("goc10000"):
            network = json.loads((folder / "scenario.json").read_text()).get("network", {})
            return [self.vary(SHARED / "workloads/goc2000-40", **{"intervals": 3, "network": network, **scenario})]
        return [self.vary(folder, **scenario)]

    def vary(self, workload, **scenario):
        """A copy of a workload with changes to its scenario, and with the method and window that were asked for."""
        folder = self.folder(re.sub(r"^\d+-", "", workload.name))
        folder.mkdir(parents=True)
        for file in workload.iterdir():
            shutil.copyfile(file, folder / file.name)  # without its permissions: the original may be read-only
        path = folder / "scenario.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | self.settings | scenario))
        return folder

    def solve(self, workload):
        """The result folder of an untimed solve by this checkout, without a cluster."""
        out = self.folder("solved")
        subprocess.run([self.own, "solve", workload, "--out", out], check=True, stdout=subprocess.DEVNULL)
        return out

    def play(self, name, workloads, *flags, command="drill", watch=None, binary=None, may_refuse=False, give_up=False, cores=None):
        """Play each in turn. watch(pid, out) is called every second. A drill that fails, or gives up, leaves intervals unplayed."""
        pinned = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))] if cores else []
        runs = []
        for workload in workloads if self.wants(name) else []:
            out = self.folder(name + "-out")
            out.mkdir()
            with open(out / "output.txt", "w") as output, ThreadPoolExecutor(1) as reader:
                process = subprocess.Popen([*pinned, binary or self.binary, command, workload, "--out", out, *flags],
                                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                cpu = reader.submit(meter.follow, process, output, give_up)
                while watch and process.poll() is None:
                    watch(process.pid, out)
                    time.sleep(1)
            failed, run = process.wait() != 0, Run(name, workload, out, may_refuse)
            run.cpu = cpu.result()
            if failed and not (give_up and any(e["status"] != "saved" for e in run.entries)):
                self.table.wrong.append(f"{name}: {(out / 'output.txt').read_text()[-130:].strip()}")
            self.table.wrong += [f"{name}: {crash}" for crash in run.report.get("crashes") or []]
            say(f"{name} on {workload.name}, seconds/rounds: " + " ".join(f"{e['seconds']:.2f}/{e['rounds']}" for e in run.entries[:60]))
            runs.append(run)
        self.unjudged += runs
        return runs

    def hold(self, name, intervals, limit, measure=max):
        """Add a row for the seconds of these (run, interval) pairs."""
        self.table.add(name, [run.value("seconds", n) for run, n in intervals], limit, measure)

    def judge(self):
        """Judge all that has been played. It takes every core, so call it once the timed part is over."""
        runs, self.unjudged = self.unjudged, []
        if (SHARED / "judge").is_file():
            say(f"judging {len(runs)} runs")
            by_conditions = judging.judge(SHARED / "judge", runs, self.scratch / "outage-factors")
            self.table.note(f"judged {sum(len(run.entries) for run in runs)} intervals of {len(runs)} runs, {by_conditions} runs by KKT conditions")
        else:
            self.table.note("NOT JUDGED: there is no ../shared/judge, so only refusals count as misses")
        for run in runs:
            for n, why in sorted(run.faults.items()):
                self.table.wrong.append(f"{run.name} interval {n}: {why}")
                print(self.table.wrong[-1], file=sys.stderr)
            self.played.append({"name": run.name, "workload": run.workload.name, "scenario": run.scenario, "wrong": run.faults, **run.report})
