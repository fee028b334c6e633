"""A verifier of pools, dispatches, refusals, notices, headers and proofs of formats 3 to 5, written from docs/formats.md."""
import base64
import math
import struct
from decimal import Decimal
from functools import cache
from hashlib import sha256
from typing import Any

import ed25519

raw = bytes.fromhex
Json = dict[str, Any]
TURNS_PER_KEYS = 15_000_000
NONE = "00" * 32
COPIES = "first", "second"
PRICES = {"shortage": "shortage_price", "surplus": "surplus_price", "overload": "line_price_cap"}
COUNTS = "checked_contingencies", "skipped_contingencies", "singular_contingencies"


class Invalid(Exception):
    pass


def need(condition, complaint):
    if not condition:
        raise Invalid(complaint)


def uint(*numbers):
    out = bytearray()
    for n in numbers:
        need(type(n) is int and n >= 0, f"{n} is not a whole number")
        while n > 127:
            out.append(n & 127 | 128)
            n >>= 7
        out.append(n)
    return bytes(out)


def signed_int(n):
    return uint(2 * n if n >= 0 else -2 * n - 1)


def sized(data):
    return uint(len(data)) + data


def listed(items, code=uint):
    return uint(len(items)) + b"".join(map(code, items))


def digest(label, *parts):
    return sha256(f"tieline/v1/{label}\0".encode() + b"".join(parts)).hexdigest()


def steps(value, decimals):
    count = Decimal(repr(value)).scaleb(decimals)  # exact, since a value has 15 digits at most
    need(count == int(count), f"{value} is not a whole number of steps")
    return int(count)


def number(party):
    return int(party.split("-")[1])


def encode_settings(s):
    numbers = ("start_ms", "period_ms", "deadline_ms", "max_absent", "min_rounds", "quorum", "patience_ms")
    vault = [s["vault"].get(k, 0) for k in ("days", "quota_mib") if "vault" in s]
    market = (s.get("market", {}).get(k, 0) for k in ("ramp_minutes", *PRICES.values(), "contingency_price_cap"))
    return (uint(*(s.get(k, 0) for k in numbers), s.get("begin_together", False) + 2 * bool(vault), *vault)
            + sized(s.get("method", "").encode()) + uint(s.get("window_cents", 0)) + encode_reserves(s.get("market", {}))
            + struct.pack(">5d", *market) + encode_security(s.get("market", {}), s.get("offers"), s.get("outlook", 0)))


def encode_reserves(market: Json) -> bytes:
    def product(p: Json) -> bytes:
        hold = uint(17) + doubles(p["hold_minutes"]) if p.get("hold_minutes") else b""
        return (sized(p.get("name", "").encode()) + sized(p["direction"].encode()) + doubles(p.get("minutes", 0)) + hold
                + listed(p.get("counts_toward", [])) + listed(p.get("shortfall", []), lambda step: doubles(*step)))

    products, zones = market.get("reserves", []), market.get("reserve_zones", [])
    return doubles(-1) + listed(products, product) + listed(zones, listed) if products or zones else b""


def encode_requirement(q: Json) -> bytes:
    return uint(q["zone"], q["product"]) + doubles(*(q[k] for k in ("required_mw", "mw", "held_mw", "short_mw", "shadow_price")))


def encode_awards_and_losses(d: Json, r: Json) -> bytes:
    taken = signed_int(steps(r["loss_mw"], 6)) if r.get("loss_mw") else b""
    awards, owed = ([e for e in d.get(name, []) if e["region"] == r["region"]] for name in ("reserves", "obligations"))
    return (listed(awards, lambda a: uint(a["gen"], a["product"]) + amount(a["mw"]))
            + listed(owed, lambda o: uint(o["zone"], o["product"]) + doubles(o["mw"])) + taken) if awards or owed or taken else b""


