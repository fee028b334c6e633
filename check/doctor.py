"""Shows that the checks can fail: each forgery below alters a sound record, and the check that it is filed under must object."""
import copy
import json
import random
import subprocess
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import ModuleType

import judging
import limits
import markets
import products
import tally
import workloads
from documents import NONE, Json, confirmation
from record import CHECKS, Record
from tables import write_rows

FAULTS = [{"kind": "equivocate", "agents": [3], "interval": 2, "round": 2},
          {"kind": "kill", "replica": "follower", "interval": 3, "round": 2, "for_s": 0.1, "disk": "old"},
          {"kind": "double_sign", "agents": [2], "interval": 5, "round": 2}]
INFEASIBLE = 4
DARK = 3


def sound_record(tieline, folder, judge):
    workload = folder / "workload"
    subprocess.run([tieline, "synth", "--force", "--out", workload, "--buses", "300", "--regions", "8", "--intervals", "7"], check=True, stdout=subprocess.DEVNULL)
    workloads.overload(random.Random(1), workload, INFEASIBLE)
    # A pool that bids may be done after one round, and the lies must fall on ordinary rounds for the forgeries to use them.
    (workload / "scenario.json").write_text(json.dumps({"intervals": 6, "min_rounds": 5, "agents_per_process": 1, "faults": FAULTS,
                                                        "network": {"agent_rtt_ms": 40, "replica_rtt_ms": 20}}))
    subprocess.run([tieline, "drill", workload, "--out", folder / "result", "--record", "--keep"], check=True, stdout=subprocess.DEVNULL)
    return lambda: Record(folder / "result", workload, tieline, judge)


def sound_market(tieline, folder, judge):
    """A pool with penalty prices, contingencies and an interface, in which one region goes dark for two intervals."""
    workload, rng = folder / "workload", random.Random(1)
    subprocess.run([tieline, "synth", "--force", "--out", workload, "--buses", "300", "--regions", "8", "--intervals", "5"], check=True, stdout=subprocess.DEVNULL)
    rate_a, ends = limits.branches(workload)
    market = markets.USUAL_PRICES | {"contingency_price_cap": 200, "contingencies": "all"}
    (workload / "market.json").write_text(json.dumps(market))
    write_rows(workload / "ratings.csv", "interval,branch,rate_a,rate_c", [[1, branch, "", mw] for branch, mw in rate_a.items()])
    limits.add_interfaces(rng, workload, market, rate_a, ends, [], 4)
    (workload / "scenario.json").write_text(json.dumps({"intervals": 4, "faults": [limits.blackout(rng, workload, ends, [DARK], 4)]}))
    subprocess.run([tieline, "drill", workload, "--out", folder / "result", "--record"], check=True, stdout=subprocess.DEVNULL)
    return lambda: Record(folder / "result", workload, tieline, judge)


def sound_products(tieline: Path, folder: Path, judge: ModuleType | None) -> Callable[[], Record]:
    """A pool with reserves, losses, links and units that may be lost, in which one region is absent from interval 2."""
    workload, cut = folder / "workload", {"kind": "cut", "agents": [DARK], "interval": 2}
    subprocess.run([tieline, "synth", "--force", "--out", workload, "--buses", "300", "--regions", "8", "--intervals", "2"], check=True, stdout=subprocess.DEVNULL)
    (workload / "market.json").write_text(json.dumps(markets.USUAL_PRICES))
    products.add(products.FIRST_SEED, workload, 8, 2)
    (workload / "scenario.json").write_text(json.dumps({"intervals": 2, "faults": [cut]}))
    subprocess.run([tieline, "drill", workload, "--out", folder / "result", "--record"], check=True, stdout=subprocess.DEVNULL)
    return lambda: Record(folder / "result", workload, tieline, judge)


