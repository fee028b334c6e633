"""Works out from a record where the design's assumptions failed. Everywhere else, progress is due.

Faults count only while they are in force together. A node that has been restarted counts as sound at once, since
catching up is the pool's own job. Nothing here excuses a wrong answer or a wrong accusation.
"""
import re

from workloads import AGENT_LIES, OUTAGES, REPLICA_LIES, overloaded

BRIEF_S = 2  # an agent that is gone for no longer is not absent
DISABLING = OUTAGES + ("disk_full",)


def time_lost(run, n, role, tolerated, share=1):
    """For how long more than `tolerated` parties of a role were faulty at once, in this last share of interval n's
    deadline. A liar stays faulty until the interval ends.
    """
    end = run.opened[n] + run.deadline_us
    start = end - share * run.deadline_us
    spans = [(party, max(start, f["from_us"]), end if f["kind"] not in DISABLING else min(end, f["to_us"]))
             for f in run.during(n) for party in f["faulty"] if party.startswith(role)]
    times = sorted({t for _, *span in spans for t in span if t <= end})
    return sum(b - a for a, b in zip(times, times[1:]) if len({party for party, since, until in spans if since <= a and b <= until}) > tolerated)


def spare(run, role):
    roster = run.pool.founding
    return len(roster.replicas) - roster.majority if role == "replica" else len(roster.regions) - roster.quorum


def too_few_replicas(run, n):
    return time_lost(run, n, "replica", spare(run, "replica")) > run.deadline_us / 2


def too_few_agents(run, n):
    return time_lost(run, n, "agent", spare(run, "agent")) > run.deadline_us / 2


def too_few_to_refuse(run, n):
    """A refusal falls due in the last fifth of the deadline. It needs a majority of replicas and a quorum of agents,
    or else every replica.
    """
    def lacks(role, tolerated):
        return time_lost(run, n, role, tolerated, share=1 / 5) > 0

    return lacks("replica", spare(run, "replica")) or lacks("agent", spare(run, "agent")) and lacks("replica", 0)


def may_be_absent(run, n):
    """The regions that lied, or that a fault kept away for more than a moment."""
    faults = [f for f in run.during(n) if f["kind"] in AGENT_LIES or f["kind"] in DISABLING and f.get("for_s", BRIEF_S + 1) > BRIEF_S]
    return {int(party[6:]) for f in faults for party in f["hit"]}


def gone_before_the_opening(run, n):
    """The design does not wait for a region that was gone before the opening. One that came back only as the last
    interval ended, and over a link that is half a second late or more, still looks so to every replica.
    """
    late = {int(party[6:]) for f in run.during(n) if f["kind"] == "slow" and f["delay_ms"] >= 500 and f["from_us"] <= run.opened[n] + 10_000
            for party in f["hit"]}
    return late & may_be_absent(run, n - 1) & set(run.outcomes[n - 1]["absent"]) if n > 1 else set()


def lie_arrived(run, n, senders):
    """Whether any of them got a forgery through before interval n was settled. If not, there is nothing to prove."""
    kinds = "Update", "Final", "Round", "Report"
    true = {f.get("header", f)["digest"] for f in run.sent(*kinds)}
    return any(f["from"] in senders and said["digest"] not in true and said["interval"] == n and f["time_us"] < run.outcomes[n]["time_us"]
               for f in run.delivered(*kinds) for said in [f.get("header", f)])


def lie_overtaken(run, n):
    """Whether interval n's lying leader had been replaced before any of its lie reached anyone, as when it is cut off
    in the act. The lie must still be proven, but its round is then over.
    """
    true = {f["header"]["digest"] for f in run.sent("Update", "Final", "Round")}
    frames = [f for f in run.delivered("Update", "Final", "Round") if f["header"]["interval"] == n]
    first = next((f for f in frames if f["header"]["digest"] not in true), None)
    return first and any(f["time_us"] < first["time_us"] and f["header"]["turn"] > first["header"]["turn"] for f in frames)


def out_of_action(run, n):
    """The parties that another fault may have kept from telling the lie that the workload gave them."""
    barred = {p["party"] for p in run.of("proof") if p["interval"] == n}
    return barred | {party for f in run.during(n) if f["kind"] in DISABLING + REPLICA_LIES + ("spoil", "churn", "inflate") for party in f["faulty"]}


def infeasible(run, n, reason):
    """The reason is believed in nothing. It only says which regions to hold, and those must really have been away.
    With no judge, only a load that the workload made impossible counts.
    """
    if not run.judge:
        return overloaded(run.workload, n)
    held = re.search(r"regions \[([\d ]+)\] held", reason)
    held = set(map(int, held[1].split())) if held else set()
    w, before = run.judge.Workload(run.workload), [d for d in run.dispatches if d["interval"] < n]
    last = max(before, key=lambda d: d["interval"], default={"regions": [], "generators": []})
    grid = run.judge.Grid(w, n, {r["region"]: r["covered"] for r in last["regions"] if r["region"] in held})
    for g in last["generators"]:
        if g["region"] in held:
            grid.pmin[g["gen"] - 1] = grid.pmax[g["gen"] - 1] = g["mw"]
    grid.rate = grid.rate + 1e-4  # held outputs may pin a line at its limit
    return held <= may_be_absent(run, n) and run.judge.solve(grid) is None


def silent_founder(run, n):
    away = any(f["kind"] in DISABLING and f["hit"] for f in run.during(n))
    return away and time_lost(run, n, "agent", 0) > run.deadline_us / 2


def excuse(run, entry):
    """Why the design allows this refusal, or None."""
    n = entry["interval"]
    excuses = {"infeasible": lambda: infeasible(run, n, entry["reason"]),
               "no majority of replicas": lambda: too_few_replicas(run, n),
               "no quorum of agents": lambda: too_few_agents(run, n),
               "the first dispatch waits for a silent founder": lambda: not entry["in_force"] and silent_founder(run, n)}
    return next((name for name, holds in excuses.items() if holds()), None)