def encode_ruled(r: Json) -> bytes:
    for s in r.get("ruled", []):
        need(("network" in s) != ("link" in s) and 0 < s.get("network", 1) <= 2**30 and s.get("link", 1) > 0, "a schedule is not of one network or one link")
    return uint(2**20 + 1) + listed(r["ruled"], lambda s: uint(s.get("network") or 2**30 + s["link"]) + doubles(s["mw"])) if "ruled" in r else b""


def encode_starts(r: Json) -> bytes:
    starts = r.get("starts", [])
    stores = [g for g in starts if "mwh" in g]
    energies = uint(2**20 + 3) + series(stores, "gen", "mwh") + uint(*(g["covered"] for g in stores)) if stores else b""
    return energies + series(starts, "gen", "mw", exact=True)


def encode_stores(d: Json, r: Json) -> bytes:
    stores = [g for g in d["generators"] if g["region"] == r["region"] and "mwh" in g]
    need(stores or "adder_cost" not in r, "a region has an adder_cost, but no store")
    return uint(2**20 + 2) + series(stores, "gen", "mwh") + doubles(r.get("adder_cost", 0)) if stores else b""


def encode_price_parts(d: Json, region: int) -> bytes:
    rows = [(b["bus"], steps(b.get("energy", 0), 6), steps(b.get("loss", 0), 6)) for b in d["buses"] if b["region"] == region and {"energy", "loss"} & b.keys()]
    moves = [[now - before for now, before in zip(row, last)] for row, last in zip(rows, [(0, 0, 0), *rows])]
    return listed(moves, lambda move: uint(move[0]) + signed_int(move[1]) + signed_int(move[2])) if rows else b""


def encode_lost(d: Json, region: int) -> bytes:
    gaps = {v["bus"]: v["mw"] for v in d["violations"] if v["kind"] == "losses"}
    own = [x for x in d.get("losses", []) if x["region"] == region]
    return listed(own, lambda x: uint(x["bus"]) + b"".join(signed_int(steps(y, 6)) for y in (x["mw"], x["price"], gaps.get(x["bus"], 0)))) if own else b""


def regional(d: Json) -> Json:
    """A dispatch without its shortfalls, which are no region's."""
    return {**d, "violations": [v for v in d["violations"] if v["kind"] != "shortfall"]}


def encode_security(market: Json, offers: Json | None, outlook: int) -> bytes:
    contingencies = market.get("contingencies", [])
    everything = contingencies == "all"
    limits = b"".join(uint(1) + struct.pack(">d", offers[k]) if k in offers else uint(0) for k in ("floor", "cap") if offers)
    named = market.get("named_contingencies")
    several = listed(named, lambda n: sized(n["name"].encode()) + listed(n.get("branches", [])) + listed(n.get("gens", []))) if named else b""
    loss_cap = doubles(market["loss_price_cap"]) if market.get("loss_price_cap") else b""
    return (uint(everything + 2 * bool(offers) + 4 * bool(named) + 8 * bool(loss_cap) + 16 * bool(outlook))
            + (uint(outlook) if outlook else b"") + loss_cap + limits + several
            + listed([] if everything else contingencies)
            + listed(market.get("interfaces", []), lambda f: uint(f["interface"]) + listed(f["branches"], signed_int)))


def vault_entry(name: str) -> bytes:
    run, place, entry = ("0", "0", NONE) if name == "none" else name.split("-")
    return uint(int(run, 16), int(place)) + raw(entry)


def encode_stand_ins(owner: dict[str, Any]) -> bytes:
    def encode(s: dict[str, Any]) -> bytes:
        fixed = b"".join(raw(s[field]) for field in ("key_digest", "signature", "sender"))
        return uint(s["region"]) + sized(base64.b64decode(s["cipher"])) + fixed + listed(s["keys"], raw)
    return listed(owner["stand_ins"], encode) if "stand_ins" in owner else b""


