"""Where an interval's time and the leader's bytes go, from a drill's record.

    python3 bench/suite/steps.py RESULT [INTERVAL ...]

A step ends when the proxy has the last agent's frame, so the steps add up to the interval.
"""
import bisect
import collections
import json
import statistics
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

Line = dict[str, Any]
Interval = dict[str, list[Line]]  # the record's lines, by the kind of frame or event
Moments = list[tuple[str, int]]
SENT, DELIVERED = "start_us", "time_us"


def read_intervals(result: Path) -> list[Interval]:
    with open(result / "record.jsonl") as record:
        lines = [json.loads(line) for line in record if '"type":"inputs"' not in line]
    outcomes = [line for line in lines if line["type"] == "outcome"]
    openings = [outcome[SENT] for outcome in outcomes]
    intervals: list[Interval] = [collections.defaultdict(list) for _ in outcomes]
    for line in sorted(lines, key=lambda line: line.setdefault(SENT, line[DELIVERED])):
        if (i := bisect.bisect_right(openings, line[SENT]) - 1) >= 0:
            kind = line["kind"] if line["type"] == "frame" else line.get("event") or line["type"]
            intervals[i][kind].append(line)
    return intervals


def earliest(frames: Iterable[Line], end: str) -> list[Line]:
    """The first of these frames from or to each agent."""
    found: dict[str, Line] = {}
    for frame in frames:
        if frame[end].startswith("agent"):
            found.setdefault(frame[end], frame)
    return list(found.values())


def trip(name: str, frames: list[Line]) -> Moments:
    return [(name, max(f[SENT] for f in frames)), ("wire", max(f[DELIVERED] for f in frames))] if frames else []


def between(frames: list[Line], start: int, end: int) -> list[Line]:
    return [frame for frame in frames if start <= frame[SENT] < end]


def rounds_of(lines: Interval) -> list[list[Line]]:
    """The frames that began each round, in order."""
    rounds = collections.defaultdict(list)
    for frame in sorted(lines["Round"] + lines["Update"] + lines["Final"], key=lambda frame: frame[SENT]):
        if frame["header"]["interval"] == lines["outcome"][0]["interval"]:
            rounds[frame["header"]["digest"]].append(frame)
    return list(rounds.values())


def phases(lines: Interval) -> Iterator[tuple[str, Moments]]:
    outcome, rounds = lines["outcome"][0], rounds_of(lines)
    leader, starts, read = rounds[0][0]["from"], [frames[0][SENT] for frames in rounds], outcome[DELIVERED]

    def reports(start: int, end: int) -> Moments:
        sent = earliest((f for f in between(lines["Report"], start, end) if f["to"] == leader), "from")
        return trip("agents", sent) + [("leader", end)]

    # Intervals run back to back, so agents may still be verifying the last dispatch. A pool on a clock never waits so.
    told = [event[DELIVERED] for event in between(lines["saved"], 0, starts[0]) if event["self"].startswith("agent")]
    yield "open", [("notice", max(told, default=0)), *reports(outcome[SENT], starts[0])]
    for frames, start, end in zip(rounds, starts, starts[1:] + [read], strict=True):
        final = end == read
        certificates = between(lines["Lock" if final else "Certificate"], start, end)
        certified = certificates[0][SENT] if certificates else start
        shares = earliest(between(lines["Share"], start, certified), "from")
        signing = trip("send", earliest(frames, "to")) + trip("sign", shares) + [("certify", certified)]
        if final:
            yield "final", signing
        else:
            yield "rounds", signing + trip("send", earliest(certificates, "to")) + reports(certified, end)
    saves = [event for event in between(lines["saved"], certified, read) if event["self"].startswith("replica")]
    saved = saves[0][DELIVERED] if saves else read
    confirmations = earliest((f for f in lines["Confirmation"] if certified < f[DELIVERED] <= saved), "from")
    receipts = earliest(between(lines["Receipts"] or lines["Lock"], certified, saved), "to")
    yield "commit", trip("receipts", receipts) + trip("confirm", confirmations) + [("ledger", saved), ("read", read)]


def milliseconds(lines: Interval) -> dict[tuple[str, str], float]:
    """Each step's time, added up over the rounds. One that ended before the step ahead of it takes none."""
    now, spent = lines["outcome"][0][SENT], collections.defaultdict[tuple[str, str], float](float)
    for phase, moments in phases(lines):
        for step, at in moments:
            spent[phase, step] += max(0, at - now) / 1000
            now = max(now, at)
    return spent


def leader_bytes(lines: Interval) -> dict[str, int]:
    """What the first leader sent, by the kind of frame, until the next interval opened."""
    leader = rounds_of(lines)[0][0]["from"]
    return {kind: sum(f.get("bytes", 0) for f in frames if f.get("from") == leader) for kind, frames in lines.items()}


def means(intervals: list[Interval]) -> dict[str, dict[str, float]]:
    """Milliseconds, by phase and step."""
    spent: dict[str, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
    for lines in intervals:
        for (phase, step), ms in milliseconds(lines).items():
            spent[phase][step] += ms / len(intervals)
    return spent


def describe(intervals: list[Interval]) -> list[str]:
    spent, sent, count = means(intervals), collections.Counter[str](), len(intervals)
    for lines in intervals:
        sent.update(leader_bytes(lines))
    total = sum(ms for steps in spent.values() for ms in steps.values())
    rounds = statistics.mean(len(rounds_of(lines)) for lines in intervals)
    text = [f"mean of {count}: {total:.0f} ms, {rounds:.1f} rounds"]
    for phase, steps in spent.items():
        text.append(f" {phase}: " + ", ".join(f"{step} {ms:.0f}" for step, ms in steps.items()))
    kinds = ", ".join(f"{kind} {size / count / 1e6:.1f}" for kind, size in sent.most_common(4))
    return text + [f" leader MB out {sum(sent.values()) / count / 1e6:.1f}: {kinds}"]


if __name__ == "__main__":
    played = read_intervals(Path(sys.argv[1]))
    print("\n".join(describe([played[int(n) - 1] for n in sys.argv[2:]] or played[1:])))