def sound_notice(tieline: Path, folder: Path, judge: ModuleType | None) -> Callable[[], Record]:
    """A pool that loses its quorum for all of interval 2."""
    workload, cut = folder / "workload", {"kind": "cut", "agents": [1, 2, 3], "interval": 2}
    subprocess.run([tieline, "synth", "--force", "--out", workload, "--buses", "120", "--regions", "7", "--intervals", "3"], check=True, stdout=subprocess.DEVNULL)
    (workload / "scenario.json").write_text(json.dumps({"intervals": 3, "faults": [cut]}))
    subprocess.run([tieline, "drill", workload, "--out", folder / "result", "--record"], check=True, stdout=subprocess.DEVNULL)
    return lambda: Record(folder / "result", workload, tieline, judge)


def find(run, which=-1, **fields):
    """Looks through the lines themselves, so that nothing is indexed before it has been altered."""
    return [line for line in run.lines if all(line.get(k) == v for k, v in fields.items())][which]


def reads(run, path, status=200, party="replica"):
    return [r for r in run.lines if r["type"] == "read" and r.get("status") == status and path in r["path"] and party in r["party"]]


def served(run, kind):
    return [d for r in reads(run, "/v1/") for d in (r["body"], r["body"].get(kind) or {}) if d.get("kind") == kind][-1]


def flip(holder, key):
    holder[key] = holder[key][:-1] + ("0" if holder[key][-1] != "0" else "1")


def drop(run, **fields):
    run.lines = [line for line in run.lines if any(line.get(k) != v for k, v in fields.items())]


def again(run, line, **changes):
    run.lines.append(copy.deepcopy(line) | changes)
    return run.lines[-1]


def late(run):
    return dict.fromkeys(("start_us", "time_us"), run.lines[-1]["time_us"])


def certificate_for_the_lie(run):
    again(run, find(run, kind="Certificate"), header=find(run, kind="Update", forged=True)["header"])


def vote_while_recovering(run):
    restart = find(run, type="process", what="disk restored")
    rejoined = next(e for e in run.lines if e.get("event") == "rejoined" and e["self"] == restart["name"] and e["time_us"] > restart["time_us"])
    rejoined["time_us"] = run.lines[-1]["time_us"]


def rival(run):
    """The last final round again, in a later ballot and for another outcome."""
    final = again(run, find(run, kind="Final"))
    final["header"].update(round=final["header"]["round"] + 1, update="11" * 32, digest="22" * 32)
    return final["header"]


def second_outcome(run):
    """Nobody ever assembles it, and no client reads it."""
    h = rival(run)
    for region in range(1, 7):
        again(run, find(run, kind="Confirmation"), digest=confirmation(h["roster"], h, h["update"]), **{"from": f"agent-{region}"})
    outcome = again(run, find(run, kind="Decision"))["outcome"]
    outcome.update(voters=h["roster"], ballot=h, digest=h["update"])


def broken_lock(run):
    h = rival(run)
    again(run, find(run, kind="Share"), header=h, share="00", **{"from": find(run, kind="Confirmation")["from"]})


def sealing(run):
    return [line for line in run.lines if line.get("kind") == "Share" and "seal" in line][-1]


def round_again_after_a_restart(run):
    acted = find(run, event="acted", self="agent-4")
    again(run, find(run, type="process", what="started", name="agent-4"), time_us=acted["time_us"] + 1)
    again(run, acted, time_us=acted["time_us"] + 2)


def refused_amid(*faults):
    """Interval 2 is refused while each (kind, party, from_s, to_s) is in force, and no other fault."""
    def forge(run):
        opened = find(run, type="open", interval=2)["time_us"]
        find(run, type="outcome", interval=2)["time_us"] = opened + 56_000_000
        run.report["intervals"][1].update(status="refused", reason="it is short of 5 MW")
        drop(run, type="fault")
        for number, (kind, party, *span) in enumerate(faults, 10):
            fault = {"kind": kind, "agents": [int(party[6:])]} if party.startswith("agent") else {"kind": kind}
            run.lines += [{"type": "fault", "what": what, "number": number, "fault": fault, "targets": [party], "time_us": opened + s * 1e6}
                          for what, s in zip(("started", "ended"), span)]
    return forge


