"""Gives a market with penalty prices reserves, losses, HVDC links, named contingencies and units that may be lost.

It has random numbers of its own, and leaves the older seeds alone, so that a seed that once failed keeps its meaning.
"""
import json
import random
import re
from pathlib import Path

from documents import Json
from limits import BASE_PRICES
from tables import read_case, write_rows

FIRST_SEED = 200_001
PRODUCTS = [
    {"name": "regulation up", "direction": "up", "minutes": 5, "counts_toward": [2], "shortfall": [[1, 400]]},
    {"name": "spinning", "direction": "up", "minutes": 10, "shortfall": [[0.1, 300], [1, 850]]},
    {"name": "regulation down", "direction": "down", "minutes": 5, "shortfall": [[1, 250]]},
]
BUS, LOAD = 0, 2
PMAX = 8
FROM, TO, RESISTANCE, REACTANCE, IN_SERVICE = 0, 1, 2, 3, 10
SWEEPS = 300


def write_table(folder: Path, name: str, rows: list[list[float]]) -> None:
    """Adds a table to the case, in place of any of that name."""
    text = re.sub(rf"mpc\.{name}\s*=\s*\[.*?\];?", "", (folder / "case.m").read_text(), flags=re.S)
    lines = [" ".join(f"{v:.12g}" for v in row) + ";" for row in rows]
    (folder / "case.m").write_text("\n".join([text, f"mpc.{name} = [", *lines, "];\n"]))


def add_reserves(rng: random.Random, folder: Path, regions: int, intervals: int) -> Json:
    """Whole dollars make offers tie. Now and then a region asks for more than the pool has."""
    sizes = [max(row[PMAX], 0) for row in read_case(folder, "gen")]
    zones = [set(rng.sample(range(len(sizes)), len(sizes) // rng.choice([2, 5]))) for _ in range(2)]
    write_table(folder, "reserves.zones", [[gen in zone for gen in range(len(sizes))] for zone in zones])
    capacities = [sum(sizes), *(sum(sizes[gen] for gen in zone) for zone in zones)]
    offers, obligations = [], []
    for n in range(1, intervals + 1):
        for product in range(1, len(PRODUCTS) + 1):
            for gen, mw in enumerate(sizes, 1):
                if rng.random() < (0.6 if n == 1 else 0.05):
                    price = round(rng.uniform(0, 12), rng.choice([0, 2]))
                    offers.append([n, gen, product, round(mw * rng.choice([0.05, 0.2, 1]), 1), price])
            for zone, mw in enumerate(capacities):
                for region in range(1, regions + 1):
                    if rng.random() < (0.5 if n == 1 else 0.05):
                        share = rng.uniform(0, 0.06) / regions if rng.random() > 0.3 / regions else 0.3
                        obligations.append([n, region, zone, product, round(mw * share, 1)])
    write_rows(folder / "reserves.csv", "interval,gen,product,mw,price", offers)
    write_rows(folder / "obligations.csv", "interval,region,zone,product,mw", obligations)
    return {"reserves": PRODUCTS}


def rough_flows(folder: Path) -> list[float]:
    """Each branch's flow if every unit ran at the same share of its size, by a few sweeps of Gauss and Seidel."""
    gens, branches = read_case(folder, "gen"), read_case(folder, "branch")
    injection = {row[BUS]: -row[LOAD] for row in read_case(folder, "bus")}
    share = -sum(injection.values()) / sum(row[PMAX] for row in gens)
    for row in gens:
        injection[row[BUS]] += share * row[PMAX]
    strengths = [row[IN_SERVICE] / max(row[REACTANCE], 1e-4) for row in branches]
    near: dict[float, list[tuple[float, float]]] = {}
    for row, strength in zip(branches, strengths, strict=True):
        for here, there in ((FROM, TO), (TO, FROM)) if strength else ():
            near.setdefault(row[here], []).append((row[there], strength))
    angle = dict.fromkeys(injection, 0.0)
    for _ in range(SWEEPS):
        for bus, lines in near.items():
            angle[bus] = (injection[bus] + sum(angle[far] * b for far, b in lines)) / sum(b for _, b in lines)
    return [(angle[row[FROM]] - angle[row[TO]]) * b for row, b in zip(branches, strengths, strict=True)]


def add_losses(rng: random.Random, folder: Path, intervals: int) -> Json:
    """Most points are near the flows. A few are 0, or point the wrong way."""
    branches, flows = read_case(folder, "branch"), rough_flows(folder)
    for row in branches:
        row[RESISTANCE] = row[RESISTANCE] or round(abs(row[REACTANCE]) * rng.uniform(0, 0.3), 6)
    write_table(folder, "branch", branches)
    points = [[n, branch, round(mw * rng.choice([1, 1, 1, 1, 0.8, 1.2, 0, -0.5]), 1)]
              for n in range(1, intervals + 1) for branch, mw in enumerate(flows, 1) if n == 1 or rng.random() < 0.2]
    write_rows(folder / "flows.csv", "interval,branch,mw", points)
    return {"loss_price_cap": 10000}


def add_links(rng: random.Random, folder: Path) -> None:
    """One runs both ways. The other has losses, and so runs one way."""
    buses = [row[BUS] for row in read_case(folder, "bus")]
    write_table(folder, "dcline", [[*rng.sample(buses, 2), 1, 0, 0, 0, 0, 1, 1, least, 50, 0, 0, 0, 0, 0, loss]
                                   for least, loss in ((-50, 0), (0, 0.02))])


def named_contingencies(rng: random.Random, folder: Path) -> list[Json]:
    """Branches that meet, branches anywhere, the largest units, two units at once, and a unit with one of its lines."""
    gens, branches = read_case(folder, "gen"), read_case(folder, "branch")
    large = sorted(range(1, len(gens) + 1), key=lambda gen: -gens[gen - 1][PMAX])[:6]

    def lines_at(bus: float) -> list[int]:
        return [branch for branch, row in enumerate(branches, 1) if bus in (row[FROM], row[TO])]

    members: list[Json] = [{"branches": lines_at(row[FROM])[:rng.randint(2, 3)]} for row in rng.sample(branches, 4)]
    members += [{"branches": rng.sample(range(1, len(branches) + 1), 3)} for _ in range(2)]
    members += [{"gens": [gen]} for gen in large[:3]] + [{"gens": sorted(large[3:5])}]
    members += [{"gens": [large[-1]], "branches": lines_at(gens[large[-1] - 1][BUS])[:1]}]
    return [{"name": f"outage {i}"} | lost for i, lost in enumerate(members, 1)]


def add(seed: int, folder: Path, regions: int, intervals: int) -> None:
    rng, path = random.Random(f"products {seed}"), folder / "market.json"
    market = json.loads(path.read_text()) if path.exists() else {}
    if seed < FIRST_SEED or not BASE_PRICES <= set(market):
        return
    market |= add_reserves(rng, folder, regions, intervals) | add_losses(rng, folder, intervals)
    market["named_contingencies"] = named_contingencies(rng, folder)
    market.setdefault("contingency_price_cap", 2000)
    add_links(rng, folder)
    path.write_text(json.dumps(market))
