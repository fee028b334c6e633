"""The promises about how an interval is committed: the seal, the two rounds of votes, and the turns."""
from collections import Counter, defaultdict

import bls
from documents import TURNS_PER_KEYS, ballot, confirmation
from record import FOR_EVER, HEADER_CARRIERS, check, valid


def final_headers(run):
    return {f["header"]["digest"]: f["header"] for f in run.of(*HEADER_CARRIERS, "Lock") if f["header"]["final"]}


def confirmers(run):
    """For each final header, all who ever confirmed its outcome in its ballot, whether or not anyone heard them."""
    named = {confirmation(h["roster"], h, h["update"]): name for name, h in final_headers(run).items()}
    voters = defaultdict(set)
    for f in run.of("Confirmation"):
        voters[named[f["digest"]]].add(f["from"])
    for o in (f["outcome"] for f in run.of("Outcome", "Decision")):
        voters[named[confirmation(o["voters"], o["ballot"], o["digest"])]] |= {f"replica-{r['replica']}" for r in o["receipts"]}
    return voters


@check("ballots")
def no_second_outcome(run):
    """All the confirmations that were ever sent, with any that the dishonest parties could add, commit only the
    outcome that clients were given.
    """
    confirmed = confirmers(run)
    for name, h in final_headers(run).items():
        roster, n = run.pool.rosters[h["roster"]], h["interval"]
        voters = confirmed[name] | run.liars(n)
        replicas = len(voters & set(roster.replicas))
        enough = replicas >= roster.majority and len(voters) - replicas >= roster.quorum
        yield not enough or h["update"] == run.outcomes[n]["digest"], f"another outcome can be shown as committed in interval {n}, ballot {ballot(h)}"


@check("votes")
def locks_hold(run):
    """A voter confirms only a certified outcome. After that it signs for no other, unless that was certified in a
    later ballot. Restarts make no difference.
    """
    headers, signers = final_headers(run), defaultdict(set)
    locks = {f["header"]["digest"] for f in run.of("Lock")}
    for f in run.sent("Share", "Countersignature", *HEADER_CARRIERS):
        name = f.get("header", f)["digest"]
        if name in headers and (f["kind"] != "Share" or f.get("share")):
            signers[name].add(f"replica-{headers[name]['leader']}" if f["kind"] in HEADER_CARRIERS else f["from"])
    for name, voters in confirmers(run).items():
        h, n = headers[name], headers[name]["interval"]
        yield name in locks, f"{sorted(voters)[:3]} confirmed ballot {ballot(h)} of interval {n}, which has no lock"
        later = [g for g in headers.values() if g["interval"] == n and ballot(g) > ballot(h)]
        for g in later:
            free = g["update"] == h["update"] or any(e["digest"] in locks and e["update"] == g["update"] and ballot(e) < ballot(g) for e in later)
            for voter in voters & signers[g["digest"]]:
                yield free or run.forgot(voter, n), f"{voter} was locked in ballot {ballot(h)} of interval {n}, and signed against it in {ballot(g)}"


@check("seal shares")
def nonces_sign_once(run):
    """An agent offers no nonce twice, seals once with each, and gives no share of a seal after the deadline."""
    closes = {f["header"]["digest"]: f["closes"] for f in run.of("Final")}
    offered, shares = {}, {}
    for r in run.sent("Report"):
        if "nonce" in r:
            yield offered.setdefault(r["nonce"], r["answers"]) == r["answers"], f"{r['from']} offered a nonce twice in interval {r['interval']}"
    for s in run.sent("Share"):
        if "seal" in s:
            h = s["header"]
            yield shares.setdefault((s["from"], closes[h["digest"]]), s["seal"]) == s["seal"], f"{s['from']} used a nonce twice in interval {h['interval']}"
    for e in run.of("sealed"):
        late_us = e["time_us"] - run.opened[e["interval"]] - run.deadline_us
        yield late_us <= 0, f"{e['self']} sealed interval {e['interval']} {late_us / 1e6:.2f} s after the deadline"


@check("steps")
def saved_in_order(run):
    """A dispatch is sealed by each region that it covers, then certified, then confirmed by a quorum, and only then
    served. An agent puts an outcome in force only once it has been shown that it is committed.
    """
    def earliest(frames, key):
        return defaultdict(lambda: FOR_EVER, {key(f): f["start_us"] for f in sorted(frames, key=lambda f: -f["start_us"])})

    sealed = earliest([s for s in run.of("Share") if "seal" in s], lambda s: (s["from"], s["header"]["update"]))
    locked = earliest(run.of("Lock"), lambda f: f["header"]["update"])
    confirmed = earliest(run.of("Confirmation"), lambda f: (f["from"], f["digest"]))
    for d in run.dispatches:
        n, c = d["interval"], d["certificate"]
        read = min(t for t, seen in run.sightings if seen >= n)
        for region in set(run.start["regions"]) - set(d["absent"]):
            yield sealed[f"agent-{region}", d["digest"]] <= locked[d["digest"]], f"interval {n} was locked before agent-{region} sealed it"
        name = confirmation(c["voters"], c["ballot"], d["digest"])
        votes = sum(locked[d["digest"]] <= confirmed[f"agent-{region}", name] <= read for region in run.start["regions"])
        yield votes >= run.pool.founding.quorum, f"interval {n} was read when only {votes} agents had confirmed it"
    run.pool.claims.clear()
    notices = defaultdict(list)
    for f in run.received("Decision"):
        notices[f["to"], f["outcome"]["digest"]].append(f)
    for e in run.of("saved", "refused"):
        if e["self"].startswith("agent"):
            shown = (f["outcome"] for f in notices[e["self"], e["digest"]] if f["start_us"] <= e["time_us"])
            yield (any(valid(run.pool.committed, o, o["digest"])[0] for o in shown),
                   f"{e['self']} took interval {e['interval']} as committed without enough confirmations")
    yield bls.verify_all(run.pool.claims), "an agent took a false aggregate for a quorum's confirmation"


@check("headers")
def leads_in_turn(run):
    """An honest replica signs one header at most for a round, whatever became of its disk. It does so only in its
    own turn, once a majority are done with the last or the replicas' keys have changed, and
    numbers it above the round that it builds on.
    """
    headers = {f["header"]["digest"]: f for f in reversed(run.sent(*HEADER_CARRIERS))}
    rounds = {f["header"]["digest"]: f["header"]["round"] for f in run.of(*HEADER_CARRIERS)}
    done = defaultdict(Counter)  # the first header of a turn may leave before the Status that tells of it, so times are left out
    for f in run.of("ReplicaStatus", "NewView"):
        for replica, turn in f["done"].items():
            done[turn // TURNS_PER_KEYS] |= Counter({replica: turn + 1})
    slots, count = {}, len(run.pool.founding.replicas)
    for name, f in headers.items():
        h = f["header"]
        where = f"replica-{h['leader']}'s round {h['round']} of interval {h['interval']}"
        yield slots.setdefault(where, name) == name, f"{where} has two headers"
        first = run.pool.rosters[h["roster"]].first_turn
        begun = h["turn"] == first > 0 or sum(t >= h["turn"] for t in done[first // TURNS_PER_KEYS].values()) >= run.majority
        yield h["leader"] == (h["turn"] - 1) % count + 1 and begun, f"{where} is out of turn"
        yield rounds.get(h["parent"], 0) < h["round"], f"{where} builds on a later round"
