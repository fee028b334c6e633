#!/usr/bin/env python3
"""Check the revision of a Tieline dispatch, following docs/formats.md. It needs verify.py beside it.

usage: verify_revision.py POOL.json FINGERPRINT DISPATCH.json|URL REVISION.json|URL

It checks both documents, the operators' leaves and consents, and that each region but the
proposer's signed for the inputs that it had committed to at first. It cannot tell whether a
later revision has replaced this one.
"""
import sys

from verify import (
    DISPATCH,
    Json,
    check_content,
    check_form,
    check_order,
    digest,
    each,
    fields,
    hashed,
    load,
    need,
    quorum,
    raw,
    role,
    rosters,
    signed,
    text,
    two_thirds,
    uint,
    verify,
)

BASE = fields(whole="interval", hex="roster dispatch")
SIGNATURES = [fields(whole="region", hex="signature")]
CORRECTION = {**fields(whole="region proposed_ms", hex="roster inputs_commitment", text="reason"),
              "first": BASE, "without?": ["whole"], "leaves": SIGNATURES}
REVISION = {**fields(text="kind", hex="digest"),
            "correction": CORRECTION, "after": BASE, "consents": SIGNATURES, "figures": DISPATCH}


def base(b: Json) -> bytes:
    return b"".join((hashed(b["roster"]), uint(b["interval"]), hashed(b["dispatch"])))


def signers(roster: Json, message: bytes, signatures: list[Json]) -> set[int]:
    agents, regions = role(roster, "agent"), [s["region"] for s in signatures]
    need(regions == sorted(set(regions)), "a signature is repeated, or out of order")
    for s in signatures:
        key = raw(agents[s["region"]]["keys"]["message"])
        need(signed(key, message, hashed(s["signature"], 64)),
             f"the signature of region {s['region']} is not genuine")
    return set(regions)


def check_correction(now: Json, c: Json) -> bytes:
    """Returns its digest."""
    name: bytes = digest("correction", hashed(c["roster"]) + base(c["first"]) + uint(c["region"])
                         + hashed(c["inputs_commitment"]) + text(c["reason"]) + uint(c["proposed_ms"])
                         + each(uint, c.get("without")))
    need(0 < len(c["reason"].encode()) <= 1024 and c["proposed_ms"] and any(raw(c["inputs_commitment"])),
         "the correction is incomplete")
    leaves = signers(now, name, c["leaves"])
    need(c["region"] in leaves, "the correction is not signed by its region")
    need(len(leaves) >= quorum(now), "the correction lacks a quorum's leave")
    return name


def rerun_roster(then: Json, now: Json, absent: list[int]) -> Json:
    """It has the first dispatch's equipment and settings, and today's keys."""
    need(5 <= then["format"] and then["version"] <= now["version"] and now["settings"].get("period_ms"),
         "that interval cannot be corrected")
    need(set(role(then, "agent")) <= {*role(now, "agent"), *absent}, "a region that bid has left the pool")
    members = {}
    for party, m in then["members"].items():
        members[party] = {**m, "keys": now["members"].get(party, m)["keys"]}
        members[party].pop("standby", None)
    return {**then, "version": then["version"] + 1, "amendment": {}, "members": members,
            "settings": {**then["settings"], "max_absent": len(absent)}}


def check_bound(first: Json, c: Json, d: Json) -> None:
    named = {"roster": first["certificate"]["roster"], "interval": first["interval"], "dispatch": first["digest"]}
    need(c["first"] == named, "it is the revision of another dispatch")
    held, covered = c.get("without", []), {r["region"] for r in first["regions"]} - set(first["absent"])
    need(c["region"] in covered, "the proposer took no part in that interval")
    need(held == sorted(set(held) & covered - {c["region"]}), "it cannot go without those regions")
    need(all(d[k] == first[k] for k in ("interval", "previous")) and d["absent"] == sorted(first["absent"] + held),
         "the rerun is not of that dispatch's interval, starts and regions")
    committed = {r["region"]: r.get("inputs_commitment") for r in first["regions"] if r["region"] not in held}
    committed[c["region"]] = c["inputs_commitment"]
    need(committed == {r["region"]: r.get("inputs_commitment") for r in d["regions"] if r["region"] not in held},
         "a region has bid other inputs than it had committed to")


def verify_revision(known: dict[str, Json], first: Json, v: Json) -> None:
    verify(known, first)
    need(v.get("kind") == "revision" and v["figures"]["kind"] == "rerun", "it is not a revision")
    check_form(v, REVISION, "revision")
    c, after, d = v["correction"], v["after"], v["figures"]
    check_bound(first, c, d)
    need(c["roster"] in known, "it is of another pool, or of a newer pool.json")
    then, now = known[c["first"]["roster"]], known[c["roster"]]
    need(after["roster"] == c["roster"] and d["interval"] <= after["interval"] < 2**53,
         "it was not solved after its dispatch, under its roster")
    name = digest("rerun", check_correction(now, c) + base(after)).hex()
    need(d["certificate"]["roster"] == name == d["certificate"]["voters"],
         "it is no dispatch of the rerun that it names")
    check_content({**known, name: rerun_roster(then, now, d["absent"])}, d)
    check_order(d)

    signed_digest = digest("revision", base(c["first"]) + raw(d["digest"]))
    need(signed_digest.hex() == v["digest"], "the content does not give the revision's digest")
    consents = signers(now, signed_digest, v["consents"])
    need(all(len(consents & set(role(r, "agent"))) >= two_thirds(r) for r in (now, then)),
         "it lacks the consents of over two thirds")


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    dispatch, revision = load(sys.argv[3]), load(sys.argv[4])
    try:
        verify_revision(rosters(load(sys.argv[1]), sys.argv[2]), dispatch, revision)
    except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError) as e:
        need(False, f"it is malformed: {e!r}")
    print(f"the revision of interval {dispatch['interval']} is genuine: digest {revision['digest']}, "
          f"${revision['figures']['cost']}/h, and at first ${dispatch['cost']}/h")
