"""Loads the outside judge, and poses it the problem of an interval in which some regions are held."""
import copy
import importlib.machinery
import importlib.util
import math
from typing import Any

SHUNT = 4  # the column of a bus's GS, which counts as load in every interval


def posed(workload, dispatch):
    """The judge does not know that a held exchange can give way. So what a dispatch marks as `held` is taken out of it,
    and off the loads of those buses. The rest must then be right by all the usual rules, and money.py checks the amounts.
    """
    held = [v for v in dispatch["violations"] if v.get("held")]
    if not held:
        return workload, dispatch
    lessened = copy.copy(workload)
    lessened.bus = workload.bus.copy()
    for v in held:
        lessened.bus[workload.index[v["bus"]], SHUNT] -= v["mw"] if v["kind"] == "shortage" else -v["mw"]
    return lessened, dispatch | {"violations": [v for v in dispatch["violations"] if not v.get("held")],
                                 "penalty": dispatch["penalty"] - sum(v["mw"] * v["price"] for v in held)}


def guessed(judge: Any, workload: Any, regions: set[int]) -> list[dict[str, Any]]:
    """The outputs of some regions' enrolled stand-ins. Each piece serves its own load, with every unit at the same share of its pmax."""
    if not regions:
        return []
    w, np, base = workload, judge.np, judge.Grid(workload, 0)
    piece = w.islands(w.in_service(0) & (w.region[w.fr] == w.region[w.to]))
    most = base.pmax.clip(0)
    load, capacity = np.bincount(piece, base.load), np.bincount(piece[w.at], most, piece.max() + 1)
    mw = most * (load / capacity.clip(1e-9)).clip(0, 1)[piece[w.at]]
    return [{"gen": i + 1, "mw": float(mw[i]), "pmax": float(most[i])} for i in np.flatnonzero(np.isin(w.region[w.at], list(regions))).tolist()]


def in_force(judge, workload, dispatch):
    """The MW of the judge's units in a dispatch. A generator that it does not list has nothing to ramp from."""
    mw, gens = judge.read_units(workload, dispatch)[0], len(workload.gen)
    mw[:gens] = judge.vector(dispatch["generators"], "gen", "mw", gens, missing=math.nan)
    return mw


def held_grid(judge, workload, n, last, held):
    """The problem of interval n after the dispatch `last`, with some regions' outputs, shortages and surpluses held."""
    before = in_force(judge, *posed(workload, last))
    grid = judge.Grid(workload, n, {r["region"]: r["covered"] for r in last["regions"] if r["region"] in held}, before)
    limits = judge.np.where(judge.np.isin(workload.region[grid.at], list(held)), before, [grid.low, grid.high])
    (grid.pmin, grid.pmax), (grid.bus_low, grid.bus_high) = limits[:, grid.is_gen], limits[:, ~grid.is_gen]
    return grid


def load_judge(path):
    spec = importlib.util.spec_from_loader("judge", importlib.machinery.SourceFileLoader("judge", str(path)))
    judge = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(judge)
    check_dispatch = judge.check_dispatch

    def check_as_posed(workload, n, dispatch, *rest):
        workload, dispatch = posed(workload, dispatch)
        check_dispatch(workload, n, dispatch, *rest)

    judge.check_dispatch = check_as_posed
    return judge
