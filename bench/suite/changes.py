"""Fresh inputs for published grids."""
import json
import random
import re


def matrix(workload, name):
    text = re.sub(r"%.*", "", (workload / "case.m").read_text(errors="replace"))
    body = re.search(rf"mpc\.{name}\s*=\s*\[(.*?)\]", text, re.S)[1]
    return [list(map(float, row.split())) for row in re.split(r"[;\n]", body) if row.split()]


def rows(path):
    return [line.split(",") for line in path.read_text().splitlines()[1:]] if path.exists() else []


def write(path, header, lines):
    path.write_text("".join(",".join(map(str, line)) + "\n" for line in [[header], *lines]))


def regions_of(workload):
    return {int(bus): int(region) for bus, region in rows(workload / "regions.csv")}


def drift(bench, original, intervals, **scenario):
    """A published workload, and after its own intervals fresh ones. In each, the loads of four zones move by 0.5 to 2%,
    and those of one region in fifty by up to 5%. They stay near the last published ones, and mostly below."""
    published = json.loads((original / "scenario.json").read_text())["intervals"]
    workload, rng = bench.vary(original, intervals=intervals, **scenario), bench.random
    (workload / "expected.json").unlink(missing_ok=True)
    region, lines = regions_of(workload), [line for line in rows(workload / "loads.csv") if int(line[0]) <= published]
    loads = {int(bus[0]): bus[2] for bus in matrix(workload, "bus")}
    loads |= {int(bus): float(mw) for _, bus, mw in sorted(lines, key=lambda line: int(line[0]))}
    count, zones = max(region.values()), [1] * 4
    for n in range(published + 1, intervals + 1):
        steps = [rng.choice((-1, 1)) * rng.uniform(0.005, 0.02) for _ in zones]
        zones = [scale + step if 0.95 <= scale + step <= 1 else scale - step for scale, step in zip(zones, steps)]
        local = {r: rng.uniform(0.95, 1) for r in rng.sample(range(1, count + 1), max(1, count // 50))}
        lines += [(n, bus, round(mw * zones[(region[bus] - 1) * 4 // count] * local.get(region[bus], 1), 4)) for bus, mw in loads.items() if mw]
    write(workload / "loads.csv", "interval,bus,mw", lines)
    return workload


def eight_intervals(workload, seed):
    """Write the changes for a bare case. In 2, 3 and 8 the loads of four zones move by up to 2%. In 4 a large generator
    goes out, and in 5 three lines. In 6 a fifth of the offers change by up to 20%. In 7 the generator and the lines
    return, and loads fall by 5%. Some of these intervals are infeasible."""
    rng, region = random.Random(seed), regions_of(workload)
    buses, gens, branches, costs = (matrix(workload, name) for name in ("bus", "gen", "branch", "gencost"))
    count, zones, loads = max(region.values()), [1] * 4, []
    for n in (2, 3, 7, 8):
        zones = [scale * (0.95 if n == 7 else 1 + rng.choice((-1, -1, 1)) * rng.uniform(0.005, 0.02)) for scale in zones]
        loads += [(n, int(b[0]), round(b[2] * zones[(region[int(b[0])] - 1) * 4 // count], 4)) for b in buses if b[2] and b[1] != 4]
    write(workload / "loads.csv", "interval,bus,mw", loads)

    def offer(i):
        return gens[i][9], gens[i][8], *([0, 0] + costs[i][4:4 + int(costs[i][3])])[-3:-1]

    running = [i for i, gen in enumerate(gens) if gen[7] > 0 and gen[8] > gen[9]]
    large = rng.choice(sorted(running, key=lambda i: -gens[i][8])[:10])
    changed = sorted(rng.sample([i for i in running if i != large], len(running) // 5))
    write(workload / "offers.csv", "interval,gen,pmin,pmax,c2,c1", [
        (4, large + 1, 0, 0, *offer(large)[2:]),
        *((6, i + 1, *offer(i)[:3], round(offer(i)[3] * rng.uniform(0.8, 1.2), 4)) for i in changed),
        (7, large + 1, *offer(large)),
    ])

    degree = dict.fromkeys((b[0] for b in buses), 0)
    for branch in branches:
        for end in branch[:2]:
            degree[end] += branch[10] > 0
    meshed = [i for i, b in enumerate(branches) if b[10] > 0 and min(degree[b[0]], degree[b[1]]) > 3]
    lost = sorted(rng.sample(meshed, min(3, len(meshed))))
    write(workload / "outages.csv", "interval,branch,status", [(n, i + 1, status) for n, status in ((5, 0), (7, 1)) for i in lost])
