"""Loads the outside judge, and poses it the problem of an interval in which some regions are held."""
import copy
import importlib.machinery
import importlib.util
import math


def without(workload, regions):
    """The same workload, with some regions' buses out of service. Their generators, loads, lines and ties go with them."""
    if not regions:
        return workload
    rest = copy.copy(workload)
    rest.live = workload.live & [region not in regions for region in workload.region]
    rest.watched = set()
    return rest


def in_force(judge, workload, dispatch):
    """The MW of the judge's units in a dispatch. A generator that it does not list has nothing to ramp from."""
    mw, gens = judge.read_units(workload, dispatch)[0], len(workload.gen)
    mw[:gens] = judge.vector(dispatch["generators"], "gen", "mw", gens, missing=math.nan)
    return mw


def held_grid(judge, workload, n, last, held):
    """The problem of interval n after the dispatch `last`, with some regions' outputs, shortages and surpluses held."""
    before = in_force(judge, workload, last)
    grid = judge.Grid(workload, n, {r["region"]: r["covered"] for r in last["regions"] if r["region"] in held}, before)
    limits = judge.np.where(judge.np.isin(workload.region[grid.at], list(held)), before, [grid.low, grid.high])
    (grid.pmin, grid.pmax), (grid.bus_low, grid.bus_high) = limits[:, grid.is_gen], limits[:, ~grid.is_gen]
    return grid


def load_judge(path):
    spec = importlib.util.spec_from_loader("judge", importlib.machinery.SourceFileLoader("judge", str(path)))
    judge = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(judge)
    return judge
