# Permanent numbers, cables and format 5, as a user meets them

A model that wrote none of that code played real pools of four agents and three replicas, with a period of 2 s, from 34ff01c2 to 5aca7f49. It read the code for leads first.
Each find repeated on unchanged programs, and passes with `--control`, which leaves its trigger out. The grids had about ten buses, and no independent solver checked a dispatch.

## What held

- **The step from e9d505af.** Plans by request and by file came into force after it. Past bids were the same, and their exports verified.
  A member that was absent converted later. So did an agent's folder with a backup from before the switch, and a standby, which took over with the inputs that were given since.
  Another standby from before the switch took over after a new model with shuffled rows. A replica's old folder caught up, and passed `audit`.
- **Cables.** Four random plays of 31 intervals had ramps, crossed limits, outages and an absent end, one with N-1 and one with losses. Each interval was rerun from its exports, and passed `verify` and `verify.py`. Statements' ties and exchanges came to 0.
- **An absent region whose file changed** kept its set points, with shuffled and turned lines, a turned link, an interface, a moved unit and a split bus. Back again, it had its plans, and its unit's lowered rating.
- **`GI` and `GJ`** followed a line's status through a turn, a shuffle and an input.

## Mended

### A cable that stayed at rest

`starts_backward` follows the sign of the case's `PF`, and swapped an end's turns for good. Once one end had loaded a newer case, each closed the other's way, and the cable stayed at 0 MW. The report said that nothing had changed.
It now counts only in interval 1. `TestACableAtRestIsOfferedEachWayThoughItsEndsCasesDifferOnItsFlow`.

```python
from pool import *
cable = lambda pf: matpower(more=f"mpc.dcline = [31 11 1 {pf} 0 0 0 1 1 -80 80 0 0 0 0 0 0.05];\n")
found("1.m", cable(20))
amend(recut([1], "2.m", cable(30 if CONTROL else -20)))
put(links=[{"link": 1, "status": False}]), put(links=[{"link": 1, "status": True}])
print("the cable carries", ahead()["links"][0]["mw"], "MW, and should carry -76")
```

### An undone hand-over

The next file took its entries from the newest one, even if that still waited. So what had never left was marked as taken over: its inputs stopped counting, and the region sat out.
Undoing a retirement and a return ran a unit that was off at 200 MW. What the file in force lists now keeps that file's entry. `TestWhatNeverLeavesKeepsItsInputs`.

```python
from pool import *
grid = dict(gens=GENS + [(13, 200, 5)], buses=BUSES | {13: 10}, lines=LINES + [(12, 13, 400), (13, 21, 100)])
found("1.m", matpower(**grid))
put(offers=[{"gen": 6, "status": False}])
amend(recut([1, 2], "2.m", matpower(**grid, areas={} if CONTROL else {13: 2}), "--first-interval", 500), "--first-interval", 500)
print("absent:", amend({1: "a1/region.json", 2: "a2/region.json"}, "--early")["absent"], "and none should be")
```

### Bars that swapped when their coupler opened

Closed, the bar with the most loads was the bus. Open, it was that with the most terminals. The loads in force changed sides, and 10 MW were shed at $5,000. 5aca7f49 has one rule for both.

```python
from pool import *
found("1.raw", raw())
put(loads=[{"bus": b["bus"], "mw": b["load_mw"]} for b in json.load(open("a1/region.json"))["buses"]])
print("violations:", amend(recut([1, 2, 3, 4], "2.raw", raw(coupler=int(CONTROL)))).get("violations"), "and there should be none")
```

### A leakage that was counted twice

A line's status was edited in `region.json`, which left its leakage in the shunt. An input that closed it added that again: 115 and 120 MW. Since 5aca7f49 the file says which leakages a shunt has.

```python
from pool import *
found("1.raw", raw())
if CONTROL:
    put(outages=[{"branch": "11-12-1", "status": False}])
else:
    stop("a1")
    file = json.load(open("a1/region.json"))
    next(l for l in file["lines"] if l["from"] == 11)["in_service"] = False
    json.dump(file, open("a1/region.json", "w"))
    start("a1")
print(mw(ahead()), "MW with the line out, and", mw(put(outages=[{"branch": "11-12-1", "status": True}])), "with it in, for 110 and 115")
```

## Mended later

