"""An operator's two desks, which write to its agent through every fault, and the promises that are made to them.

No two requests of a desk have the same figure, so a dispatch shows which one it used. One desk keeps correcting the load
of one bus. The other speaks seldom, and then fixes the output of one unit, as it would for an outage.
"""
import json
import random
import threading
import time
from hashlib import sha256

from documents import digest, raw
from record import Record, Verdicts, check

STEP_MW = 0.01
UNUSED = dict.fromkeys(("curves", "ramps", "outages", "ratings", "interfaces", "interchange", "links", "reserves", "obligations", "flows"), [])
UNSURE = 0, 503  # a request with no answer, or this one, may or may not have been stored


class Desks:
    def __init__(self, pool, agent, seed):
        self.pool, self.agent, self.rng = pool, agent, random.Random(f"{seed} {agent}")
        region = json.loads((pool.home / agent / "region.json").read_text())
        self.bus, self.gen = region["buses"][0]["bus"], next((g["gen"] for g in region.get("generators") or [] if g["in_service"]), None)
        self.other_loads_mw = sum(bus["load_mw"] for bus in region["buses"][1:])
        self.sent, self.stop, self.unit_desk = {"loads": 0, "offers": 0}, threading.Event(), threading.Lock()
        self.threads = [threading.Thread(target=job, daemon=True) for job in (self.correct_loads, self.note_when_asked)]
        for thread in self.threads:
            thread.start()

    def put(self, link, desk, n):
        self.sent[desk] += 1
        mw, start_us = round(self.sent[desk] * STEP_MW, 2), time.time_ns() // 1000
        body = ({"loads": [{"bus": self.bus, "mw": mw}]} if desk == "loads"
                else UNUSED | {"offers": [{"gen": self.gen, "pmin": mw, "pmax": mw}] if self.gen else []})
        status, text = self.pool.ask(link, self.agent, "PUT", f"/inputs/{n}", body)
        if status is not None:
            self.pool.note(type="put", party=self.agent, desk=desk, interval=n, start_us=start_us, status=status, text=text, gen=self.gen,
                           mw=mw + self.other_loads_mw * (desk == "loads"))
        return status

    def correct_loads(self):
        """It goes on for half a period after the opening, when it should be turned away. It is at the door as soon as its agent is back."""
        link, status = self.pool.link(self.agent), None
        while not self.stop.wait(self.rng.uniform(0, 0.3) if status else 0.005):
            status = self.put(link, "loads", max(1, self.pool.coming() - (self.pool.phase() < 0.5)))

    def fix_unit(self, n):
        with self.unit_desk:
            return self.put(self.pool.link(self.agent), "offers", n)

    def read_back(self, last: int) -> None:
        link = self.pool.link(self.agent)
        for n in range(1, last + 1):
            status, text = self.pool.ask(link, self.agent, "GET", f"/inputs/{n}")
            self.pool.note(type="opening", party=self.agent, interval=n, opening=json.loads(text).get("opening") if status == 200 else None)

    def note_when_asked(self) -> None:
        """Nothing is ever given again, whatever became of the agent's disk."""
        link = self.pool.link(self.agent)
        while not self.stop.wait(0.3):
            status, text = self.pool.ask(link, self.agent, "GET", "/dispatch")
            if status == 200:
                self.pool.note(type="awaited", party=self.agent, lists=json.loads(text)["inputs"].get("awaited"))


def allowed(requests, n):
    """The requests that interval n may use: the last that got 204, and any after it whose fate is unknown."""
    in_order = sorted((r for r in requests if r["interval"] <= n), key=lambda r: (r["interval"], r["start_us"]))
    last = max((i for i, r in enumerate(in_order) if r["status"] == 204), default=None)
    return [] if last is None else [in_order[last]] + [r for r in in_order[last:] if r["status"] in UNSURE]


@check("desks and dispatches", needs="hazard")
def confirmed_inputs_are_bid(run):
    """A dispatch that covers a region uses the last inputs that its agent confirmed to each desk, and none that it turned
    away, whatever became of its power, its process or its disk. It gives their true date.
    """
    desks = {}
    for r in run.of("put"):
        desks.setdefault((r["party"], r["desk"]), []).append(r)
    for d in run.dispatches:
        n, outputs = d["interval"], {g["gen"]: g["mw"] for g in d["generators"]}
        for part in d["regions"]:
            for desk in ("loads", "offers") if part["region"] not in d["absent"] else ():
                due = allowed(desks.get((f"agent-{part['region']}", desk), []), n)
                if due and (desk == "loads" or due[0]["gen"]):
                    mw = part["load_mw"] if desk == "loads" else outputs[due[0]["gen"]]
                    used = [r for r in due if abs(r["mw"] - mw) < STEP_MW / 3]
                    yield used, f"interval {n} has {mw} MW in region {part['region']}'s {desk}, though {due[0]['mw']:.2f} got 204 for interval {due[0]['interval']}"
                    if used and desk == "loads":
                        yield part["inputs"] == used[0]["interval"], f"interval {n} dates region {part['region']}'s loads of {used[0]['interval']} as {part['inputs']}"


@check("regions and dispatches", needs="hazard")
def commitments_open(run: Record) -> Verdicts:
    """At the end, each agent can still show the inputs behind every commitment that it signed, whatever became of its disk."""
    openings = {(line["party"], line["interval"]): line["opening"] for line in run.of("opening")}
    for d in run.dispatches:
        for r in d["regions"]:
            key = f"agent-{r['region']}", d["interval"]
            if r["region"] not in d["absent"] and key in openings:
                shown = openings[key]
                opened = shown and digest("inputs-commitment", raw(shown["salt"]), sha256(shown["text"].encode()).digest())
                yield opened == r["inputs_commitment"], f"{key[0]} cannot open its commitment of interval {key[1]}"


@check("reads", needs="hazard")
def never_asked_again(run: Record) -> Verdicts:
    """An agent never waits for its inputs to be given again, even on an old or an empty disk."""
    for line in run.of("awaited"):
        yield not line["lists"], f"{line['party']} asked for inputs that it had confirmed"


@check("requests", needs="hazard")
def sound_inputs_are_not_invalid(run):
    """A valid request is confirmed, or is told that it is too late or should be repeated."""
    for r in run.of("put"):
        yield r["status"] in (204, 409, *UNSURE), f"{r['party']} answered {r['status']} {r['text'].strip()}"
