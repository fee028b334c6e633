"""The promises that a client can check from its reads alone."""
import bisect
import json
import re
from hashlib import sha256
from itertools import accumulate

import bls
from documents import NONE
from record import FOR_EVER, Record, Verdicts, check, valid

RECOVERY_US = 12_000_000


@check("documents", needs="reads")
def genuine(run):
    """Every dispatch served is sealed by every region that it covers. Every outcome is confirmed, in one ballot, by a
    quorum of agents and a majority of replicas.
    """
    run.pool.claims.clear()
    for d in {json.dumps(d): d for d in run.dispatches + [d for _, d in run.served]}.values():
        yield valid(run.pool.outcome, d)
    yield bls.verify_all(run.pool.claims), "the agents' confirmation of some outcome is not genuine"


@check("regions and dispatches", needs="reads")
def figures_agree(run):
    """No published figure contradicts the others: generation meets load but for the listed shortages and surpluses, each
    region's revenue is its outputs at its prices, and an absent region's outputs, shortages and surpluses are those of
    the dispatch before.
    """
    outputs = {d["digest"]: {g["gen"]: g["mw"] for g in d["generators"]} for d in run.dispatches}
    unbalanced = {d["digest"]: [(v["region"], v["bus"], v.get("held"), v["mw"] if v["kind"] == "shortage" else -v["mw"])
                                for v in d["violations"] if v["kind"] in ("shortage", "surplus")] for d in run.dispatches}
    for d in run.dispatches:
        mw, lmp = outputs[d["digest"]], {b["bus"]: b["lmp"] for b in d["buses"]}
        own_lmp = {g["gen"]: g["lmp"] for g in d["generators"] if "lmp" in g}
        surplus = sum(mw.values()) + sum(short for *_, short in unbalanced[d["digest"]])
        surplus -= sum(r["load_mw"] + r.get("loss_mw", 0) for r in d["regions"])
        members = run.pool.rosters[d["certificate"]["roster"]].members
        for link in (link for link in d.get("links", []) if link["in_service"]):
            enrolled = next(k for k in members[f"agent-{link['from_region']}"]["territory"]["links"] if k["link"] == link["link"])
            share = enrolled.get("loss1", 0)
            surplus -= enrolled.get("loss0_mw", 0) + share * max(link["mw"], -link["mw"] / (1 - share))
        yield abs(surplus) <= 0.01, f"in interval {d['interval']}, generation exceeds load by {surplus} MW"
        for r in d["regions"]:
            land = run.pool.rosters[d["certificate"]["roster"]].members[f"agent-{r['region']}"]["territory"]
            gens, where = land.get("generators", []), f"region {r['region']} in interval {d['interval']}"
            if r["covered"]:
                revenue = sum(mw[gen] * own_lmp.get(gen, lmp[bus]) for gen, bus in zip(gens, land.get("generator_buses", [])))
                yield abs(revenue - r["generator_revenue"]) <= 0.01 + 1e-12 * abs(revenue), f"{where} earns {revenue}, but publishes {r['generator_revenue']}"
            if r["covered"] == 0:
                held = any(gen in outputs.get(d["previous"], {}) for gen in gens)
                yield not held and not any(gen in mw for gen in gens), f"{where} is undispatched, but has outputs or had some to be held at"
            elif r["region"] in d["absent"] and d["previous"] in outputs:
                yield all(mw[gen] == outputs[d["previous"]][gen] for gen in gens), f"{where} is absent, but its outputs have moved"
                now, before = ([v for v in unbalanced[digest] if v[0] == r["region"] and not v[2]] for digest in (d["digest"], d["previous"]))
                yield now == before, f"{where} is absent, but its shortages or surpluses have moved"


def claims(run):
    """(who, interval, saved, digest) for all that anyone said of an interval."""
    for r, d in run.served:
        for n in range(d.get("first_interval", d["interval"]), d["interval"] + 1):
            yield r["party"], n, d["kind"] == "dispatch", d["digest"]
    for d in run.dispatches:
        yield "a file", d["interval"], True, d["digest"]
    for o in run.of("outcome") + [c["latest"] for c in run.of("client") if c.get("latest") and not c["latest"].get("pending")]:
        yield "a client", o["last"], o["saved"], o["digest"]
    for e in run.of("saved", "refused"):
        yield e["self"], e["interval"], e["event"] == "saved", e["digest"]
    for r in agent_answers(run):
        if (latest := r["body"].get("latest")) and not latest.get("pending"):
            yield r["party"], latest["interval"], latest["status"] == "saved", latest["digest"]
        if in_force := r["body"].get("in_force"):
            yield r["party"], in_force["interval"], True, in_force["digest"]