def encode_member(m):
    def tie(t):
        return uint(t["branch"], t["from"], t["to"], t["neighbour"]) + struct.pack(">dd", t["mw_per_rad"], t.get("shift_mw", 0))

    def standby(s: Json) -> bytes:
        return raw(s["link"]) + raw(s["link_proof"]) + b"".join(raw(s[copy]["round"]) + raw(s[copy]["round_proof"]) for copy in COPIES)

    land, outside = m.get("territory", {}), m.get("outside_model")
    sizes = dict(message=32, link=32, link_proof=64, round=96, round_proof=48, seal=32, seal_proof=64)
    return b"".join([uint(1 + m["party"].startswith("agent"), number(m["party"])),
                     *(sized(m.get(k, "").encode()) for k in ("name", "address", "api")),
                     *(listed(land.get(k, [])) for k in ("buses", "generators", "lines")), listed(land.get("ties", []), tie),
                     listed(land.get("generator_buses", [])), bytes([land.get("series_capacitors", False) + 2 * ("vault_from" in m) + 4 * ("links" in land)
                                                                     + 8 * ("gateways" in m) + 16 * ("pledge" in m) + 32 * ("register" in m)
                                                                     + 64 * ("standby" in m)]),
                     vault_entry(m["vault_from"]) if "vault_from" in m else b"", listed(land["links"], link_outline) if "links" in land else b"",
                     listed(m["gateways"]["loads"], lambda g: uint(g["bus"]) + struct.pack(">d", g["mw"])) + listed(m["gateways"].get("lines", []), tie)
                     if "gateways" in m else b"",
                     listed(m["pledge"].get("ties", [])) if "pledge" in m else b"", raw(m.get("register", "")),
                     listed(m.get("outside_links", []), lambda x: uint(x["link"]) + struct.pack(">d", x["mw"])) if "register" in m else b"",
                     uint(m.get("not_before", 0)) if "register" in m else b"", standby(m["standby"]) if "standby" in m else b"",
                     bytes([land.get("phase_shifters", False) + 2 * bool(outside)]),
                     sized(outside.encode()) if outside else b"",
                     *(listed(m.get("names", {}).get(k, []), lambda n: uint(n["id"]) + sized(n["name"].encode()))
                       for k in ("buses", "generators", "branches")),
                     *(raw(m["keys"].get(k, "00" * size)) for k, size in sizes.items()), raw(m["signature"])])


def equipment(members: Json, region: int) -> list[Any]:
    return [members.get(f"agent-{region}", {}).get(k) for k in ("territory", "outside_model", "gateways", "register", "outside_links")]


