"""Gives half of all seeds a market: offer curves, ramp rates, telemetry and penalty prices.

It has random numbers of its own, so that a seed's grid and faults are the same with or without one.
"""
import json
import random

from tables import read_case, read_rows, set_load, write_rows

USUAL_PRICES = {"shortage_price": 5000, "surplus_price": 1000, "line_price_cap": 7000}


def curve(rng, pmin, pmax, price):
    """Steps, slopes or both, around the price of the case. Whole dollars make some offers tie."""
    points, steps, digits = rng.choice([1, 2, 4, 10, 20, 64]), rng.choice([0, 0.5, 1]), rng.choice([0, 2, 2])
    rows = []
    for mw in sorted(round(rng.uniform(pmin, pmax), 1) for _ in range(points)):
        if rng.random() < steps:
            rows.append([mw, round(price, digits)])
        price += rng.uniform(0, 40 / points)
        rows.append([mw, round(price, digits)])
    return rows[:points]


def add_offers(rng, folder, intervals, gentle):
    """Under hard limits the ramps must be `gentle` on the pool: slow units are few, and no telemetry is wild."""
    curves, ramps, telemetry = [], [], []
    for gen, (row, cost) in enumerate(zip(read_case(folder, "gen"), read_case(folder, "gencost")), 1):
        pmax, pmin, price = row[8], row[9], cost[2 + int(cost[3])] if cost[0] == 2 and cost[3] > 1 else 30
        for n in range(1, intervals + 1):
            if rng.random() < (0.7 if n == 1 else 0.03):
                curves += [[n, gen, *point] for point in curve(rng, pmin, pmax, price)]
            if rng.random() < (0.03 if n > 1 else 0.2 if gentle else 0.9):
                ramps.append([n, gen, *(round(max(pmax - pmin, 0) * rng.choice([0, 0.002, 0.01, 0.05]), 2) for _ in range(2))])
            if not gentle and rng.random() < 0.05:
                telemetry.append([n, gen, round(rng.uniform(pmin - 5, pmax + 5), 1)])
    for name, header, rows in (("curves", "mw,price", curves), ("ramps", "up,down", ramps), ("telemetry", "mw", telemetry)):
        write_rows(folder / f"{name}.csv", f"interval,gen,{header}", sorted(rows, key=lambda row: row[0]))


def add(seed, folder, intervals, whole=False):
    """Of the markets, one in four keeps every limit hard, so that units also have to ramp on after a refusal.
    With `whole`, there is always a market, and it has penalty prices.
    """
    rng = random.Random(f"market {seed}")
    if rng.random() < 0.5 and not whole:
        return
    other_prices = {name: rng.choice([250, 1000, 2000, 5000]) for name in USUAL_PRICES}
    prices = rng.choice([{}, USUAL_PRICES, USUAL_PRICES, other_prices]) or (USUAL_PRICES if whole else {})
    (folder / "market.json").write_text(json.dumps({"ramp_minutes": rng.choice([1, 5, 5])} | prices))
    add_offers(rng, folder, intervals, gentle=not prices)
    for n in rng.sample(range(1, intervals + 1), rng.randint(0, 2) if prices else 0):
        set_load(folder, n, rng.choice(read_rows(folder / "regions.csv"))[0], rng.choice([1e4, 1e6, 1e8, -1e6]))
