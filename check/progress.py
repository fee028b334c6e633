"""The promises that the pool keeps going, that its answers are right, and that the drill plays what it is told."""
import importlib.machinery
import importlib.util
import re
import subprocess
from types import SimpleNamespace

from record import FOR_EVER, check
from workloads import AGENT_LIES, LEADER_LIES, OUTAGES

BRIEF_S = 2  # an agent that is gone for no longer is not absent


def load_judge(path):
    spec = importlib.util.spec_from_loader("judge", importlib.machinery.SourceFileLoader("judge", str(path)))
    judge = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(judge)
    return judge


def too_few_replicas(run, n):
    """Whether over a minority of the replicas were faulty in interval n, and not all of them just for a while."""
    faults = [f for f in run.during(n) if f["kind"] != "slow" and (f["kind"] in LEADER_LIES + ("censor",) or "replica" in f)]
    faulty = {party for f in faults for party in f["targets"]}
    for replica in run.pool.founding.replicas:  # one that has yet to catch up is still down
        started = max(t for t in run.process_times(replica, "started") if t <= run.opened[n])
        if not any(e["self"] == replica and started < e["time_us"] < run.opened[n] for e in run.of("rejoined")):
            faulty.add(replica)
    return len(faulty) >= run.majority and any("for_s" not in f for f in faults)


def may_be_absent(run, n):
    """The regions that lied, or that a fault kept away for more than a moment."""
    faults = [f for f in run.during(n) if f["kind"] in AGENT_LIES or f["kind"] in OUTAGES and f.get("for_s", FOR_EVER) > BRIEF_S]
    return {int(party[6:]) for f in faults for party in f["hit"]}


def failed_while_sealing(run, n):
    """Whether an agent approved the dispatch, and then stayed away or gave a bad share of the seal."""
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
    n, roster = entry["interval"], run.pool.founding
    away = may_be_absent(run, n)
    excuses = {"infeasible": lambda: infeasible(run, n, entry["reason"]),
               "too many replicas faulty": lambda: too_few_replicas(run, n),
               "a third of the agents faulty": lambda: len(away) > len(roster.regions) - roster.quorum,
               "no earlier dispatch to hold": lambda: away and not entry["in_force"],
               "an agent failed while sealing": lambda: failed_while_sealing(run, n)}
    return next((name for name, holds in excuses.items() if holds()), None)


@check("intervals")
def keeps_going(run):
    """A feasible interval is saved by its deadline while a minority of replicas and under a third of the agents are faulty. A refusal can be read by the deadline."""
    for entry in run.report["intervals"]:
        n = entry["interval"]
        entry["excuse"] = entry["status"] == "refused" and excuse(run, entry)
        yield entry["excuse"] is not None, f"interval {n} is feasible and within the assumptions, but was refused: {entry.get('reason')}"
        if "settled_seconds" in entry and not too_few_replicas(run, n) and not (failed_while_sealing(run, n) or entry["excuse"] == "a third of the agents faulty"):
            yield False, f"interval {n} was unknown until {entry['settled_seconds']} s"


@check("dispatches")
def absent_only_if_away(run):
    """A region is absent only if it lied or was away. A slow one, one gone for a second or two, and a leader's victim are not."""
    for d in run.dispatches:
        wronged = set(d["absent"]) - may_be_absent(run, d["interval"])
        yield not wronged or too_few_replicas(run, d["interval"]), f"regions {sorted(wronged)} are absent from interval {d['interval']} for no fault"


@check("intervals")
def right_answer(run):
    """A saved dispatch is feasible and least-cost with the right prices, and holds absent regions at their last outputs: the outside judge passes the result."""
    if not run.judge:
        return
    verdict = run.judge.judge(run.judge.Workload(run.workload), run.folder)
    yield not verdict["failures"], str(verdict["failures"])
    for row in verdict["intervals"]:
        failures = row["failures"]
        if too_few_replicas(run, row["interval"]):  # then only safety is due
            failures = [f for f in failures if not re.search("no replica is accused|is not accused|not detected|no fault kept them", f)]
        yield not failures, f"the judge fails interval {row['interval']}: {'; '.join(failures)}"


@check("dispatches", needs="watch")
def right_answer_on_the_clock(run):
    """The same holds for a pool that runs by the clock on separate machines."""
    if not run.judge or not run.workload:
        return
    w, past = run.judge.Workload(run.workload), SimpleNamespace(digests=[], p=None, covered={})
    for d in sorted(run.dispatches, key=lambda d: d["interval"]):
        row = {"failures": []}
        run.judge.check_dispatch(w, d["interval"], d, set(d["absent"]), past, row)
        yield not row["failures"], f"the judge fails interval {d['interval']}: {row['failures']}"


@check("files and ledgers")
def own_tools_agree(run):
    """`tieline verify` accepts every dispatch and proof, `tieline audit` every replica's ledger, and no process crashes."""
    def tool(verb, *paths):
        done = subprocess.run([run.tieline, verb, "--pool", run.folder / "pool.json", *paths], capture_output=True, text=True)
        return done.returncode == 0, f"tieline {verb} {paths[0]}: {(done.stdout + done.stderr)[-300:]}"

    for path in [*run.folder.glob("dispatches/*.json"), *run.folder.glob("proofs/*.json")]:
        yield tool("verify", path)
    for path in run.folder.glob("*/replica-*/data"):
        yield tool("audit", path.parent)
    yield not run.report.get("crashes"), f"processes crashed: {run.report.get('crashes')}"


@check("faults and intervals")
def drill_is_faithful(run):
    """The drill plays every fault, in its interval and round and for its time, and reports what its record shows."""
    yield bool(run.of("end")), "the record was cut short"
    started, headers = {f["started"]["number"]: f for f in run.faults}, run.of("Update", "Final", "Round")
    for i, fault in enumerate(run.start["scenario"].get("faults") or [], 1):
        f, n = started.get(i), fault["interval"]
        if not f:
            yield fault["kind"] not in OUTAGES + ("slow",) and not run.outcomes[n]["saved"], f"fault {i} was skipped"
            continue
        finals = [h["header"]["round"] for h in headers if h["header"]["interval"] == n and h["header"]["final"]]
        due = min(finals + [r for r in [fault.get("round", 1)] if r != "final"], default=FOR_EVER)
        at = max(1, f["started"].get("round", 0))
        on_time = at == due or not run.outcomes[n]["saved"] or fault["kind"] == "replay" and (n, due) == (1, 1)
        yield f["started"]["interval"] == n and on_time, f"fault {i} began in round {at} of interval {f['started']['interval']}, not {due} of {n}"
        if "for_s" in f and f["to_us"] < run.outcomes[max(run.outcomes)]["time_us"]:
            yield (f["to_us"] - f["from_us"]) / 1e6 >= f["for_s"] - 0.05, f"fault {i} was cut short"
    for entry in run.report["intervals"]:
        n, o = entry["interval"], run.outcomes[entry["interval"]]
        seconds = entry.get("settled_seconds", entry["seconds"])
        yield (abs(seconds - (o["time_us"] - o["start_us"]) / 1e6) < 0.01 and (entry["status"] == "saved") == o["saved"]
               and all(i["start_us"] >= o["start_us"] for i in run.of("inputs") if i["interval"] == n)), f"the report misstates interval {n}"
        sent = {slot for h in headers if h["header"]["interval"] == n and h["kind"] != "Round" and h["fate"] == "delivered"
                for slot in [(h["header"]["term"], h["header"]["round"])]}
        yield entry["rounds"] >= len(sent), f"interval {n} had {len(sent)} rounds, but {entry['rounds']} are reported"
