#!/usr/bin/python3
"""Draws markets of two buses in which units ramp at their limits, and has each program solve them.

    survey.py JUDGE COUNT TIELINE...

For each kind of market it prints how many had a shortage or a refusal that is due only to the watts, how many
the judge fails, and how many of those it passes under the first program.
"""
import json, random, subprocess, sys, tempfile
from importlib.machinery import SourceFileLoader
from pathlib import Path

PRICES = {"shortage_price": 5000, "surplus_price": 1000, "line_price_cap": 7000}


def draw(kind, r):
    """Returns the units as (bus, pmax, ramp, c2, c1), the tie's rating, and bus 2's load in each interval."""
    start, ramp = 10 * r.randint(10, 30), r.choice([1, 2, 4])
    rising = lambda ramps: [start + 5 * ramps * t for t in range(4)]
    if kind == "one unit":
        return [(1, 900, ramp, 0, 20)], 0, rising(ramp)
    if kind == "a full tie":
        return [(1, 900, 0, 0, 10), (2, 900, ramp, 0, 20)], 10 * r.randint(2, 8), rising(ramp)
    if kind == "several units":
        count = r.randint(2, 5)
        return [(1, 900, ramp, r.randint(1, 9) / 100, 20) for _ in range(count)], 0, rising(ramp * count)
    # The cheap unit is at its ramp limit in interval 2, and half of a steep offer is taken.
    return [(1, 900, ramp, 0, 20), (2, 1, 0, r.randint(50, 1500), 60)], 0, [start, start + 5 * ramp + .5]


def write(folder, units, rating, loads, prices):
    tables = {"bus": [f"{b} 1 0 0 0 0 1 1 0 230 1 1.1 0.9" for b in (1, 2)],
              "gen": [f"{bus} 0 0 0 0 1 100 1 {pmax} 0 0 0 0 0 0 0 {ramp} 0 0 0 0" for bus, pmax, ramp, _, _ in units],
              "branch": [f"1 2 0 0.1 0 {rating} 0 0 0 0 1 -360 360"],
              "gencost": [f"2 0 0 3 {c2} {c1} 0" for *_, c2, c1 in units]}
    (folder / "case.m").write_text("function mpc = c\nmpc.version = '2';\nmpc.baseMVA = 100;\n" + "".join(
        f"mpc.{name} = [\n" + "".join(row + ";\n" for row in rows) + "];\n" for name, rows in tables.items()))
    (folder / "regions.csv").write_text("bus,region\n1,1\n2,2\n")
    (folder / "loads.csv").write_text("interval,bus,mw\n" + "".join(f"{t},2,{mw}\n" for t, mw in enumerate(loads, 1)))
    (folder / "scenario.json").write_text(json.dumps({"intervals": len(loads)}))
    (folder / "market.json").write_text(json.dumps({"ramp_minutes": 5, **prices}))


def play(judge, program, folder):
    """Returns whether the bug showed, and the judge's verdict, which is None if its solver gave up."""
    out = Path(tempfile.mkdtemp(dir=folder)) / "out"
    subprocess.run([program, "solve", folder, "--out", out], check=True, capture_output=True)
    shown = any(e["status"] != "saved" or json.loads((out / f"dispatches/{e['interval']}.json").read_text()).get("violations")
                for e in json.loads((out / "report.json").read_text())["intervals"])
    try:
        return shown, judge.judge(judge.Workload(folder), out)["ok"]
    except RuntimeError:
        return shown, None


def main(path, count, *programs):
    judge = SourceFileLoader("judge", path).load_module()
    for kind in "one unit", "a full tie", "several units", "a steep offer":
        for name, prices in ("penalty prices", PRICES), ("hard limits", {}):
            results = []
            for seed in range(int(count)):
                with tempfile.TemporaryDirectory() as folder:
                    write(Path(folder), *draw(kind, random.Random(seed)), prices)
                    results.append([play(judge, program, Path(folder)) for program in programs])
            for i, program in enumerate(programs):
                print(f"{kind}, {name}, {program}: shown {sum(bool(r[i][0]) for r in results)},",
                      f"failed {sum(r[i][1] is False for r in results)}, unjudged {sum(r[i][1] is None for r in results)},",
                      f"no longer passed {sum(bool(r[0][1] and not r[i][1]) for r in results)}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
