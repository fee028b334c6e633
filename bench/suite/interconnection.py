"""The table of scale: the whole market and N-1, on up to 80,000 buses."""
import collections
import functools
import math
import shutil
import statistics
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .changes import regions_of
from .harness import SHARED, WAN, Bench, Run, column, warm
from .links import CAPPED, peak_mb
from .market import MARKET
from .table import MISS, short

FAST = WAN | {"agent_mbit_s": 1000, "replica_mbit_s": 1000}
DEFAULT_DEADLINE_S = 159  # of a pool of 70,000 buses; the published scenarios have 60
SHORTAGE = 6  # a published grid switches a line in interval 4, and is short in 6


@functools.cache
def target(bench: Bench, name: str) -> list[Path]:
    """A list of that published workload, or an empty one. A quick run takes a small synthetic grid in its place."""
    archive, folder = SHARED / "targets" / f"{name}-400.tar.gz", bench.folder("unpacked")
    if bench.quick:
        return [bench.synth(SHORTAGE, switches=(*MARKET, "--switchings=1"))]
    if not archive.is_file():
        bench.table.note(f"skipped: {name}, as there is no ../shared/targets")
        return []
    shutil.unpack_archive(archive, folder)
    return [bench.vary(folder / f"{name}-400", **({"intervals": SHORTAGE} if bench.short else {}))]


