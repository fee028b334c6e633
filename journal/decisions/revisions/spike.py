#!/usr/bin/env python3
"""Wrong telemetry makes a spike on RTS-GMLC, which the operators correct. It needs the user study's pool.py on the path."""
import os
from pool import *

pool, raw, feed = rts("spike", "--patience", "3s", frozen=True, hour=18, period=6)
BAD = 4


def edit(r: int, n: int, body: dict) -> None:
    if (r, n) == (3, BAD):  # one remote terminal reports South's large gas units at their minimum
        for reading in body["telemetry"]:
            if feed.units[reading["gen"]]["Unit Type"] == "CC":
                true.append(dict(reading))
                reading["mw"] = 170


true, feed.edit = [], edit
feed.go()
pool.outcome(BAD + 1)
span = "--from", BAD, "--to", BAD
before = pool.run("statement", *span).stdout
(pool.dir / "true.json").write_text(json.dumps({"telemetry": true}))
pool.run("correction", "propose", "south", BAD, "true.json", "--reason", "bad telemetry", "--out", "spike.correction", show=True)
for name in "north", "east":
    pool.run("correction", "allow", name, "spike.correction", "--out", f"{name}.leave", show=True)
shown = pool.run("correction", "solve", "north.leave", "east.leave", "--out", "spike.draft", show=True).stdout
for name in "north", "east", "west":
    pool.run("correction", "consent", name, "spike.draft", "--digest", shown.split()[1], "--out", f"{name}.consent")
assert pool.run("correction", "save", "spike.draft", "north.consent", "east.consent", check=False).returncode
path = pool.run("correction", "save", "spike.draft", "north.consent", "east.consent", "west.consent", show=True).stdout.split()[-1]

assert before == pool.run("statement", *span).stdout
revised = pool.run("statement", "--revised", *span)
print(revised.stderr, *[x for i, x in enumerate(revised.stdout.splitlines()) if i == 0 or x.startswith("1,bus,,101,")], sep="\n")
print(pool.run("statement", "--revised", "--agent", "south", *span).stderr)
print(*pool.run("export", "prices", "--revised", *span).stdout.splitlines()[:2], sep="\n")

(pool.dir / "revision.json").write_text(json.dumps(pool.get(path)[1]))
(pool.dir / "dispatch.json").write_text(json.dumps(pool.outcome(BAD)))
for r in pool.regions:
    (pool.dir / f"{r}.export").write_text(pool.run("export", "inputs", BAD, "--agent", NAMES[r]).stdout)
truth, = (pool.dir / "south/corrections").iterdir()
pool.run("verify", "dispatch.json", "revision.json", "1.export", "3.export", truth, show=True)
pool.run("solve", "--pool", "pool.json", "revision.json", "1.export", "2.export", truth, "4.export", "--out", "rerun", show=True)
subprocess.run([os.environ["VERIFY_REVISION"], "pool.json", pool.fingerprint, "dispatch.json", "revision.json"], cwd=pool.dir, check=True)
pool.run("audit", "site-2", show=True)