def absent_after(seconds):
    """Region 4 is cut off for so long in interval 2, and is left out of it."""
    def forge(run):
        opened, fault = find(run, type="open", interval=2)["time_us"], {"kind": "cut", "agents": [4], "for_s": seconds}
        run.lines += [{"type": "fault", "what": what, "number": 10, "fault": fault, "targets": ["agent-4"], "time_us": opened + s * 1e6}
                      for what, s in (("started", 0), ("ended", seconds))]
        run.dispatches[1].update(absent=[4])
    return forge


def endless_turn_with_one_away(run):
    endless_turn(run)
    leader = find(run, 0, kind="Final")["header"]["leader"]
    run.lines.insert(0, {"type": "fault", "what": "started", "number": 10, "fault": {"kind": "cut", "replica": leader % 3 + 1},
                         "targets": [f"replica-{leader % 3 + 1}"], "time_us": 0})


def thin_decisions(run):
    for line in run.lines:
        if line.get("kind") == "Decision" and line["to"] == "agent-1" and line.get("outcome"):
            del line["outcome"]["receipts"][1:]


def endless_turn(run):
    """An interval with no fault gets one more round in its last turn, 14 s later."""
    last = [u for u in run.lines if u.get("kind") == "Final" and u["header"]["interval"] == 1 and u["fate"] == "delivered"][-1]
    flip(again(run, last, start_us=last["start_us"] + 14_000_000)["header"], "digest")


def restart_after_the_lie(run):
    """Every round after the equivocation in interval 2 claims to be the interval's first."""
    for line in run.lines:
        if line.get("kind") in ("Update", "Final") and line["header"]["interval"] == 2 and line["header"]["round"] > 2:
            line["header"]["parent"] = NONE


def gossip(run):
    """Every share of interval 1 is sent twenty times."""
    run.lines += [line for line in run.lines if line.get("kind") == "Share" and line["header"]["interval"] == 1] * 19


def invented_shortage(run):
    bus = run.dispatches[0]["buses"][0]
    run.dispatches[0]["violations"].append({"kind": "shortage", "bus": bus["bus"], "mw": 1, "price": 5000, "region": bus["region"]})


def on_disk(forge):
    """The judge and `tieline verify` read files, so these forgeries are made on disk."""
    def forge_and_write(run):
        forge(run)
        (run.folder / "dispatches" / "1.json").write_text(json.dumps(run.dispatches[0]))
    return forge_and_write


@on_disk
def moved_megawatt(run):
    next(g for g in run.dispatches[0]["generators"] if g["mw"] > 1)["mw"] -= 1


def having(entries, key):
    return next(entry for entry in entries if entry.get(key))


def nudge(entry, key, by):
    entry[key] = round(entry.get(key, 0) + by, 6)


def nudged(name: str, key: str, by: float) -> Callable[[Record], None]:
    """Changes the first such figure in one of the first dispatch's lists."""
    return on_disk(lambda run: nudge(having(run.dispatches[0][name], key), key, by))


def held_row(run: Record, name: str) -> Json:
    return next(row for row in run.dispatches[1][name] if row["region"] == DARK)


def agreed_on(key, by):
    """Two neighbours list the same false figure, and settle on it, so the books still balance."""
    def forge(run):
        d = run.dispatches[0]
        pair = d["exchanges"][0]["region"], d["exchanges"][0]["neighbour"]
        for (a, b), sign in ((pair, 1), (pair[::-1], -1)):
            nudge(next(x for x in d["exchanges"] if (x["region"], x["neighbour"]) == (a, b)), key, sign * by)
            nudge(d["regions"][a - 1], "settlement", sign * by * (key == "payment"))
    return forge


def held_prices_dropped(run: Record) -> None:
    run.dispatches[1]["buses"] = [b for b in run.dispatches[1]["buses"] if b["region"] != DARK]


def old_price_kept(run: Record) -> None:
    """The liar of interval 5 is held there. This forgery is made on disk, for the judge."""
    path = run.folder / "dispatches" / "5.json"
    d = json.loads(path.read_text())
    for now, before in zip(d["buses"], run.dispatches[0]["buses"]):
        if now["region"] in d["absent"]:
            now["lmp"] = before["lmp"]
    path.write_text(json.dumps(d))