def recut(bench: Bench, workload: Path, regions: int, first: int = 0, **scenario: object) -> Path:
    """A copy in new, very unequal regions, of which the first has about that many buses."""
    if bench.quick:
        regions, first = max(4, regions // 20), first // 100
    copy: Path = bench.vary(workload, **scenario)
    flags = [f"-seed={bench.random.randrange(1, 10**9)}", f"-first={first}"]
    with open(copy / "regions.csv", "w") as file:
        command = [bench.build("./bench/regions"), *flags, copy / "case.m", str(regions)]
        subprocess.run(command, check=True, stdout=file)
    return copy


def grid(bench: Bench, buses: int, regions: int, **scenario: object) -> Path:
    """A new grid with a tight hour, and a switching in every six intervals."""
    count, scale = 1 + bench.samples(11, 5, 7), 20 if bench.quick else 1
    switches = (*MARKET, f"--switchings={count // 6}")
    made: Path = bench.synth(count, regions // scale, buses // scale, switches, **scenario)
    return made


def play(bench: Bench, name: str, workloads: list[Path]) -> list[Run]:
    runs: list[Run] = bench.play(name, workloads, give_up=True)
    return runs


def rows(bench: Bench, name: str, runs: list[Run], median: float, slowest: float, cold: float) -> None:
    bench.hold(f"{name}, median", warm(runs), median, statistics.median)
    bench.hold("  slowest", warm(runs), slowest)
    bench.hold("  cold", [(run, 1) for run in runs], cold)
    bench.table.add("  a replica, MB", [peak_mb(run, "replica") for run in runs], 2000)
    bench.table.add("  agents' process, MB", [peak_mb(run, "agent") for run in runs], 1000)


def published(bench: Bench) -> Iterator[None]:
    """Each grid as it is published and, unless the run is short, in 400 new regions too."""
    played = {}
    for name in ("activsg25k", "activsg70k"):
        workloads = target(bench, name) if bench.wants(name) else []
        played[name] = play(bench, name, workloads + [recut(bench, w, 400) for w in workloads if not bench.short])
    yield
    rows(bench, "activsg25k-400", played["activsg25k"], 1.2, 3, 5)
    rows(bench, "activsg70k-400", played["activsg70k"], 2.5, 10, 15)


def synthetic(bench: Bench) -> Iterator[None]:
    """Three sizes in 400 regions, which also show how the costs grow. A short run leaves out the middle one."""
    sizes = [buses for buses in (9000, 25000, 80000) if bench.wants(f"synth-{buses}")]
    sizes = [buses for buses in sizes if buses != 25000 or not bench.short]
    played = {buses: play(bench, f"synth-{buses}", [grid(bench, buses, 400)]) for buses in sizes}
    yield
    rows(bench, "synth 80k-400", played.get(80000, []), 2.5, 5, 10)
    costs = {buses: cost(runs) for buses, runs in played.items() if runs and not runs[0].faults}
    for buses, runs in ((buses, played[buses]) for buses in costs):
        seconds = column(runs, "seconds", 2)
        bench.table.figure("scale", buses, [round(statistics.median(seconds), 2), round(max(seconds), 2)])
        bench.table.note(f"{buses} buses: " + ", ".join(f"{short(v)} {what}" for what, v in costs[buses].items()))
    if len(costs) > 1:
        few, many = min(costs), max(costs)
        powers = {what: math.log(costs[many][what] / value, many / few) for what, value in costs[few].items()}
        bench.table.note("they grow with buses to the power " + ", ".join(f"{p:.2f}" for p in powers.values()))


def cost(runs: list[Run]) -> dict[str, float]:
    return {
        "s warm": statistics.median(column(runs, "seconds", 2)),
        "s cold": runs[0].value("seconds", 1),
        "MB warm": statistics.median(column(runs, "bytes", 2)) / 1e6,
        "MB cold": runs[0].value("bytes", 1) / 1e6,
        "MB a replica": peak_mb(runs[0], "replica"),
    }


def unequal(bench: Bench) -> Iterator[None]:
    """Each agent has a process to itself, so the largest process is the largest agent."""
    played = {}
    for regions in (40, 130):
        workloads = target(bench, "activsg70k") if bench.wants(name := f"unequal-{regions}") else []
        played[regions] = play(bench, name, [recut(bench, w, regions, 15200, agents_per_process=1) for w in workloads])
    yield
    for regions, runs in played.items():
        rows(bench, f"70k in {regions} regions", runs, 4, 12, 25)
        bench.table.add("  largest region, buses", [largest(run.workload)[1] for run in runs])


def largest(workload: Path) -> tuple[int, int]:
    """The largest region, and its buses."""
    return collections.Counter[int](regions_of(workload).values()).most_common(1)[0]


def crowd(bench: Bench) -> Iterator[None]:
    """The pool hurries at 20 s, which is half of the limit on its cold interval."""
    runs = play(bench, "crowd", [grid(bench, 80000, 4000, network=FAST, agents_per_process=50, deadline_s=60)])
    yield
    rows(bench, "synth 80k-4000", runs, 5, 12, 40)


def hardship(bench: Bench) -> Iterator[None]:
    """ACTIVSg70k with faults, against the same intervals without them; on thin lines; and with a hostile region."""
    struck = {2: "a lost replica", 3: "a liar", 5: "largest region cut off"}
    clean, faulty, thin, hostile = [], [], [], []
    for workload in target(bench, "activsg70k"):
        faults = [
            {"kind": "kill", "replica": "leader", "interval": 2, "round": 2},
            {"kind": "equivocate", "agents": [1], "interval": 3, "round": 1},
            {"kind": "cut", "agents": [largest(workload)[0]], "interval": 5},
        ]
        clean += play(bench, "hardship-clean", [bench.vary(workload, intervals=max(struck))])
        faulty += play(bench, "hardship-faults", [bench.vary(workload, intervals=max(struck), faults=faults)])
        few = {"intervals": 2} if bench.short else {}
        thin += play(bench, "hardship-thin", [bench.vary(workload, network=CAPPED, **few)])
        if bench.wants("hardship-hostile"):
            harm = [{"kind": kind, "agents": [1], "interval": n} for n, kind in ((2, "churn"), (3, "spoil"))]
            scenario = {"agents_per_process": 1, "intervals": 3, "deadline_s": DEFAULT_DEADLINE_S, "faults": harm}
            hostile += play(bench, "hardship-hostile", [recut(bench, workload, 40, 15200, **scenario)])
    yield
    for n, name in struck.items():
        pairs = [(hit.value("seconds", n), run.value("seconds", n)) for hit, run in zip(faulty, clean, strict=False)]
        bench.table.add(f"70k, {name} adds", [MISS if MISS in pair else pair[0] - pair[1] for pair in pairs], 6)
    bench.table.add("70k on 10/100 Mbit/s, all saved", column(thin, "seconds"), 60)
    bench.hold("70k, 15,000 buses hostile", warm(hostile), DEFAULT_DEADLINE_S)


def site(bench: Bench) -> Iterator[None]:
    """On thin lines, the leader's site is lost in the middle of the shortage's first interval, and stays away."""
    played = {}
    for regions, first in ((400, 3), (40, 3), (40, 1)):  # region 1 of forty is the large one
        name = f"site-{regions}" + "-large" * (first == 1)
        workloads = target(bench, "activsg70k") if bench.wants(name) else []
        if regions == 40:
            workloads = [recut(bench, w, regions, 15200, agents_per_process=1) for w in workloads]
        played[name] = play(bench, name, [without_site(bench, w, first) for w in workloads])
    yield
    for name, runs in played.items():
        bench.hold(f"{name}, cold", [(run, 1) for run in runs], 60)
        bench.hold("  warm, median", [(run, n) for run in runs for n in range(2, SHORTAGE)], None, statistics.median)
        bench.hold("  as the site is lost", [(run, SHORTAGE) for run in runs], 60)
        bench.hold("  without it", [(run, n) for run, n in warm(runs) if n > SHORTAGE], 60)
        bench.table.add("  a replica, MB", [peak_mb(run, "replica") for run in runs], 2000)
        bench.table.add("  agents' process, MB", [peak_mb(run, "agent") for run in runs], 1000)


def without_site(bench: Bench, workload: Path, first: int) -> Path:
    """A site has a replica and every third region, as many as leave the others just a quorum."""
    regions, last = max(regions_of(workload).values()), SHORTAGE + (1 if bench.short else 2)
    agents = list(range(first, regions + 1, 3))[:(regions - 1) // 3]
    cut = {"kind": "cut", "interval": SHORTAGE, "round": 2, "until_interval": last}
    faults = [cut | {"replica": "leader"}, cut | {"agents": agents}]
    copy: Path = bench.vary(workload, network=CAPPED, intervals=last, faults=faults)
    return copy
