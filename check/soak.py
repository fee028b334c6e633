"""A soak: small pools that live for thousands of intervals under random faults, and what they made of them.

Every pool has penalty prices and its faults stay within the assumptions, so every interval is feasible and due.
"""
import random
import subprocess
from collections import defaultdict
from statistics import median

import workloads
from tables import read_rows, write_rows

FAULTY_SHARE = 0.25  # of the intervals, in which up to four faults begin
CHANGING_SHARE = 0.1  # of the loads and the telemetry, which are given in an interval
MOST_INTERVALS_A_SECOND = 15  # at the round trips below
CATCHING_UP = 20  # for so many intervals more, a party that has lost its disk still counts as faulty
FIFTHS = 5


class SoakFaults(workloads.Faults):
    """Intervals are short here, so a fault that ends by the clock counts against many of them.

    In a `steady` pool no replica is restarted, so that a leak has time to show. No pool restarts its spared agents.
    """

    def __init__(self, rng, regions, scenario, steady):
        super().__init__(rng, regions, scenario, beyond=False)
        self.steady = steady

    def active(self, n):
        def last(f):
            lost_disk = f.get("disk") in ("old", "empty")
            return f.get("until_interval", f["interval"]) + f.get("for_s", 0) * MOST_INTERVALS_A_SECOND + CATCHING_UP * lost_disk

        return [f for f in self.drawn if last(f) >= n]

    def brief_agents(self, n):
        rested = [p for p in self.processes if not any(set(p) & set(f.get("agents", [])) for f in self.active(n - CATCHING_UP) if "for_s" in f)]
        if rested:
            return self.outage() | {"agents": self.some(self.rng.choice(rested)), "for_s": self.rng.choice([0.1, 0.5, 1, 2])}

    def replica(self, n):
        fault = super().replica(n)
        return fault if not (fault and self.steady and fault["kind"] == "kill") else None

    def lying_leader(self, n):
        fault = super().lying_leader(n)
        return fault if not (fault and self.steady and fault["kind"] in workloads.LEADER_LIES) else None  # readmission restarts it


def make(tieline, seed, folder, intervals, method=None):
    """Any six seeds in a row have both methods with 3 and with 5 replicas. Plain ADMM takes four times the rounds, so
    its pools get a quarter of the intervals.
    """
    rng, regions, method = random.Random(f"soak {seed}"), 10, method or ("bids", "bids", "admm")[seed % 3]
    intervals //= 4 if method == "admm" else 1
    subprocess.run([tieline, "synth", "--force", "--market", "--stores", "0", "--out", folder, "--seed", str(seed), "--buses", "80",
                    "--regions", str(regions), "--intervals", str(intervals)], check=True, stdout=subprocess.DEVNULL)
    for path in (folder / "loads.csv", folder / "telemetry.csv"):  # the judge reads every row again for each interval
        write_rows(path, path.read_text().partition("\n")[0], [row for row in read_rows(path) if rng.random() < CHANGING_SHARE])
    scenario = {"intervals": intervals, "seed": seed, "deadline_s": 60, "replicas": (3, 5)[seed % 2], "agents_per_process": 1, "undispatched": True,
                "network": {"agent_rtt_ms": 10, "replica_rtt_ms": 4, "jitter_ms": 2}}
    scenario |= workloads.choose_method(seed, method)
    faults = SoakFaults(rng, regions, scenario, steady=seed % 6 in (0, 1))
    for n in range(2, intervals + 1):
        if rng.random() < FAULTY_SHARE:
            faults.draw(n, feasible=True)
    workloads.write_scenario(folder, scenario, faults.drawn)


def memory(run):
    """For each process: the median of its intervals' peaks in each fifth of the run, in MB, and how often it was restarted."""
    entries, peaks = run.report["intervals"], defaultdict(lambda: [[] for _ in range(FIFTHS)])
    for i, entry in enumerate(entries):
        for name, size in entry["peak_memory_bytes"].items():
            peaks[name][i * FIFTHS // len(entries)] += [size / 1e6] if size else []
    return {name: {"mb": [round(median(fifth or [0])) for fifth in fifths], "restarts": len(run.process_times(run.start["processes"][name][0], "started")) - 1}
            for name, fifths in peaks.items()}


def figures(run):
    """A gap runs from the opening after one saved dispatch until a client has read the next."""
    misses, gaps, since = [], [], None
    for entry in run.report["intervals"]:
        n, o = entry["interval"], run.outcomes[entry["interval"]]
        since = since or o["start_us"]
        if not o["saved"] or o["time_us"] - o["start_us"] > run.deadline_us:
            misses.append(f"interval {n} was {entry['status']} after {(o['time_us'] - o['start_us']) / 1e6:.1f} s ({entry.get('reason')}) {run.circumstances(n)}")
        if o["saved"]:
            gaps.append(((o["time_us"] - since) / 1e6, n))
            since = None
    gap_s, n = max(gaps)
    return {"due": run.start["scenario"]["intervals"], "seconds": [entry["seconds"] for entry in run.report["intervals"]], "misses": misses,
            "gap_s": gap_s, "gap": f"interval {n} {run.circumstances(n)}", "minutes": (run.lines[-1]["time_us"] - run.start["time_us"]) / 6e7, "memory": memory(run)}


def report(pools):
    """`pools` maps each seed to its figures. An interval that a drill never reached counts as a miss."""
    seconds = sorted(s for pool in pools.values() for s in pool["seconds"])
    due, on_time = sum(pool["due"] for pool in pools.values()), len(seconds) - sum(len(pool["misses"]) for pool in pools.values())
    seed, worst = max(pools.items(), key=lambda item: item[1]["gap_s"])
    lines = [f"**{on_time:,} of {due:,} feasible intervals were saved on time** ({on_time / due:.2%}), in {len(pools)} pools that lived for up to "
             f"{max(pool['minutes'] for pool in pools.values()):.0f} minutes. The median took {median(seconds):.2f} s, and the slowest 1% over {seconds[len(seconds) * 99 // 100]:.1f} s.",
             f"The longest gap was {worst['gap_s']:.1f} s: seed {seed}, {worst['gap']}.", ""]
    lines += [f"- MISSED: seed {seed}, {miss}" for seed, pool in pools.items() for miss in pool["misses"]]
    lines += ["", "| seed | process | restarts | MB in each fifth of the run |", "| --- | --- | --- | --- |"]
    for seed, pool in pools.items():
        lines += [f"| {seed} | {name} | {m['restarts']} | {' '.join(map(str, m['mb']))} |" for name, m in sorted(pool["memory"].items())]
    return "\n".join(lines)