def agent_answers(run):
    return [r for r in run.of("read") if r["party"].startswith("agent") and r.get("status") == 200]


@check("claims", needs="reads")
def one_outcome(run):
    """An interval has one outcome for ever, at every replica, agent and client. A saved dispatch never changes."""
    first, lists = {}, {}
    for who, n, *outcome in claims(run):
        yield first.setdefault(n, outcome) == outcome, f"interval {n} is {outcome} to {who}, but was {first[n]}"
    for r, d in run.served:
        content = {k: v for k, v in d.items() if k != "certificate"}
        yield lists.setdefault(d["digest"], content) == content, f"{r['party']} served other content for interval {d['interval']}"
    for path in run.folder.glob("dispatches/*.json"):  # a read has only the hashes of these lists, which `genuine` has verified
        text = path.read_text()
        content = lists.get(json.loads(text)["digest"], {})
        for name in (key.removesuffix("_sha256") for key in content if key.endswith("_sha256")):
            listed = re.search(rf'"{name}":\s*(\[.*?\])', text, re.S)[1]
            yield sha256(listed.encode()).hexdigest() == content[f"{name}_sha256"], f"the {name} that were served are not those of {path.name}"


def last_saved(run):
    """For each interval, the interval and digest of the dispatch in force after it."""
    in_force = {0: (0, NONE)}
    known = {n: (True, d["digest"]) if d["kind"] == "dispatch" else (False, None) for n, d in run.history.items()}
    known |= {n: (o["saved"], o["digest"]) for n, o in run.outcomes.items()}
    while (n := len(in_force)) in known:
        in_force[n] = (n, known[n][1]) if known[n][0] else in_force[n - 1]
    return in_force


@check("answers", needs="reads")
def in_force(run):
    """Each outcome follows the last saved dispatch. After a refusal that dispatch stays in force, and replicas and
    agents say so.
    """
    after = last_saved(run)
    yield len(after) > max(run.history, default=0), f"nobody served interval {len(after)}"
    for n, d in run.history.items():
        yield after.get(n - 1) == (d.get("in_force", after.get(n - 1, [0])[0]), d["previous"]), f"interval {n} does not follow the last saved"
    for n, o in run.outcomes.items():
        yield (o["in_force"], o["previous"]) == (after[n][0], after[n - 1][1]), f"the client's interval {n} does not follow the last saved"
    stale = {d["digest"] for d in run.dispatches if any(part["inputs"] < d["interval"] for part in d["regions"])}
    for r in run.answers:
        b = r["body"]
        if r["path"] == "/v1/dispatch":
            d = b.get("dispatch", {"interval": 0, "digest": NONE})
            own = "stale" if d["digest"] in stale else "fresh"
            state = "none" if not d["interval"] else "carried_over" if d["interval"] < b["latest"] or "notice" in b else "partial" if d["absent"] else own
            yield (after.get(b["latest"]) == (d["interval"], d["digest"]) and (b["in_force"], b["state"]) == (d["interval"], state),
                   f"{r['party']} has {b['in_force']} in force ({b['state']}) after interval {b['latest']}")
        elif "kind" in b:
            yield (b.get("first_interval", b["interval"]) <= int(r["path"].split("/")[-1]) <= b["interval"],
                   f"{r['party']} answered {r['path']} with interval {b['interval']}")
    for r in agent_answers(run):
        latest, held = ((r["body"].get(k) or {}).get("interval", 0) for k in ("latest", "in_force"))
        if r["body"]["caught_up"]:
            yield after.get(latest, [None])[0] == held, f"{r['party']} has {held} in force after interval {latest}, at {r['time_us']}"


