"""Adds batteries to a workload whose case has ten columns in mpc.gen, as activsg70k-400 does.

  add_stores.py WORKLOAD COUNT SEED

They have about 5% of its load, at buses that have some. Each worth passes through the usual prices,
so many are marginal.
"""
import random
import re
import sys
from pathlib import Path

folder, count, draw = Path(sys.argv[1]), int(sys.argv[2]), random.Random(int(sys.argv[3]))
case = (folder / "case.m").read_text()


def table(name: str) -> re.Match[str]:
    found = re.search(rf"mpc\.{name} = \[\n(.*?)\];", case, re.DOTALL)
    assert found
    return found


loads = {row[0]: float(row[2]) for row in map(str.split, table("bus")[1].splitlines())
         if float(row[2]) > 0 and row[1] != "4"}
first, buses, mean_mw = len(table("gen")[1].splitlines()) + 1, sorted(loads), 0.05 * sum(loads.values()) / count
rows = {"gen": "", "gencost": ""}
files = {"stores": "interval,gen,min_mwh,max_mwh,charge,discharge\n", "energy": "interval,gen,mwh\n",
         "worth": "interval,gen,mwh,price\n", "curves": "interval,gen,mw,price\n"}
for gen in range(first, first + count):
    mw = round(mean_mw * draw.uniform(0.2, 1.8), 1)
    full, worth = round(mw * draw.choice([0.5, 1, 2, 4]), 1), draw.uniform(15, 35)
    rows["gen"] += f"\t{draw.choice(buses)}\t0\t0\t0\t0\t1\t100\t1\t{mw}\t{-mw};\n"
    rows["gencost"] += "\t2\t0\t0\t3\t0\t0\t0;\n"
    files["stores"] += f"1,{gen},{0.1 * full:.2f},{full},{draw.uniform(0.9, 0.96):.2f},{draw.uniform(0.9, 0.96):.2f}\n"
    files["energy"] += f"1,{gen},{full * draw.uniform(0.1, 1):.2f}\n"
    files["worth"] += "".join(f"1,{gen},{share * full:.2f},{times * worth:.2f}\n"
                              for share, times in ((0.1, 4), (0.4, 1.2), (1, 0.6)))
    files["curves"] += f"1,{gen},0,-2\n1,{gen},0,2\n"
for name, more in rows.items():
    at = table(name).end(1)
    case = case[:at] + more + case[at:]
(folder / "case.m").write_text(case)
for name, text in files.items():
    (folder / f"{name}.csv").write_text(text)