The matcher now asks about a bus whose bars are parted otherwise. The other two were [of one kind](../decisions/inputs-by-permanent-numbers.md#a-file-that-does-not-come-when-it-was-meant-to).

### Bars that swap when lines are switched

W33. Two lines go to the second bar, which then has the most terminals, and becomes bus 12. The matcher keeps a bus by its name and number, so the first bar's 100 MW go to the second.
It asks about `12/1`, and does not offer the true answer, which is 12. With `new`, that has no load, and the units make 105 MW.

```python
from pool import *
found("1.raw", raw())
if not CONTROL:  # a feed repeats the case's own loads
    put(loads=[{"bus": b["bus"], "mw": b["load_mw"]} for b in json.load(open("a1/region.json"))["buses"]])
switched = re.sub(r"12, 1, 'B', (31|41)", r"12, 2, 'B', \1", raw())
after = amend(recut([1, 2, 3, 4], "2.raw", switched, new=True))
print("the units make", mw(after), "MW, for 115. The case has", {b["bus"]: b["load_mw"] for b in json.load(open("a1/region.json"))["buses"]})
```

### A postponed model loses its inputs

W32. The manual says that inputs wait for a postponed change. But `models.options` takes whatever any earlier roster had for having served, so new equipment is "back", with a later `inputs_from`. The unit makes 200 MW.
`pool.json` does not say whether an amendment with no first interval came before the one that it undid was due. The ledger does.

```python
from pool import *
more, soon = matpower(gens=GENS + [(12, 200, 5)]), lambda: ["--first-interval", ahead(1)["interval"] + 12]
found("1.m", matpower())
when = soon()
amend(recut([1], "2.m", more, *when), *when)
put(when[1], offers=[{"gen": 6, "pmin": 0, "pmax": 11}])
if not CONTROL:
    amend(recut([1], "undo.json", open("a1/region.json").read()), "--early")
    when = soon()
    amend(recut([1], "3.m", more, *when), *when)
print("the new unit makes", mw(get(f"intervals/{when[1] + 1}"), 6), "MW, and has offered 11")
```

### A model that comes sooner than it was cut for

W31. `recut` fixes `inputs_from`, and nothing compares that with the amendment's first interval. The unit makes 200 MW.
By reading, it can be too early as well: a file that is enrolled without `recut` is matched for the next interval, whatever the amendment's.

```python
from pool import *
whole = matpower(gens=GENS + [(12, 200, 5)])
found("1.m", whole)
amend(recut([1], "2.m", matpower()))
amend(recut([1], "3.m", whole, *[] if CONTROL else ["--first-interval", 500]))
print("the unit that is off makes", mw(put(offers=[{"gen": 6, "status": False}]), 6), "MW")
```

## Smaller things

- Undoing a waiting change takes `--early`, which the procedure now says. If it moved a unit and changed its figures, it also takes `recut` and an answer.
- Once the interval of an undone model had passed, `warnings` did not name the inputs that had been given for it.
- The report prints each warning about an input that will not count twice.

## Not tried

Gateways and a new model of the outside, where by reading an undo still resets their inputs. Names that pass, newcomers, reserves, ADMM, formats 1 to 3, and a switch while an amendment waits.

## The harness

Save it as `pool.py`, and run a script beside it as `python3 SCRIPT PROGRAM PORT [--control]`. It uses 25 ports of the loopback from `PORT` on.

```python
import atexit, json, os, re, subprocess, sys, tempfile, time, urllib.request

PROGRAM, PORT, CONTROL = os.path.abspath(sys.argv[1]), int(sys.argv[2]), "--control" in sys.argv
AGENTS, SITES, running = ["a1", "a2", "a3", "a4"], ["s1", "s2", "s3"], {}
GENS = [(11, 400, 15), (12, 300, 20), (21, 400, 22), (31, 400, 40), (41, 400, 25)]  # bus, pmax, c1
BUSES = {11: 20, 12: 100, 21: 30, 22: 150, 31: 10, 32: 200, 41: 40, 42: 120}
LINES = [(11, 12, 400), (21, 22, 400), (31, 32, 400), (41, 42, 400), (12, 21, 90), (22, 31, 60), (32, 41, 60), (42, 11, 150)]
folder = tempfile.TemporaryDirectory()
os.chdir(folder.name)
atexit.register(lambda: [stop(p) for p in list(running)])

def matpower(gens=GENS, buses=BUSES, lines=LINES, areas={}, more=""):
    table = lambda name, rows: f"mpc.{name} = [" + "; ".join(rows) + "];\n"
    return ("mpc.baseMVA = 100;\n" + table("bus", [f"{b} {3 if b == 11 else 1} {mw} 0 0 0 {areas.get(b, b // 10)}" for b, mw in buses.items()])
            + table("gen", [f"{b} 0 0 0 0 1 100 1 {mw} 0" for b, mw, _ in gens]) + table("gencost", [f"2 0 0 3 0.02 {c} 0" for *_, c in gens])
            + table("branch", [f"{f} {t} 0 0.1 0 {mw} 0 0 0 0 1" for f, t, mw in lines]) + more)

def raw(coupler=1):
    """Bus 12 has two bars. The first has four lines and 100 MW, and the second a line and two loads of 5 MW. Line 11-12 leaks 5 MW."""
    units, lines = [11, 13, 21, 31, 41], [(11, 12), (13, 12), (12, 21), (12, 31), (12, 41)]
    return "\n".join(["0, 100.0, 35", "", "", "0", *[f"{b}, 'B{b}', 230.0, {3 if b == 11 else 2}, {b // 10}" for b in [12] + units], "0",
        "12, '1', 1, 1, 1, 100.0", "12, '2', 1, 1, 1, 5.0", "12, '3', 1, 1, 1, 5.0", "0", "0",
        *[f"{b}, '1', 0.0, 0.0, 99.0, -99.0, 1.0, 0, 0, 100.0, 0.0, 1.0, 0.0, 0.0, 1.0, 1, 100.0, 300.0, 0.0" for b in units], "0",
        *[f"{i}, {j}, '1', 0.0, 0.1, 0.0, '', " + "90.0, " * 12 + f"{0.05 * (i == 11)}, 0.0, 0.0, 0.0, 1" for i, j in lines], *"0" * 16,
        "1, 'TOWN', 0.0, 0.0, 0.1", "1, 'A', 12, 1", "2, 'B', 12, 1", "0", f"1, 2, '1', 'COUPLER', 2, {coupler}, 1, 0.0001, 70.0, 70.0, 70.0", "0",
        *[f"12, 1, 'B', {b}, '1'" for b in (11, 21, 31, 41)], "12, 1, 'L', '1'", "12, 2, 'B', 13, '1'", "12, 2, 'L', '2'", "12, 2, 'L', '3'", "0", "0", "Q", ""])

def run(*args, check=True):
    done = subprocess.run([PROGRAM, *map(str, args)], capture_output=True, text=True, input="")
    assert not (check and done.returncode), done.stderr
    return done

def start(party):
    running[party] = subprocess.Popen([PROGRAM, "coordinator" if party in SITES else "agent", party], stderr=open(party + ".log", "a"))

def stop(party):
    running[party].kill(), running.pop(party).wait()

def get(path):
    for _ in range(600):
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT + 1}/v1/{path}"))
        except OSError:
            time.sleep(0.1)

def ahead(intervals=3):
    return get(f"intervals/{get('dispatch')['dispatch']['interval'] + intervals}")

def put(interval=None, **body):
    """Gives region 1 some inputs. Without an interval, they hold when it returns."""
    url = f"http://127.0.0.1:{PORT + 21}/v1/regions/1/inputs/{interval or ahead(1)['interval'] + 2}"
    urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), {"Authorization": "Bearer " + open("a1/token").read().strip()}, method="PUT"))
    return ahead()

def found(name, text):
    open(name, "w").write(text)
    for n, a in enumerate(AGENTS, 1):
        run("pool", "cut", name, "--region", n, "--out", a + ".json")
        run("pool", "enrol", a, "--pool-name", "ring", "--region", a + ".json", "--api", f"127.0.0.1:{PORT + 20 + n}")
        if name.endswith("raw"):
            os.makedirs(a + "/inputs", exist_ok=True)
            open(a + "/inputs/offers.csv", "w").write(f"interval,gen,c2,c1\n1,{n}1-1,0.01,{n}0\n" + "1,13-1,0.01,60\n" * (n == 1) + "end\n")
    for n, s in enumerate(SITES, 1):
        run("pool", "enrol", s, "--pool-name", "ring", "--replica", n, "--address", f"127.0.0.1:{PORT + 10 + n}", "--url", f"http://127.0.0.1:{PORT + n}")
    run("pool", "assemble", *[p + "/enrolment.json" for p in AGENTS + SITES], "--period", "2s", "--out", "pool.json")
    for p in SITES + AGENTS:
        run("pool", "confirm", p, "--pool", "pool.json", "--fingerprint", run("pool", "show", "pool.json", "--fingerprint").stdout.strip(), *["--found"] * (p in SITES))
        start(p)
    get("intervals/2")

def recut(regions, name, text, *flags, new=False):
    """Each question gets its first choice. With new, each bus that is asked about is new."""
    open(name, "w").write(text)
    for n in regions:
        out = f"{name}.{n}"
        while run("pool", "recut", f"a{n}", name, *flags, "--out", out + ".json", "--answers", out, check=False).returncode:
            answered, count = re.subn(r"(?m)^(#   (\S+).*\n(?:#   .*\n)*[^#\n]* =)$", r"\1 \2", open(out).read())
            assert count
            open(out, "w").write(re.sub(r"(?m)^(case bus .* =).*", r"\1 new", answered) if new else answered)
    return {n: f"{name}.{n}.json" for n in regions}

def amend(files, *flags):
    for n, file in files.items():
        run("pool", "rotate", f"a{n}", "--region", file, "--keep-keys")
    draft = f"{time.time()}.amendment"
    said = run("pool", "propose", "pool.json", *[f"--enrol=a{n}/enrolment.json" for n in files], *flags, "--reason", "a model", "--out", draft).stdout
    for a in AGENTS[1:]:
        run("pool", "consent", a, draft, "--digest", said.split()[1], *["--early"] * ("--early" in flags), "--out", draft + a)
    run("pool", "amend", "pool.json", draft, *[draft + a for a in AGENTS[1:]])
    return ahead()

def mw(dispatch, gen=None):
    return round(sum(g["mw"] for g in dispatch["generators"] if gen in (None, g["gen"])), 3)
```
