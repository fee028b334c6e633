"""Works out from a record where the design's assumptions held, and so where progress was due."""
import re

from record import FOR_EVER
from workloads import AGENT_LIES, LEADER_LIES, OUTAGES

BRIEF_S = 2  # an agent that is gone for no longer is not absent


def too_few_replicas(run, n):
    """Whether over a minority of the replicas were faulty in interval n, and not all of them just for a while."""
    faults = [f for f in run.during(n) if f["kind"] != "slow" and (f["kind"] in LEADER_LIES + ("censor",) or "replica" in f)]
    faulty = {party for f in faults for party in f["targets"]}
    for replica in run.pool.founding.replicas:  # one that has yet to catch up is still down
        started = max(t for t in run.process_times(replica, "started") if t <= run.opened[n])
        if not any(e["self"] == replica and started < e["time_us"] < run.opened[n] for e in run.of("rejoined")):
            faulty.add(replica)
    return len(faulty) >= run.majority and any(f.get("for_s", FOR_EVER) > run.start["scenario"]["deadline_s"] for f in faults)


def may_be_absent(run, n):
    """The regions that lied, or that a fault kept away for more than a moment."""
    faults = [f for f in run.during(n) if f["kind"] in AGENT_LIES or f["kind"] in OUTAGES and f.get("for_s", FOR_EVER) > BRIEF_S]
    return {int(party[6:]) for f in faults for party in f["hit"]}


def too_few_agents(run, n):
    roster = run.pool.founding
    return len(may_be_absent(run, n)) > len(roster.regions) - roster.quorum


def lie_arrived(run, n, senders):
    """Whether any of them got a forgery through before interval n was settled. If not, there is nothing to prove."""
    kinds = "Update", "Final", "Round", "Report"
    true = {f.get("header", f)["digest"] for f in run.sent(*kinds)}
    return any(f["from"] in senders and said["digest"] not in true and said["interval"] == n and f["time_us"] < run.outcomes[n]["time_us"]
               for f in run.delivered(*kinds) for said in [f.get("header", f)])


def out_of_action(run, n):
    """The agents that may have had no chance to tell the lie that the workload gave them."""
    barred = {p["party"] for p in run.of("proof") if p["interval"] == n}
    return barred | {party for f in run.during(n) if f["kind"] in OUTAGES for party in f["hit"]}


def failed_while_sealing(run, n):
    """Whether an agent approved the dispatch, and then stayed away."""
    lasting = {p for f in run.during(n) if f["kind"] in OUTAGES and "for_s" not in f for p in f["hit"]}
    return any(s["approved"] and s["from"] in lasting and s["header"]["interval"] == n for s in run.delivered("Share"))


def infeasible(run, n, reason):
    """By the judge, with the regions held that the reason names. With no judge, the reason is believed."""
    if not run.judge:
        return " MW" in reason
    held = re.search(r"regions \[([\d ]+)\] held", reason)
    held = set(map(int, held[1].split())) if held else set()
    w, before = run.judge.Workload(run.workload), [d for d in run.dispatches if d["interval"] < n]
    last = max(before, key=lambda d: d["interval"], default={"regions": [], "generators": []})
    grid = run.judge.Grid(w, n, {r["region"]: r["covered"] for r in last["regions"] if r["region"] in held})
    for g in last["generators"]:
        if g["region"] in held:
            grid.pmin[g["gen"] - 1] = grid.pmax[g["gen"] - 1] = g["mw"]
    grid.rate = grid.rate + 1e-4  # held outputs may pin a line at its limit
    return (held <= may_be_absent(run, n) or too_few_replicas(run, n)) and run.judge.solve(grid) is None


def excuse(run, entry):
    """Why the documents allow this refusal, or None."""
    n = entry["interval"]
    excuses = {"infeasible": lambda: infeasible(run, n, entry["reason"]),
               "too many replicas faulty": lambda: too_few_replicas(run, n),
               "a third of the agents faulty": lambda: too_few_agents(run, n),
               "no earlier dispatch to hold": lambda: may_be_absent(run, n) and not entry["in_force"],
               "an agent failed while sealing": lambda: failed_while_sealing(run, n)}
    return next((name for name, holds in excuses.items() if holds()), None)