def notice(run: Record) -> Json:
    return find(run, type="notice")["document"]


def needless_cut(run):
    """The exchange gives way in an island that has generation to spare."""
    bus = min(run.dispatches[1]["buses"], key=lambda b: abs(b["lmp"] - 30))
    run.dispatches[1]["violations"].append({"kind": "shortage", "bus": bus["bus"], "mw": 1, "price": 5000, "region": DARK, "held": True})


FORGERIES = [
    ("genuine", "a price changed", lambda r: r.dispatches[0]["buses"][0].update(lmp=1.5)),
    ("genuine", "a seal altered", lambda r: flip(served(r, "dispatch")["certificate"], "seal")),
    ("genuine", "one receipt only", lambda r: served(r, "dispatch")["certificate"]["receipts"].__delitem__(slice(1, None))),
    ("genuine", "no agent confirmed it", lambda r: served(r, "dispatch")["certificate"].pop("confirmed")),
    ("genuine", "receipts from another ballot", lambda r: served(r, "dispatch")["certificate"]["ballot"].update(round=999)),
    ("figures_agree", "revenue overstated", lambda r: r.dispatches[0]["regions"][0].update(generator_revenue=1e7)),
    ("figures_agree", "load understated", lambda r: r.dispatches[0]["regions"][0].update(load_mw=-1)),
    ("figures_agree", "a shortage invented", invented_shortage),
    ("genuine", "a shortage invented", invented_shortage),
    ("genuine", "a penalty invented", lambda r: r.dispatches[0].update(penalty=5000)),
    ("genuine", "a commitment altered", lambda r: flip(r.dispatches[0]["regions"][0], "inputs_commitment")),
    ("genuine", "a live bus marked dead", lambda r: r.dispatches[0]["buses"][0].update(status="dead")),
    ("dead_buses_are_marked", "a live bus marked dead", lambda r: r.dispatches[0]["buses"][0].update(status="dead")),
    ("inputs_are_committed", "a commitment used again", lambda r: r.dispatches[1]["regions"][0].update(r.dispatches[0]["regions"][0])),
    ("genuine", "a refusal that no agent confirmed", lambda r: served(r, "refusal")["certificate"].pop("confirmed")),
    ("genuine", "a refusal reworded", lambda r: served(r, "refusal").update(reason="no")),
    ("one_outcome", "saved and refused", lambda r: find(r, event="saved").update(event="refused")),
    ("one_outcome", "other lists under one digest", lambda r: flip(served(r, "dispatch"), "buses_sha256")),
    ("in_force", "a broken chain", lambda r: flip(find(r, type="outcome"), "previous")),
    ("in_force", "a refusal put in force", lambda r: find(r, type="outcome", interval=INFEASIBLE).update(in_force=INFEASIBLE)),
    ("linearizable", "a stale read", lambda r: again(r, reads(r, "/v1/dispatch")[0], **late(r))),
    ("linearizable", "committed, then unknown", lambda r: again(r, reads(r, "/v1/intervals", 404)[0], **late(r))),
    ("agents_never_go_back", "an agent goes back", lambda r: again(r, reads(r, "/v1/regions", party="agent-1")[0], **late(r))),
    ("certified", "too few signers", lambda r: again(r, find(r, kind="Certificate"), signers="1f", signature="00")),
    ("certified", "no witness", lambda r: again(r, find(r, kind="Certificate"), witnesses=[])),
    ("certified", "another round's aggregate", lambda r: again(r, find(r, kind="Certificate"), signature=find(r, 0, kind="Certificate")["signature"])),
    ("acts_in_order", "acting with no certificate", lambda r: drop(r, kind="Certificate", to="agent-4")),
    ("acts_in_order", "acting on a replay", lambda r: again(r, find(r, 0, event="acted", self="agent-4"), **late(r))),
    ("signs_once", "signing both stories", lambda r: again(r, find(r, kind="Share", **{"from": "agent-4"}), header=find(r, kind="Update", forged=True)["header"])),
    ("acts_in_order", "a round again after a restart", round_again_after_a_restart),
    ("no_second_outcome", "enough votes for another outcome", second_outcome),
    ("locks_hold", "signing against a lock", broken_lock),
    ("locks_hold", "confirming with no certificate", lambda r: drop(r, kind="Lock")),
    ("nonces_sign_once", "a nonce used twice", lambda r: flip(again(r, sealing(r)), "seal")),
    ("nonces_sign_once", "a share after the deadline", lambda r: find(r, event="sealed").update(time_us=r.lines[-1]["time_us"] + 60_000_000)),
    ("leads_in_turn", "two headers by an honest leader", lambda r: flip(again(r, find(r, kind="Update"))["header"], "digest")),
    ("leads_in_turn", "a turn that nobody began", lambda r: rival(r).update(turn=find(r, kind="Final")["header"]["turn"] + 30)),
    ("saved_in_order", "saved without an agent", lambda r: drop(r, kind="Share", **{"from": "agent-4"})),
    ("saved_in_order", "read before it was confirmed", lambda r: drop(r, kind="Confirmation")),
    ("saved_in_order", "in force on one receipt", thin_decisions),
    ("lies_are_caught", "a lie certified", certificate_for_the_lie),
    ("lies_are_caught", "a lie not proven in its round", lambda r: drop(r, kind="Proof")),
    ("only_the_guilty", "an honest agent named", lambda r: find(r, event="proved").update(party="agent-5")),
    ("catches_up", "voting before catching up", vote_while_recovering),
    ("keeps_going", "a feasible interval refused", lambda r: r.report["intervals"][0].update(status="refused", reason="late")),
    ("keeps_going", "refused, with replicas down one after another", refused_amid(("kill", "replica-1", 0, 28), ("kill", "replica-2", 28, 56))),
    ("keeps_going", "refused, with one away and a restart", refused_amid(("cut", "replica-1", 0, 56), ("kill", "replica-2", 1, 3))),
    ("keeps_going", "refused for one agent and one replica", refused_amid(("kill", "agent-4", 1, 56), ("usurp", "replica-2", 0, 56))),
    ("keeps_going", "refused, though all were back for 25 s", refused_amid(("kill", "replica-1", 0, 31), ("kill", "replica-2", 0, 31))),
    ("keeps_going", "saved after the deadline", lambda r: r.report["intervals"][0].update(seconds=61)),
    ("drill_is_faithful", "a fault lifted early", lambda r: find(r, type="fault", what="ended", number=1).update(time_us=find(r, 0, type="fault")["time_us"] + 1)),
    ("turns_end", "a leader outstays its share", endless_turn),
    ("turns_end", "the same while a replica is away", endless_turn_with_one_away),
    ("ledgers_hold_it_all", "an outcome that no disk holds", lambda r: again(r, find(r, type="outcome"), interval=7) and again(r, find(r, type="open"), interval=7)),
    ("inputs_are_used", "the last interval's inputs bid", lambda r: r.dispatches[1]["regions"][0].update(inputs=1)),
    ("headroom_is_true", "headroom overstated", lambda r: nudge(r.dispatches[0]["regions"][0], "headroom_mw", 3)),
    ("faults_move_no_money", "a price moved by a fifth of a cent", lambda r: nudge(r.dispatches[1]["buses"][0], "lmp", 0.002)),
    ("faults_move_no_money", "the same after a refusal", lambda r: nudge(r.dispatches[-1]["buses"][0], "lmp", 0.002)),
    ("absent_only_if_away", "absent for a fault of 3 s", absent_after(3)),
    ("absent_only_if_away", "a region wrongly absent", lambda r: r.dispatches[0].update(absent=[4])),
    ("drill_is_faithful", "a fault skipped", lambda r: drop(r, type="fault", number=2)),
    ("own_tools_agree", "a megawatt moved", moved_megawatt),
    ("right_answer", "a megawatt moved", moved_megawatt),
    ("right_answer", "a held region keeps an old price", old_price_kept),
]

