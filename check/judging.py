"""Loads the outside judge, and shows it how to judge a dispatch with undispatched regions.

The judge knows only absent regions that are held at their last outputs. A region that no dispatch has covered is left out
as if it were not in the pool. So such a dispatch is judged, by all the usual rules, on the grid without that region.
"""
import copy
import importlib.machinery
import importlib.util
import math
from functools import partial

KEPT_MW = 1e4  # of a huge shortage or surplus, when the rest is set aside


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


def solve_finely(np, solve, grid):
    """The judge stops within a share of the total cost. Beside a shortage of 1e8 MW that leaves its prices some cents out.

    So the bulk of any such shortage or surplus is taken off its bus's load, and the rest is solved again. While some of
    it remains, the optimum and its prices are those of the whole problem.
    """
    rough = solve(grid)
    if not rough:
        return rough
    at_buses = rough.mw[~grid.is_gen]
    bulk = np.where((abs(at_buses) > 10 * KEPT_MW) & (grid.bus_low < grid.bus_high), at_buses - np.sign(at_buses) * KEPT_MW, 0)
    if not bulk.any():
        return rough
    rest = copy.copy(grid)
    rest.load = grid.load - bulk.reshape(2, -1).sum(0)
    rest.bus_low, rest.bus_high = grid.bus_low - bulk.clip(max=0), grid.bus_high - bulk.clip(min=0)
    fine = solve(rest)
    if not fine or (abs(fine.mw[~grid.is_gen])[bulk != 0] < 1).any():
        return rough
    fine.mw[~grid.is_gen] += bulk
    fine.penalty = grid.penalty(fine.mw, fine.over)
    return fine


def load_judge(path):
    spec = importlib.util.spec_from_loader("judge", importlib.machinery.SourceFileLoader("judge", str(path)))
    judge = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(judge)
    check_dispatch = judge.check_dispatch

    def check_with_ties_open(workload, n, dispatch, absent, past, row):
        # Who is undispatched follows from the dispatches before, and not from what this one says.
        undispatched = absent - set(past.covered)
        rest = dispatch | {"absent": [region for region in dispatch["absent"] if region not in undispatched]}
        try:
            check_dispatch(without(workload, undispatched), n, rest, absent - undispatched, past, row)
        finally:
            past.covered = {region: at for region, at in past.covered.items() if region not in undispatched}
        if undispatched:
            past.p = in_force(judge, workload, dispatch)

    judge.check_dispatch, judge.solve = check_with_ties_open, partial(solve_finely, judge.np, judge.solve)
    return judge
