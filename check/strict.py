"""Checks that only check/run --strict makes: what a lie and a round may cost, and prices after an absence or under ADMM."""
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from assumptions import DISABLING
from inputs import same_figures
from record import check
from tables import read_rows, write_rows

HEARTBEATS = "AgentStatus", "StatusToAgent", "ReplicaStatus"  # these go by the clock, and not by the round
FRAMES_A_LINK = 4  # in a round: a report, an update, a share and a certificate


@check("lies", needs="strict")
def lie_restarts_nothing(run):
    """After a leader is proven to have lied, the next one goes on from the last certified round, unless a replica was
    hindered too.
    """
    headers = run.sent("Update", "Final")
    for p in run.of("proof"):
        n = p["interval"]
        if p["party"].startswith("replica") and not any(f["kind"] in DISABLING and "replica" in f for f in run.during(n)):
            certified = {c["header"]["round"]: c["header"] for c in run.sent("Certificate") if c["header"]["interval"] == n and c["header"]["round"] < p["round"]}
            after = [f["header"] for f in headers if f["header"]["interval"] == n and f["header"]["round"] > p["round"]]
            first = next((h for h in after if f"replica-{h['leader']}" != p["party"]), None)
            if certified and first:
                yield (first["parent"] == certified[max(certified)]["digest"],
                       f"after the lie in round {p['round']} of interval {n}, round {first['round']} does not go on from round {max(certified)}")


@check("intervals", needs="strict")
def rounds_are_linear(run):
    """With no fault in force, a round takes at most four frames for each agent and replica, and the opening and the
    confirmation count as one round each.
    """
    roster, frames = run.pool.founding, [f for f in run.of("frame") if f["kind"] not in HEARTBEATS]
    for entry in run.report["intervals"]:
        n = entry["interval"]
        if not run.during(n):
            sent = sum(run.opened[n] <= f["start_us"] <= run.outcomes[n]["time_us"] for f in frames)
            each = sent / len(roster.regions) / len(roster.replicas) / (entry["rounds"] + 2)
            yield each <= FRAMES_A_LINK, f"interval {n} took {each:.1f} frames a round for each agent and replica"


@check("outputs and prices", needs="strict")
def every_whole_dispatch_is_the_calm_one(run):
    """Under either method, and after any absence or refusal, a dispatch that covers all regions has the outputs and
    prices of `tieline solve`. That is given the dispatch before as telemetry, so that both ramp from the same outputs.
    """
    dispatches = sorted(run.dispatches, key=lambda d: d["interval"])
    with tempfile.TemporaryDirectory() as folder:
        workload = Path(shutil.copytree(run.workload, Path(folder, "workload")))
        if run.pool.founding.settings.get("market", {}).get("ramp_minutes"):
            starts = {(d["interval"], g["gen"]): g["mw"] for before, d in zip(dispatches, dispatches[1:]) for g in before["generators"]}
            starts |= {(n, gen): mw for n, gen, mw in read_rows(workload / "telemetry.csv")} if (workload / "telemetry.csv").exists() else {}
            write_rows(workload / "telemetry.csv", "interval,gen,mw", [[*key, mw] for key, mw in sorted(starts.items())])
        subprocess.run([run.tieline, "solve", workload, "--out", Path(folder, "calm")], check=True, capture_output=True)
        for before, d in zip([None] + dispatches, dispatches):
            # A unit that has had no set point yet has no ramp limit, and no telemetry can say that.
            if not d["absent"] and (all(part["covered"] for part in before["regions"]) if before else d["interval"] == 1):
                yield from same_figures(d, json.loads(Path(folder, "calm", "dispatches", f"{d['interval']}.json").read_text()))