@check("notices", needs="reads")
def notices_are_true(run: Record) -> Verdicts:
    """A notice is signed by every replica, names the dispatch in force, and covers only intervals that have opened and
    that no dispatch is ever saved for.
    """
    after, settings = last_saved(run), run.pool.founding.settings
    for d in {json.dumps(d): d for _, d in run.notices}.values():
        first, last = d["first_interval"], d["interval"]
        yield valid(run.pool.notice, d)
        yield after.get(first - 1) == (d["in_force"], d["previous"]), f"the notice of interval {last} does not follow the last saved"
        yield not any(first <= saved <= last for saved, _ in after.values()), f"a dispatch was saved despite the notice of interval {last}"
    noticed = {r["body"]["latest"]["interval"] for r in agent_answers(run) if (r["body"].get("latest") or {}).get("pending")}
    for n in noticed:
        yield after.get(n, [0])[0] != n, f"an agent showed interval {n} as refused, and it was saved"
    for time_us, d in run.notices:
        n = d["interval"]
        opened_us = (settings["start_ms"] + (n - 1) * settings["period_ms"]) * 1000 if settings["period_ms"] else run.opened.get(n, FOR_EVER)
        yield time_us > opened_us, f"interval {n} had a notice before it opened"


def newest_before(sightings):
    """Returns a function from a time to the newest interval that had been seen by then."""
    times, newest = [t for t, _ in sightings], [0, *accumulate((n for _, n in sightings), max)]
    return lambda time_us: newest[bisect.bisect_left(times, time_us)]


@check("reads", needs="reads")
def linearizable(run):
    """Reads are linearizable: once any client has seen an interval committed, no later read, at any replica, shows an
    older one as the newest or calls it unknown.
    """
    # The history only grows, and one_outcome fixes its content. So it is a counter, and this is all that there is to check.
    seen = newest_before(run.sightings)
    for r in run.answers:
        if r["path"] == "/v1/dispatch" or r["status"] == 404:
            shows = r["body"]["latest"] if r["status"] == 200 else int(r["path"].split("/")[-1]) - 1
            yield shows >= seen(r["start_us"]), f"{r['party']} {r['path']} at {r['start_us']} shows {shows} after {seen(r['start_us'])} was read"
    for c in run.of("client"):
        if "error" not in c:
            shows = (c.get("latest") or {}).get("last", 0)
            yield shows >= seen(c["start_us"]), f"the client at {c['start_us']} shows {shows} after {seen(c['start_us'])} was read"


@check("reads", needs="reads")
def agents_never_go_back(run):
    """An agent that says it has caught up never shows an older outcome than it has shown before, whatever became of
    its disk.
    """
    shown = {}
    for r in agent_answers(run):
        n, (most, when) = (r["body"].get("latest") or {}).get("interval", 0), shown.get(r["party"], (0, 0))
        if r["body"]["caught_up"]:
            yield n >= most or r["start_us"] < when, f"{r['party']} went back from interval {most} to {n} at {r['time_us']}"
        if n > most and not r["body"]["latest"].get("pending"):  # a notice is on no disk
            shown[r["party"]] = n, r["time_us"]


@check("ledger entries", needs="watch")
def nothing_lost(run):
    """After power loss, old disks and machines replaced by empty ones, every replica serves every outcome that was
    ever read.
    """
    swept = {(r["party"], r["path"]) for r in run.answers if r.get("sweep") and r["status"] == 200}
    for n in range(1, max(d["interval"] for r, d in run.served if not r.get("sweep")) + 1):
        for replica in run.pool.founding.replicas:
            yield (replica, f"/v1/intervals/{n}") in swept, f"at the end, {replica} does not serve interval {n}"


@check("intervals", needs="watch")
def recovers(run):
    """On separate machines, once no fault has been active for 12 s, every interval is saved with no region absent."""
    settings = run.pool.founding.settings
    calm_from = run.start["time_us"] + RECOVERY_US
    for n, d in run.history.items():
        opened = (settings["start_ms"] + (n - 1) * settings["period_ms"]) * 1000
        due = opened + settings["deadline_ms"] * 1000
        if opened > calm_from and not any(f["from_us"] <= due and opened < f["to_us"] + RECOVERY_US for f in run.faults):
            yield d["kind"] == "dispatch" and not d["absent"], f"calm interval {n}: {d.get('reason') or d['absent']}"
