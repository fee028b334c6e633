"""What the replicas can learn of the offers that are never marginal. bench/leak does the work."""
import json
import statistics
import subprocess

from . import changes
from .harness import say

INTERVALS = 10  # of which the first is cold
LIMIT = 10  # percent


def privacy(bench):
    """This one measures the checkout's source, whatever --binary says."""
    grids = {f"synth-{agents}": bench.synth(INTERVALS, agents) for agents in (bench.agents, bench.agents // 10)}
    for name in ("goc10000-400", "goc10000-400-congested"):
        grids |= {name: changes.drift(bench, w, INTERVALS) for w in bench.public(name)}
    options, program = bench.options, bench.build("./bench/leak")
    flags = ["-admm"] if options.method == "admm" else [f"-window-cents={options.window_cents or 0}"]
    for name, workload in grids.items():
        if not bench.wants(f"privacy-{name}"):
            continue
        found = json.loads(subprocess.run([program, *flags, workload], check=True, stdout=subprocess.PIPE).stdout)
        say(f"privacy-{name}: {found}")
        percent = {key: [100 * found[key] / found["held"]] for key in ("pinned", "attacked", "from_costs", "either")}
        bench.table.add(f"{name}, % that reports pin", percent["pinned"], LIMIT)
        bench.table.add("  % that we guess from reports", percent["attacked"], LIMIT)
        bench.table.add("  % from published costs", percent["from_costs"])
        bench.table.add("  % from either", percent["either"], LIMIT)
        bench.table.add("  warm rounds", found["rounds"][1:], None, statistics.mean)
