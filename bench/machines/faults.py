"""The faults of `links`. Each row of the journal's table is a list of blows, and a blow strikes some parties for a time."""
import math
import random

SITE_OF_REPLICA = {1: 0, 2: 1, 3: 2, 4: 0, 5: 2}  # the client is on site 1


def site_of(party):
    role, number = party.split("-")
    return SITE_OF_REPLICA[int(number)] if role == "replica" else (int(number) - 1) % 3


def blows(row, at_s, long_s, hosts, buses):
    """`hosts` maps parties to machines and `buses` regions to their sizes. Times count from the opening, and a lasting fault holds until `long_s`."""
    def cut(parties, since=at_s, until=long_s, **more):
        return {"parties": parties, "from_s": since, "until_s": until, **more}

    def power(parties, for_s, **more):
        return cut(parties, until=at_s + for_s, kill=True, **more)

    def beside(party):
        return [p for p in hosts if hosts[p] == hosts[party]]

    def spared(parties):
        """As many as the quorum can spare."""
        return [p for p in parties if p.startswith("replica")] + [p for p in parties if p.startswith("agent")][:(len(buses) - 1) // 3]

    sites = [[p for p in hosts if site_of(p) == site] for site in range(3)]
    replicas = [p for p in hosts if p.startswith("replica")]
    some = [f"agent-{r}" for r in random.Random(1).sample(sorted(buses), min(26, len(buses) // 4))]
    return {
        "calm": [],
        "leader": [cut(replicas, only_leader=True)],
        "small": [cut([f"agent-{min(buses, key=lambda r: (abs(buses[r] - 15), r))}"])],
        "largest": [cut([f"agent-{max(buses, key=buses.get)}"])],
        "several": [cut(some)],
        "site": [cut(sites[2])],
        "site-gone": [cut(spared(sites[2]), until=math.inf)],
        "first-gone": [cut(spared(sites[0]), until=math.inf)],
        "split": [cut(sites[0], peers=sorted({hosts[p] for p in sites[2]}))],
        "blink": [cut(some, until=at_s + 2)],
        "site-blink": [cut(sites[2], until=at_s + 2)],
        "power": [power(replicas, 6)],
        "kept": [cut(["replica-3"], since=-5), power(["replica-1"], 6)],
        "empty": [cut(["replica-3"], since=-5), power(["replica-1"], 6, empty=True)],
        "old": [power(["replica-1"], 6, old=True)],
        "agent-power": [power(beside("agent-1"), 4)],
        "ahead": [cut(beside("replica-1"), ahead_s=90)],
        "behind": [cut(beside("replica-1"), ahead_s=-90)],
        "agents-behind": [cut(beside("agent-1"), ahead_s=-90)],
    }[row]


def hindered(blows):
    """The regions that may be absent: those that could reach no replica for more than 2 s."""
    return {int(p[6:]) for b in blows if b["until_s"] - b["from_s"] > 2.001 and "peers" not in b for p in b["parties"] if p.startswith("agent")}
