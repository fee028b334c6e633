"""The promises that tie a dispatch to what the operators put in, whatever the faults and the liars did."""
import copy
import json
import subprocess
import tempfile
from pathlib import Path

from record import Record, Verdicts, check
from workloads import IMPOSTURES

SAME_MW = 0.01
SAME_PRICE = 0.001  # in $/MWh
SPARSE_FIGURES = (("reserves", ("gen", "product"), "mw", SAME_MW), ("requirements", ("zone", "product"), "shadow_price", SAME_PRICE),
                  ("links", ("link",), "mw", SAME_MW), ("losses", ("bus",), "mw", SAME_MW))  # what is not listed is 0


@check("regions and dispatches", needs="report")
def inputs_are_used(run):
    """A region that takes part bids the inputs that its agent accepted in time, and never older ones, whatever became
    of its disk. An absent region keeps the date, the commitment and the headroom that it last signed.
    """
    on_demand, parts = not run.pool.founding.settings["period_ms"], {d["digest"]: {r["region"]: r for r in d["regions"]} for d in run.dispatches}
    in_time = {(i["party"], i["interval"]) for i in run.of("inputs") if not on_demand and i["time_us"] < run.opened[i["interval"]]}
    for d in run.dispatches:
        n = d["interval"]
        for r in d["regions"]:
            where = f"region {r['region']} in interval {n}"
            if r["region"] not in d["absent"] and (on_demand or (f"agent-{r['region']}", n) in in_time):
                yield r["inputs"] == n, f"{where} bids the inputs of interval {r['inputs']}"
            elif r["region"] in d["absent"] and r["covered"]:
                before = parts[d["previous"]][r["region"]]
                yield all(r.get(k) == before.get(k) for k in ("inputs", "inputs_commitment", "headroom_mw")), f"{where} is absent, but what it said has changed"


@check("regions and dispatches", needs="reads")
def inputs_are_committed(run: Record) -> Verdicts:
    """An honest region that takes part commits to its inputs. No two commitments are alike, so they do not show that inputs are."""
    seen = {None}
    for d in {d["digest"]: d for d in run.dispatches}.values():
        # Impostors sign results of their own making. Only a drill has any.
        impostors = run.liars(d["interval"], IMPOSTURES) if run.report else set()
        for r in d["regions"]:
            if r["region"] not in d["absent"] and f"agent-{r['region']}" not in impostors:
                yield r.get("inputs_commitment") not in seen, f"region {r['region']} has no new commitment in interval {d['interval']}"
                seen.add(r.get("inputs_commitment"))


@check("regions and dispatches", needs="report")
def headroom_is_true(run):
    """An honest region's headroom is what its generators offered beyond their outputs, to the MW."""
    if not run.judge:
        return
    w = copy.copy(run.judge.Workload(run.workload))
    w.market = {key: value for key, value in w.market.items() if key != "ramp_minutes"}  # headroom takes no account of ramps
    for d in run.dispatches:
        spare = (run.judge.Grid(w, d["interval"]).pmax - run.judge.vector(d["generators"], "gen", "mw", len(w.gen))).clip(0)
        liars = run.liars(d["interval"])
        for r in d["regions"]:
            if r["region"] not in d["absent"] and f"agent-{r['region']}" not in liars:
                offered = min(1e6, spare[w.region[w.at] == r["region"]].sum())
                yield abs(r["headroom_mw"] - offered) <= 1, f"region {r['region']} has {offered:.1f} MW to spare in interval {d['interval']}, and not {r['headroom_mw']}"


@check("outputs and prices", needs="report")
def faults_move_no_money(run):
    """In a pool that bids, outputs and prices follow from the inputs alone. With no region absent they are those of
    `tieline solve`, which has no leader, no network and no faults: to 0.01 MW, and a tenth of a cent. Where units ramp,
    that holds until the first absence or refusal, since the two then ramp from different outputs.
    """
    if run.pool.founding.settings.get("method") == "admm":
        return
    with tempfile.TemporaryDirectory() as out:
        subprocess.run([run.tieline, "solve", run.workload, "--out", out], check=True, capture_output=True)
        for place, d in enumerate(sorted(run.dispatches, key=lambda d: d["interval"]), 1):
            if (d["interval"] != place or d["absent"]) and run.pool.founding.settings.get("market", {}).get("ramp_minutes"):
                return
            if d["absent"]:
                continue
            yield from same_figures(d, json.loads(Path(out, "dispatches", f"{d['interval']}.json").read_text()))


def same_figures(d, calm):
    for name, key, field, tolerance in (("generators", "gen", "mw", SAME_MW), ("buses", "bus", "lmp", SAME_PRICE)):
        due = {entry[key]: entry[field] for entry in calm[name]}
        for entry in d[name]:
            yield abs(entry[field] - due[entry[key]]) <= tolerance, f"in interval {d['interval']}, {key} {entry[key]} has {field} {entry[field]}, but {due[entry[key]]} with no faults"
    for name, keys, field, tolerance in SPARSE_FIGURES:
        got, due = ({tuple(e[k] for k in keys): e.get(field, 0) for e in x.get(name, [])} for x in (d, calm))
        for key in got.keys() | due.keys():
            a, b = got.get(key, 0), due.get(key, 0)
            yield abs(a - b) <= tolerance, f"in interval {d['interval']}, {key} of the {name} has {field} {a}, but {b} with no faults"
