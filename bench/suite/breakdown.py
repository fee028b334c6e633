"""Where an interval's time goes, and how the optimisation converges.

The drill's record says when each frame left its sender and when it was delivered. Each phase is cut at such moments,
always the last agent's, so that its steps add up to the phase and the phases to the interval.
"""
import collections
import json
import math
import re
import statistics

from .harness import column

SENT, DELIVERED = "start_us", "time_us"


def breakdown(bench):
    played, record = {}, "--record-quietly" if bench.has_flag("drill", "--record-quietly") else "--record"
    for name, workload in (("0ms", "goc10000-400"), ("40ms", "goc10000-400-wan")):
        workloads = bench.public(workload) or [bench.synth(6, **({"network": {}} if name == "0ms" else {}))]
        played[name] = bench.play(f"breakdown-{name}-plain", workloads), bench.play(f"breakdown-{name}", workloads, record)
    yield
    for name, (plain, recorded) in played.items():
        bench.table.add(f"{name} warm, s", column(plain, "seconds", 2))
        bench.table.add(f"{name} warm, recorded, s", column(recorded, "seconds", 2))
        for run in plain:
            bench.table.note(f"{name} CPU s: " + ", ".join(f"{who} {s:.1f}" for who, s in run.report.get("cpu_seconds", {}).items()))
        for run in (run for run in recorded if not run.faults):
            phases = collections.defaultdict(list)
            for lines in read_intervals(run.out / "record.jsonl")[1:]:
                for phase, steps in split_interval(lines):
                    phases[phase].append(steps)
            for phase, samples in phases.items():
                means = {step: statistics.mean(s[step] for s in samples) for step in samples[0]}
                bench.table.figure("breakdown", f"{name} {phase}", {step: round(ms, 1) for step, ms in means.items()})
                listed = ", ".join(f"{step} {ms:.0f}" for step, ms in means.items() if ms >= 0.5)
                bench.table.note(f"{name} {phase} {sum(means.values()):.0f} ms: {listed}")


def read_intervals(path):
    """The record's lines for each interval, by the kind of frame or event."""
    intervals = []
    with open(path) as record:
        lines = [json.loads(line) for line in record if '"kind":"ReplicaStatus"' not in line]
    for outcome in (line for line in lines if line["type"] == "outcome"):
        kinds = collections.defaultdict(list)
        for line in lines:
            if outcome[SENT] <= line.get(SENT, line[DELIVERED]) <= outcome[DELIVERED]:
                kinds[line["kind"] if line["type"] == "frame" else line.get("event") or line["type"]].append(line)
        intervals.append(kinds | {"outcome": [outcome]})
    return intervals


def steps(start, end, moments):
    """Milliseconds up to each moment, or to the end for None. One that is missing or out of order takes no time."""
    result = {}
    for name, moment in moments:
        moment = end if moment is None else min(max(moment, start), end)
        result[name], start = result.get(name, 0) + (moment - start) / 1000, moment
    return result


def last(lines, when):
    return max((line[when] for line in lines), default=0)


def first(lines, when):
    return min((line[when] for line in lines), default=0)


def split_interval(lines):
    outcome, rounds = lines["outcome"][0], collections.defaultdict(list)
    for frame in lines["Round"] + lines["ShortRound"] + lines["Update"] + lines["Final"]:
        if frame["header"]["interval"] == outcome["interval"]:
            rounds[frame["header"]["digest"]].append(frame)
    rounds = sorted(rounds.values(), key=lambda frames: first(frames, SENT))
    starts, leader = [first(frames, SENT) for frames in rounds], rounds[0][0]["from"]

    def reports(number, before):
        sent = [f for f in lines["Report"] if f["to"] == leader and f["round"] == number and f[DELIVERED] <= before]
        return [("agent", last(sent, SENT)), ("wire", last(sent, DELIVERED)), ("leader", None)]

    notices = [f for f in lines["Decision"] if f["outcome"]["last"] < outcome["interval"]]
    told = first(notices, SENT) and max(first(group, DELIVERED) for group in by_receiver(notices))
    yield "open", steps(outcome[SENT], starts[0], [("inputs", last(lines["inputs"], DELIVERED)), ("notice", told)] + reports(0, starts[0]))
    for frames, start, end in zip(rounds, starts, starts[1:]):
        yield "round", steps(start, end, attestation(lines, frames, leader) + delivery(lines, frames) + reports(frames[0]["header"]["round"], end))
    final = attestation(lines, rounds[-1], leader)
    certified = max(final[-1][1], starts[-1])
    yield "final", steps(starts[-1], certified, final)
    yield "confirm", steps(certified, outcome[DELIVERED], confirming(lines, leader, outcome["interval"]))


def by_receiver(frames):
    groups = collections.defaultdict(list)
    for frame in frames:
        groups[frame["to"]].append(frame)
    return groups.values()


def of_round(lines, frames):
    return [line for line in lines if line.get("header", line).get("digest") == frames[0]["header"]["digest"]]


def attestation(lines, frames, leader):
    updates = [f for f in frames if f["kind"] in ("Update", "Final")]
    shares = [f for f in of_round(lines["Share"], frames) if f["to"] == leader]
    witnesses = [f for f in of_round(lines["Countersignature"], frames) if f["to"] == leader]
    return [
        ("update", last(updates, SENT)), ("wire", last(updates, DELIVERED)), ("share", last(shares, SENT)), ("wire", last(shares, DELIVERED)),
        ("witness", first(witnesses, SENT)), ("wire", first(witnesses, DELIVERED)), ("aggregate", first(of_round(lines["Certificate"] + lines["Lock"], frames), SENT)),
    ]


def delivery(lines, frames):
    certificates = [f for f in of_round(lines["Certificate"], frames) if f["to"].startswith("agent")]
    return [("certificate", last(certificates, SENT)), ("wire", last(certificates, DELIVERED))]


def confirming(lines, leader, interval):
    locks = [min(group, key=lambda f: f[SENT]) for group in by_receiver(lines["Lock"]) if group[0]["to"].startswith("agent")]
    receipts = [f for f in lines["Outcome"] if f["outcome"]["last"] == interval]
    saved = [e for e in lines["saved"] if e["interval"] == interval and e["self"].startswith("replica")]
    # A receipt waits for a quorum's confirmations only, so later ones cost no time.
    votes = [f for f in lines["Confirmation"] if f["to"] == leader and f[DELIVERED] <= first(receipts, SENT)]
    return [
        ("lock", last(locks, SENT)), ("wire", last(locks, DELIVERED)), ("confirm", last(votes, SENT)), ("wire", last(votes, DELIVERED)),
        ("receipt", first(receipts, SENT)), ("wire", first(receipts, DELIVERED)), ("ledger", first(saved, DELIVERED)), ("read", None),
    ]


def convergence(bench):
    """`tieline solve` runs the cluster's own optimiser, and prints every round."""
    runs = [run for name in ("goc10000-400", "goc10000-400-congested") for run in bench.play(name, bench.public(name), "-v", command="solve")]
    yield
    for run in runs:
        bench.table.add(f"{run.name} rounds", run.column("rounds"))
        found = re.findall(r"(\d+) +round \d+ +mismatch (\S+) MW", (run.out / "output.txt").read_text())
        for interval, start in (("1", "cold"), ("2", "warm")):
            exponents = [round(math.log10(max(float(mw), 1e-9)), 1) for n, mw in found if n == interval]
            bench.table.figure("convergence", f"{run.name}, {start}", exponents)
