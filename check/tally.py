"""Runs the checks on a record, counts what they looked at, and makes a table of that."""
from collections import Counter

from record import CHECKS

FEATURES = "contingencies", "interfaces", "named_contingencies", "reserves", "loss_price_cap"
SLOW_S = 10  # pointed out, but no failure: the machine may be crowded


def examine(run):
    counts, complaints = Counter(), []
    for function, _, needs in CHECKS:
        if run.has(needs):
            try:
                verdicts = list(function(run))
            except Exception as e:  # a record that a check cannot read has not passed it
                verdicts = [(False, f"the check could not finish: {e!r}")]
            failures = list(dict.fromkeys(complaint for holds, complaint in verdicts if not holds))
            counts["looked", function.__name__], counts["broken", function.__name__] = len(verdicts), len(failures)
            complaints += [f"FAILED {function.__name__}: {complaint}" for complaint in failures[:4]]
    counts["replicas", len(run.pool.founding.replicas)] = 1
    settings = run.pool.founding.settings
    counts["method", settings.get("method") or "bids"] = 1
    counts.update(("with", k) for k in FEATURES if settings.get("market", {}).get(k))
    counts["with", "a wall clock"] = int(settings["period_ms"] > 0)
    for f in {f["started"]["number"]: f for f in run.faults}.values():
        counts["fault", f["kind"] + (f" with an {f['disk']} disk" if f.get("disk") in ("old", "empty") else "")] += 1
    if not run.report:
        counts.update(("outcome", "saved" if d["kind"] == "dispatch" else "refused") for d in run.history.values())
        return counts, complaints
    for entry in run.report["intervals"]:
        counts["outcome", entry["status"]] += 1
        if entry["status"] == "refused":
            counts["excuse", entry.get("excuse") or "no excuse"] += 1
        if entry["seconds"] > SLOW_S and entry.get("excuse") in (False, "infeasible"):
            counts["slow"] += 1
            complaints.append(f"slow: interval {entry['interval']} was {entry['status']} after {entry['seconds']:.1f} s {run.circumstances(entry['interval'])}")
    return counts, complaints


def group(counts, name):
    return {key[1]: n for key, n in sorted(counts.items(), key=str) if key[0] == name and n}


def broken(counts):
    return sum(group(counts, "broken").values())


def spelt(counts, name, form="{n:,} {key}"):
    return ", ".join(form.format(key=key, n=n) for key, n in group(counts, name).items()) or "none"


def summary(counts):
    return f"{spelt(counts, 'outcome')}, {sum(group(counts, 'fault').values())} faults: {'FAILED' if broken(counts) else 'ok'}"


def table(counts, title):
    intervals, faults = (sum(group(counts, name).values()) for name in ("outcome", "fault"))
    lines = [f"{title}: {spelt(counts, 'replicas', '{n:,} with {key} replicas')}; {spelt(counts, 'method', '{n:,} under {key}')}; "
             f"{spelt(counts, 'with', '{n:,} with {key}')}. **{intervals:,} intervals** ({spelt(counts, 'outcome')}) "
             f"and **{faults:,} faults** ({spelt(counts, 'fault')})."]
    if group(counts, "excuse"):
        lines.append(f"Refusals: {spelt(counts, 'excuse', '{key} {n:,}')}. Intervals that were saved or infeasible but took over {SLOW_S} s: {counts['slow']}.")
    lines += ["", "| promise | check | times tested (on what) | result |", "| --- | --- | --- | --- |"]
    for function, unit, _ in CHECKS:
        name = function.__name__
        promise = " ".join(function.__doc__.split())
        if counts["looked", name] or counts["broken", name]:
            result = f"**broken {counts['broken', name]} times**" if counts["broken", name] else "held"
            lines.append(f"| {promise} | `{name}` | {counts['looked', name]:,} ({unit}) | {result} |")
    return "\n".join(lines)