STRICT_FORGERIES = [
    ("lie_restarts_nothing", "an interval begun again after a lie", restart_after_the_lie),
    ("rounds_are_linear", "shares sent over and over", gossip),
    ("every_whole_dispatch_is_the_calm_one", "a price moved, strictly", lambda r: nudge(r.dispatches[1]["buses"][0], "lmp", 0.002)),
]

MARKET_FORGERIES = [
    ("genuine", "a pair's price changed", lambda r: nudge(having(r.dispatches[0]["constraints"], "contingency"), "shadow_price", 1)),
    ("genuine", "an interface's price changed", lambda r: nudge(having(r.dispatches[0]["constraints"], "interface"), "shadow_price", 1)),
    ("genuine", "a contingency overload changed", lambda r: nudge(having(r.dispatches[0]["violations"], "contingency"), "mw", 1)),
    ("genuine", "a contingency said to be skipped", lambda r: nudge(r.dispatches[0], "skipped_contingencies", 1)),
    ("genuine", "other outages under one digest", lambda r: flip(r.dispatches[0]["certificate"], "outages")),
    ("books_balance", "a settlement understated", lambda r: nudge(r.dispatches[0]["regions"][0], "settlement", -0.01)),
    ("books_balance", "a region names its own payment", lambda r: nudge(r.dispatches[0]["exchanges"][0], "payment", -1)),
    ("inputs_are_used", "an absent region's headroom changed", lambda r: nudge(r.dispatches[1]["regions"][DARK - 1], "headroom_mw", 1)),
    ("inputs_are_used", "an absent region's commitment changed", lambda r: flip(r.dispatches[1]["regions"][DARK - 1], "inputs_commitment")),
    ("held_are_priced", "a held region's prices dropped", held_prices_dropped),
    ("held_are_priced", "a held region left unguarded", lambda r: r.dispatches[1]["regions"][DARK - 1].update(unguarded=True)),
    ("figures_agree", "a held region earns more", lambda r: nudge(r.dispatches[1]["regions"][DARK - 1], "generator_revenue", 1)),
    ("genuine", "a held price passed off as computed", lambda r: next(b for b in r.dispatches[1]["buses"] if b["region"] == DARK).pop("status")),
    ("genuine", "more branches said to be watched", lambda r: [nudge(e, "watched_branches", 1) for e in (r.dispatches[0], r.dispatches[0]["regions"][0])]),
    ("security_is_counted", "more branches said to be watched", lambda r: nudge(r.dispatches[0], "watched_branches", 1)),
    ("security_is_counted", "a held region's outage not checked", lambda r: nudge(r.dispatches[1], "checked_contingencies", -1)),
    ("settlement_follows_flows", "a false payment agreed on", agreed_on("payment", 50)),
    ("settlement_follows_flows", "a false flow agreed on", agreed_on("import_mw", 0.1)),
    ("held_exchange_gives_way_last", "an exchange cut by too much", lambda r: nudge(having(r.dispatches[1]["violations"], "held"), "mw", 0.1)),
    ("held_exchange_gives_way_last", "an exchange cut for no need", needless_cut),
    ("right_answer", "a contingency overload hidden", on_disk(lambda r: having(r.dispatches[0]["violations"], "contingency").update(mw=0))),
]