class Roster:
    def __init__(self, version, form, settings, members, before=None, first_interval=0, stand_ins=()):
        self.format = form
        self.stand_ins = {s["region"] for s in stand_ins}  # the regions that have enrolled one, which lasts while their equipment does
        self.stand_ins |= {r for r in (before.stand_ins if before else ()) if equipment(members, r) == equipment(before.members, r)}
        self.version, self.settings, self.members, self.first_interval = version, settings, members, first_interval
        self.regions = sorted(number(p) for p in members if p.startswith("agent"))
        self.replicas = [p for p in members if p.startswith("replica")]
        self.two_thirds, self.majority = 2 * len(self.regions) // 3 + 1, len(self.replicas) // 2 + 1
        self.quorum = settings.get("quorum") or self.two_thirds
        self.replica_keys = {p: members[p]["keys"]["message"] for p in self.replicas}
        self.first_turn = before.first_turn + TURNS_PER_KEYS * (self.replica_keys != before.replica_keys) if before else 0

    def keys(self, kind, regions):
        return tuple(self.members[f"agent-{r}"]["keys"][kind] for r in regions)

    @cache
    def signed(self, party, message, signature):
        return ed25519.verify(self.members[party]["keys"]["message"], message, signature)

    def quorum_keys(self, bitmap):
        """A region's own key counts two halves, and each copy's key one, but no region counts more than two."""
        bits, n = int.from_bytes(raw(bitmap), "little"), len(self.regions)
        agents = [(r, self.members[f"agent-{r}"]) for r in self.regions]
        voters = [(m["keys"]["round"], r, 2) for r, m in agents]
        voters += [(m["standby"][copy]["round"], r, 1) for r, m in agents if "standby" in m for copy in COPIES]
        signers, halves = [voter for i, voter in enumerate(voters) if bits >> i & 1], dict.fromkeys(self.regions, 0)
        for _, region, weight in signers:
            halves[region] = min(halves[region] + weight, 2)
        needed = min(2 * self.quorum, max(2 * self.quorum - 1, n + (n - 1) // 3 + 1))
        need(bits >> len(voters) == 0 and sum(halves.values()) >= needed, "its signers are not a quorum")
        return tuple(key for key, _, _ in signers)


class Pool:
    """Every version of the roster. BLS signatures pile up in `claims`, to be checked in one batch."""

    def __init__(self, file):
        f = file["founding"]
        need(f["format"] in (3, 4, 5), "the pool was not founded in format 3, 4 or 5")
        name = digest("pool", uint(f["format"]), sized(f["name"].encode()), raw(f["salt"]), encode_settings(f["settings"]), listed(f["members"], encode_member),
                      encode_stand_ins(f))
        now = self.founding = Roster(1, f["format"], f["settings"], {m["party"]: m for m in f["members"]}, stand_ins=f.get("stand_ins", []))
        self.rosters, self.claims = {name: now}, set()
        for a in file["amendments"]:
            need((a["version"], a["parent"]) == (now.version + 1, name), "an amendment does not follow the last")
            name = digest("amendment", uint(a["version"]), raw(name), uint(a.get("format", 0)), sized(a["reason"].encode()), listed(a.get("enrol", []), encode_member),
                          listed(a.get("remove", [])), uint(("settings" in a) + 2 * ("first_interval" in a) + 4 * ("stand_ins" in a)),
                          encode_settings(a["settings"]) if "settings" in a else b"", uint(a["first_interval"]) if "first_interval" in a else b"",
                          encode_stand_ins(a))
            consents = {c["region"] for c in a["consents"] if now.signed(f"agent-{c['region']}", name, c["signature"])}
            need(len(consents) >= now.two_thirds, "an amendment lacks the consent of over two thirds")
            kept = {p: m for p, m in now.members.items() if p not in {f"agent-{r}" for r in a.get("remove", [])}}
            now = self.rosters[name] = Roster(a["version"], a.get("format", now.format), a.get("settings", now.settings),
                                              kept | {m["party"]: m for m in a.get("enrol", [])}, now, a.get("first_interval", 0), a.get("stand_ins", []))

    def committed(self, c, outcome):
        """Checks that enough voters have confirmed an outcome, all in one ballot."""
        voters, name = self.rosters[c["voters"]], confirmation(c["voters"], c["ballot"], outcome)
        need(0 <= c["ballot"]["turn"] - voters.first_turn < TURNS_PER_KEYS, "its turn does not belong to its voters' keys")
        for r in c["receipts"]:
            need(voters.signed(f"replica-{r['replica']}", digest("receipt", raw(name)), r["signature"]), "a receipt is not genuine")
        self.enough(voters, name, {r["replica"] for r in c["receipts"]}, c.get("confirmed"))

    def enough(self, roster, message, replicas, aggregate):
        """A quorum of agents and a majority of replicas."""
        need(len(replicas) >= roster.majority, "it lacks a majority of replicas")
        need(aggregate, "it lacks a quorum of agents")
        self.claims.add((roster.quorum_keys(aggregate["signers"]), message, aggregate["signature"]))

    def outcome(self, d):
        """Checks a dispatch, with or without its lists, or a refusal."""
        c = d["certificate"]
        roster = self.rosters[c["roster"]]
        self.committed(c, d["digest"])
        need(d["interval"] >= roster.first_interval, "its roster was not yet in force")
        need(self.rosters[c["voters"]].version >= roster.version, "it is confirmed under an older roster")
        if d["kind"] == "refusal":
            return self.refusal(d)
        market = roster.settings.get("market", {})
        outages = raw(c["outages"]) if market.get("contingencies") or market.get("named_contingencies") else b""
        if "requirements" in d:
            outages = (outages or raw(NONE)) + listed(d["requirements"], encode_requirement)
        need(d["digest"] == digest("dispatch", raw(c["roster"]), uint(d["interval"], d["opened_ms"]), raw(d["previous"]),
                                   raw(c["rounds"]), listed(d["absent"]), raw(c["parts"]), outages), "its head does not give its digest")
        need(len(d["absent"]) <= min(roster.settings["max_absent"], len(roster.regions) - roster.quorum), "too many are absent")
        need(not (d["absent"] and roster.settings.get("begin_together") and not any(raw(d["previous"]))), "the first dispatch must cover every region")
        key = ed25519.seal_key(roster.keys("seal", [r for r in roster.regions if r not in d["absent"]]))
        need(key == c["seal_key"] and ed25519.verify(key, d["digest"], c["seal"]), "its seal is not by all who took part")
        if "regions" in d:
            need([r["region"] for r in d["regions"]] == roster.regions, "its regions are not the roster's")
            costs = [float(r.get("cost", 0)) for r in d["regions"] + d.get("links", [])]
            need(abs(float(d["cost"]) - sum(costs)) <= 5e-5 + 1e-12 * sum(map(abs, costs)), "its cost is not the regions' sum")
            need(all(d.get(k, 0) == sum(r.get(k, 0) for r in d["regions"]) for k in (*COUNTS, "watched_branches")), "its counts are not the regions' sums")
            need(d.get("unguarded", False) == any(r.get("unguarded") for r in d["regions"]), "it misstates whether a region is unguarded")
            need(merkle_root([leaf(regional(d), r, roster) for r in d["regions"]]) == c["parts"], "its lists are not those that were sealed")
            violations = regional(d)["violations"]
            for v in violations:
                price = market.get("contingency_price_cap" if limit(v)[1] else {**PRICES, "losses": "loss_price_cap"}[v["kind"]], 0)
                rivals = [x for x in violations if limit(x)[1] and x["branch"] == v["branch"]] if limit(v)[1] and roster.format >= 4 else [v]
                charged = price if v is max(rivals, key=lambda x: x["mw"]) else 0  # a branch pays only for its worst contingency
                cut = roster.format >= 4 and v.get("held")
                if cut and any(r["region"] == v["region"] and not r["covered"] for r in d["regions"]):
                    charged = 0
                need(v["region"] in roster.regions and v["mw"] > 0 and (price > 0 or cut) and v["price"] == charged, "a violation is not at the pool's price")
            short = [(q["zone"], q["product"], q["short_mw"]) for q in d.get("requirements", []) if q["short_mw"]]
            need(short == [(v["zone"], v["product"], v["mw"]) for v in d["violations"] if v["kind"] == "shortfall"], "its shortfalls are not its requirements'")
            penalty = 0.0
            for v in d["violations"]:
                penalty += v["mw"] * v["price"]
            need(d["penalty"] == math.floor(penalty * 1e4 + 0.5) / 1e4, "its penalty is not that of its violations")

    def refusal(self, d):
        c, span = d["certificate"], uint(d["first_interval"], d["interval"])
        reason = base64.b64decode(d["reason_bytes"]) if "reason_bytes" in d else d["reason"].encode()
        need(d["digest"] == digest("refusal", raw(c["roster"]), span, uint(d["in_force"]), raw(d["previous"]), sized(reason)),
             "its content does not give its digest")
        need(reason and d["in_force"] < d["first_interval"] <= d["interval"], "it has no reason, or a wrong range")

    def notice(self, d: Json) -> None:
        c = d["certificate"]
        roster, span = self.rosters[c["roster"]], uint(d["first_interval"], d["interval"], d["in_force"])
        need(d["digest"] == digest("notice", raw(c["roster"]), span, raw(d["previous"]), uint(c["turn"])), "its content does not give its digest")
        need(d["in_force"] < d["first_interval"] <= d["interval"], "it has a wrong range")
        need(0 <= c["turn"] - roster.first_turn < TURNS_PER_KEYS, "its turn does not belong to its roster's keys")
        need([f"replica-{s['replica']}" for s in c["signatures"]] == roster.replicas, "it lacks some replica's signature")
        need(all(roster.signed(f"replica-{s['replica']}", d["digest"], s["signature"]) for s in c["signatures"]), "a signature is not genuine")

    def header(self, h):
        """Returns the digest of a genuine header."""
        ending = bytes([h["refuses"]]) + raw(h.get("nonces", "00" * 64)) if h["final"] else b""
        name = digest("header", raw(h["roster"]), uint(h["interval"], h["turn"], h["round"], h["leader"], int(h["final"])),
                      *(raw(h[k]) for k in ("previous", "parent", "inputs", "update")), ending)
        need(h.get("digest", name) == name and self.rosters[h["roster"]].signed(f"replica-{h['leader']}", name, h["signature"]),
             "a header is not genuine")
        return name

    def proof(self, d):
        """The arithmetic of a miscomputation or a contradiction is left to `tieline verify`, as docs/formats.md leaves it to the code."""
        if d["offence"] == "double-report":
            a, b = (self.report(base64.b64decode(r["encoding"]), d) for r in d["reports"])
            need(a["digest"] < b["digest"] and (a["incarnation"] == b["incarnation"] or d["round"] and a["answers"] == b["answers"]), "its reports do not conflict")
            return
        if d["offence"] == "contradiction":
            (only,) = d["reports"]
            self.report(base64.b64decode(only["encoding"]), d)
            return
        names = [self.header(h) for h in d["headers"]]
        need(all(f"replica-{h['leader']}" == d["party"] for h in d["headers"]), "it names another party than the signer")
        if d["offence"] == "equivocation":
            need(names[0] < names[1] and self.rivals(*d["headers"]), "its headers do not conflict")
            need(all(self.rosters[h["roster"]].members[d["party"]]["keys"]["message"] == d["key"] for h in d["headers"]), "they are by two keys")

    def rivals(self, a: dict[str, object], b: dict[str, object]) -> bool:
        siblings = all(a[k] == b[k] for k in ("roster", "interval", "turn", "leader", "parent"))
        return slot(a) == slot(b) or siblings and self.rosters[a["roster"]].format >= 4

    def report(self, data, proof):
        start, name = raw(proof["roster"]) + uint(proof["interval"], number(proof["party"])), digest("report", data[:-64])
        life_end = next(i for i in range(len(start), len(data)) if data[i] < 128) + 1
        rest, round_ = data[life_end:], uint(proof["round"])
        need(data.startswith(start) and rest.startswith(round_), "a report is of another round")
        need(self.rosters[proof["roster"]].signed(proof["party"], name, data[-64:].hex()), "a report is not genuine")
        return {"digest": name, "incarnation": data[len(start):life_end], "answers": rest[len(round_):][:32]}


def slot(header):
    return tuple(header[k] for k in ("interval", "round", "leader"))


def ballot(header):
    return header["turn"], header["round"]


def confirmation(voters, when, outcome):
    """What a voter signs to confirm an outcome. `when` is a ballot, or the header of the final round."""
    return digest("confirmation", raw(voters), uint(*ballot(when)), raw(outcome))


def shadow_price(value):
    return signed_int(10**15) + signed_int(steps(value, 9)) if steps(value, 9) % 1000 else signed_int(steps(value, 6))


def amount(mw: float) -> bytes:
    return signed_int(steps(mw, 6)) if round(mw, 6) == mw else signed_int(10**15) + doubles(mw)


def any_size(value: float, before: float = 0) -> bytes:
    count, base = (steps(x, 6) if abs(x) < 1e9 else 10**15 for x in (value, before))
    return signed_int(count - base) + (doubles(value) if count == 10**15 else b"")


def series(entries, key, field, differences=False, exact=False):
    ids, values = [0] + [e[key] for e in entries], [0] + [e[field] for e in entries]

    def value(i):
        if field == "shadow_price":
            return shadow_price(values[i + 1])
        if exact:
            return amount(values[i + 1])
        return any_size(values[i + 1], values[i]) if differences else signed_int(steps(values[i + 1], 6))

    return uint(len(entries)) + b"".join(uint(ids[i + 1] - ids[i]) + value(i) for i in range(len(entries)))


def doubles(*figures):
    return b"".join(struct.pack(">d", float(x) + 0.0) for x in figures)


def tie_flows(ties: list[Json]) -> bytes:
    gaps = [t["branch"] - before["branch"] for before, t in zip([{"branch": 0}, *ties], ties)]
    return uint(len(ties)) + b"".join(uint(gap) + any_size(t["mw"]) + any_size(t["price"]) for gap, t in zip(gaps, ties))


def limit(entry):
    lost = 2**31 - 1 + entry["named_contingency"] if "named_contingency" in entry else entry.get("contingency", 0)
    return entry.get("branch", 0), lost, entry.get("interface", 0)


def on_a_sum(entry):
    """Whether a constraint or a violation is of a pair or an interface, which a region's Listing holds."""
    return any(limit(entry)[1:])


LINK_NUMBERS = "link", "from", "to", "from_region", "to_region"


def sparse(x: float) -> bytes:
    return b"\1" + doubles(x) if x else b"\0"


def link_outline(link: dict) -> bytes:
    return (uint(*(link[k] for k in LINK_NUMBERS)) + b"".join(sparse(link.get(k, 0)) for k in ("loss0_mw", "loss1", "c2", "c1", "c0"))
            + listed(link.get("curve", []), lambda p: doubles(p["mw"], p["price"])))


def link_flows(d: dict, region: int) -> bytes:
    own = [k for k in d.get("links", []) if region in (k["from_region"], k["to_region"])]
    own = sorted(own + [k for k in d.get("unpaired_links", []) if k["only_in"] == region], key=lambda k: k["link"])
    return listed(own, lambda link: uint(*(link[k] for k in LINK_NUMBERS), int(link["in_service"]))
                  + b"".join(amount(link.get(k, 0)) for k in ("mw", "from_relief_mw", "to_relief_mw")) + doubles(link.get("cost", 0)))


def listing(d, r):
    constraints, overloads = ([e for e in d[name] if e["region"] == r["region"] and on_a_sum(e)] for name in ("constraints", "violations"))
    over, (checked, skipped, singular) = {limit(v): v["mw"] for v in overloads}, (r.get(k, 0) for k in COUNTS)
    counts = [2**31, singular, checked, skipped] if singular else [checked, skipped]
    need(len(over) == len(overloads) and over.keys() <= set(map(limit, constraints)), f"region {r['region']} has an overload that is not sealed")
    if r.get("unguarded"):
        need(not checked and not skipped, f"region {r['region']} is unguarded, and yet counts contingencies")
        counts[-2:] = [2**31 + 1]
    return listed(constraints, lambda c: uint(*limit(c)) + shadow_price(c["shadow_price"]) + any_size(over.pop(limit(c), 0))) + uint(*counts)


def check_undispatched(d: Json, r: Json, roster: Roster) -> None:
    """Such a region has no set points. It has a load, prices and cuts only by its enrolled stand-in, or its gateways."""
    region = r["region"]
    own = {name: [e for e in d.get(name, []) if e["region"] == region] for name in ("generators", "obligations", "buses", "constraints", "violations", "exchanges")}
    signed = [v for v in own["violations"] if v["kind"] in ("shortage", "surplus") and not v.get("held") and v.get("apart_from_links_mw") != 0]
    need(not (own["generators"] or own["obligations"] or signed or r["cost"] or r.get("loss_mw")), f"region {region} is undispatched, and has outputs")
    if region not in roster.stand_ins:
        need("ruled" not in r and ("gateways" in roster.members[f"agent-{region}"] or not (r["load_mw"] or any(own.values()))),
             f"region {region} is undispatched with no stand-in, and has figures")


def leaf(d, r, roster):
    region, absent, lists = r["region"], r["region"] in d["absent"], {}
    land = roster.members[f"agent-{region}"]["territory"]
    need(r["covered"] < d["interval"] if absent else r["covered"] == d["interval"], "it misstates who is absent")
    if not r["covered"]:
        check_undispatched(d, r, roster)
    for name, key, field in (("generators", "gen", "mw"), ("buses", "bus", "lmp"), ("constraints", "branch", "shadow_price")):
        own = [e for e in d[name] if e["region"] == region and not on_a_sum(e)]
        need(name == "constraints" or absent or [e[key] for e in own] == land.get(name, []), f"region {region}'s {name} are not its own")
        lists[name] = series(own, key, field, name == "buses", exact=name == "generators")
    buses = {b["bus"]: b for b in d["buses"] if b["region"] == region}
    dead = [b for b in buses.values() if b.get("status") == "dead"]
    need(all(b.get("status") in ("dead", "held" if absent else None) for b in buses.values()), f"a price of region {region} has the wrong status")
    need(all(b in dead and b["lmp"] == buses[b["priced_as"]]["lmp"] for b in buses.values() if "priced_as" in b),
         f"a bus of region {region} does not have the price that it names")
    plain = [v for v in d["violations"] if v["region"] == region and not v.get("held") and not on_a_sum(v)]
    plain = [{**v, "mw": v.get("apart_from_links_mw", v["mw"])} for v in plain if v.get("apart_from_links_mw") != 0]
    short, dumped, over = ([v for v in plain if v["kind"] == kind] for kind in PRICES)
    held = sorted(({"bus": v["bus"], "mw": v["mw"] if v["kind"] == "shortage" else -v["mw"]}
                   for v in d["violations"] if v["region"] == region and v.get("held")), key=lambda v: v["bus"])
    need(not held or absent, f"region {region} is present, and has no held exchange")
    branches = land.get("lines", []) + [t["branch"] for t in land.get("ties", []) if t["from"] in land["buses"]]
    need(all(v["bus"] in land["buses"] for v in short + dumped + held) and all(v["branch"] in branches for v in over),
         f"region {region}'s violations are not its own")
    exchanges = [uint(x["neighbour"]) + doubles(x["import_mw"], x["payment"]) + tie_flows(x.get("ties", []))
                 + sparse(x.get("links_import_mw", 0)) + sparse(x.get("links_payment", 0)) for x in d["exchanges"] if x["region"] == region]
    own_prices, parts = [g for g in d["generators"] if g["region"] == region and "lmp" in g], encode_price_parts(d, region)
    digests = (digest("outputs", lists["generators"], encode_ruled(r), encode_stores(d, r),
                      series(short, "bus", "mw", exact=True), series(dumped, "bus", "mw", exact=True),
                      signed_int(steps(r["load_mw"], 6)), doubles(r["cost"]), encode_awards_and_losses(d, r)),
               digest("prices", lists["buses"], lists["constraints"], doubles(r.get("load_payment", 0), r.get("generator_revenue", 0)),
                      listed(dead, lambda b: uint(b["bus"], b.get("priced_as", 0))), uint(r.get("watched_branches", 0)),
                      encode_starts(r), series(own_prices, "gen", "lmp", True) if own_prices or parts else b"", parts),
               digest("overloads", series(over, "branch", "mw"), series(held, "bus", "mw"), listing(d, r), link_flows(d, region), encode_lost(d, region)),
               digest("exchanges", uint(len(exchanges)), *exchanges))
    return raw(digest("leaf", uint(region, r["covered"], r["inputs"], r["headroom_mw"]), raw(r.get("inputs_commitment", NONE)),
                      *map(raw, digests), raw(r["boundary"]), raw(r["stand_in"])))


def merkle_root(entries):
    def top(nodes):
        if len(nodes) == 1:
            return sha256(b"tieline/merkle/leaf/v1" + nodes[0]).digest()
        half = 1 << (len(nodes) - 1).bit_length() - 1
        return sha256(b"tieline/merkle/node/v1" + top(nodes[:half]) + top(nodes[half:])).digest()

    return sha256(b"tieline/merkle/root/v1" + len(entries).to_bytes(8, "big") + top(entries)).hexdigest()
