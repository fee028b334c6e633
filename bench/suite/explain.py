"""What the slowest intervals spent their time on. Recording slows a drill, so each is played again for this."""
import collections
import json
import subprocess

from . import judging
from .breakdown import DELIVERED, SENT, first, last, read_intervals
from .harness import Run

KEY = ("steps, in ms from the opening: q = the last report reaches the leader, R or F = a round or a final one leaves "
       "(with its leader), s = its last share arrives, c = its certificate leaves, k = receipt, end = read")
EVENTS = ("deposed", "absent", "proved")


def slowest(bench):
    for name, run, n in dict.fromkeys(bench.slowest):
        entry = run.entries[n - 1]
        faults = [f for f in run.scenario.get("faults") or [] if f["interval"] <= n <= f.get("until_interval", f["interval"])]
        struck = "".join(f" {f['kind']} of {len(f.get('agents', [])) or f.get('replica', 'all')} at {f.get('round', 1)}" for f in faults)
        bench.table.note(KEY)
        bench.table.note(f"{name}{struck}: {entry['seconds']:.2f} s, {entry['rounds']} rounds. Again: "
                         + replay(bench, run, range(max(1, min([n] + [f["interval"] for f in faults]) - 1), n + 1)))


def replay(bench, run, numbers):
    """The steps of the last of these intervals. The first is a cold start, and is spared its faults unless it is the only one."""
    workload, out = judging.excerpt(run, numbers, bench.folder("replay")), bench.folder("replay-out")
    scenario = json.loads((workload / "scenario.json").read_text())
    scenario["faults"] = [f for f in scenario["faults"] if f["interval"] > 1 or len(numbers) == 1]
    (workload / "scenario.json").write_text(json.dumps(scenario))
    subprocess.run([bench.binary, "drill", workload, "--out", out, "--record-quietly"], capture_output=True)
    if len(Run("replay", workload, out).entries) < len(numbers):
        return "the drill failed"
    steps = timeline(read_intervals(out / "record.jsonl")[-1])
    (out / "record.jsonl").unlink()
    return steps


def timeline(lines):
    outcome, rounds, moments = lines["outcome"][0], collections.defaultdict(list), []
    for frame in lines["Round"] + lines["ShortRound"] + lines["Update"] + lines["Final"] + lines["Proposal"]:
        if frame["header"]["interval"] == outcome["interval"] and not frame.get("forged"):
            rounds[frame["header"]["digest"]].append(frame)
    for digest, frames in rounds.items():
        header, began = frames[0]["header"], first(frames, SENT)
        leader = min(frames, key=lambda f: f[SENT])["from"]
        certified = first([f for f in lines["Certificate"] + lines["Lock"] if f["header"]["digest"] == digest], SENT)
        reports = [f for f in lines["Report"] if f["to"] == leader and f[DELIVERED] <= began]
        shares = [f for f in lines["Share"] if f["to"] == leader and f["header"]["digest"] == digest and f[DELIVERED] <= certified]
        moments += [(last(reports, DELIVERED), "q"), (began, f"{'RF'[bool(header['final'])]}{leader[-1]}:"), (last(shares, DELIVERED), "s"), (certified, "c")]
    moments += [(first([e for e in lines[event] if e["self"].startswith("replica")], DELIVERED), event + " ") for event in EVENTS]
    moments += [(first([f for f in lines["Outcome"] if f["outcome"]["last"] == outcome["interval"]], SENT), "k"), (outcome[DELIVERED], "end ")]
    return " ".join(f"{what}{(at - outcome[SENT]) / 1000:.0f}" for at, what in sorted(set(moments)) if at)