PRODUCT_FORGERIES = [
    ("genuine", "an award changed", nudged("reserves", "mw", 1)),
    ("genuine", "an obligation changed", nudged("obligations", "mw", 1)),
    ("genuine", "a requirement's price changed", nudged("requirements", "shadow_price", 1)),
    ("genuine", "a unit's own price changed", nudged("generators", "lmp", 1)),
    ("genuine", "a price's part for losses changed", nudged("buses", "loss", 1)),
    ("genuine", "an island's losses changed", nudged("losses", "mw", 1)),
    ("genuine", "a region's losses changed", nudged("regions", "loss_mw", 1)),
    ("genuine", "another named contingency blamed", nudged("constraints", "named_contingency", 1)),
    ("figures_agree", "a unit not paid its own price", lambda r: [g.pop("lmp", 0) for g in r.dispatches[0]["generators"]]),
    ("books_balance", "reserve that nobody pays for", nudged("regions", "reserve_settlement", -10)),
    ("reserves_add_up", "reserve that nobody holds", nudged("requirements", "mw", 1)),
    ("reserves_add_up", "an award overpaid", nudged("reserves", "price", 0.01)),
    ("losses_add_up", "losses that nobody takes", nudged("losses", "mw", 0.1)),
    ("awards_and_losses_are_held", "a held award moved", lambda r: nudge(held_row(r, "reserves"), "mw", 0.001)),
    ("awards_and_losses_are_held", "held losses moved", lambda r: nudge(held_row(r, "regions"), "loss_mw", 0.001)),
    ("faults_move_no_money", "an award moved", nudged("reserves", "mw", 0.02)),
    ("right_answer", "a unit's own price is wrong", nudged("generators", "lmp", 0.05)),
    ("right_answer", "a price's part for losses is wrong", nudged("buses", "loss", 0.05)),
    ("right_answer", "a requirement's price is wrong", nudged("requirements", "shadow_price", 0.05)),
]

NOTICE_FORGERIES = [
    ("notices_are_true", "a notice by a majority only", lambda r: notice(r)["certificate"]["signatures"].pop()),
    ("notices_are_true", "a notice's signature altered", lambda r: flip(notice(r)["certificate"]["signatures"][0], "signature")),
    ("notices_are_true", "a notice stretched", lambda r: notice(r).update(interval=4)),
    ("notices_are_true", "a notice before the opening", lambda r: find(r, type="notice").update(time_us=0)),
    ("notices_are_true", "saved despite a notice", lambda r: find(r, type="outcome", interval=2).update(saved=True)),
    ("keeps_going", "a notice long without its refusal", lambda r: nudge(find(r, type="outcome", interval=2), "time_us", 11_000_000)),
    ("drill_is_faithful", "refused in time, with no notice to show", lambda r: drop(r, type="notice")),
]
RECORDS = (sound_notice, NOTICE_FORGERIES), (sound_record, FORGERIES), (sound_market, MARKET_FORGERIES), (sound_products, PRODUCT_FORGERIES)
NEED_THE_JUDGE = ("right_answer", "settlement_follows_flows", "held_exchange_gives_way_last", "headroom_is_true",
                  "security_is_counted", "dead_buses_are_marked")


def try_forgeries(tieline: Path, folder: Path, judge_path: Path | None, strict: bool, index: int) -> tuple[bool, list[str]]:
    """Plays one of RECORDS. Returns whether it passed and its forgeries were caught, and what to print."""
    checks, judge = {function.__name__: function for function, _, _ in CHECKS}, judge_path and judging.load_judge(judge_path)
    play, forgeries = RECORDS[index]
    load = play(tieline, folder / play.__name__, judge)
    counts, complaints = tally.examine(load())
    passed, lines = not tally.broken(counts), [f"the sound record: {tally.summary(counts)}"] + complaints
    sound = {path: path.read_bytes() for path in load().folder.glob("dispatches/*")}
    for name, story, forge in STRICT_FORGERIES * (strict and play is sound_record) + forgeries:
        if judge or name not in NEED_THE_JUDGE:
            run = load()
            forge(run)
            complaint = next((complaint for holds, complaint in checks[name](run) if not holds), None)
            lines.append(f"{story}: " + (f"caught by {name}: {complaint[:90]}" if complaint else f"MISSED by {name}"))
            passed &= complaint is not None
            for path, content in sound.items():
                path.write_bytes(content)
    return passed, lines


def main(tieline: Path, folder: Path, judge_path: Path | None, strict: bool) -> bool:
    """Returns whether the sound records passed and every forgery was caught. One record mostly waits, so it plays beside the rest."""
    passed = True
    with ProcessPoolExecutor(2) as pool:
        for caught, lines in pool.map(partial(try_forgeries, tieline, folder, judge_path, strict), range(len(RECORDS))):
            print("\n".join(lines), flush=True)
            passed &= caught
    return passed
