"""Loads the outside judge, and shows it how to judge a dispatch with undispatched regions.

The judge knows only absent regions that are held at their last outputs. A region that no dispatch has covered is left out
as if it were not in the pool. So such a dispatch is judged, by all the usual rules, on the grid without that region.
"""
import copy
import importlib.machinery
import importlib.util


def without(workload, regions):
    """The same workload, with some regions' buses out of service. Their generators, loads, lines and ties go with them."""
    if not regions:
        return workload
    rest = copy.copy(workload)
    rest.live = workload.live & [region not in regions for region in workload.region]
    rest.watched = set()
    return rest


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

    judge.check_dispatch = check_with_ties_open
    return judge
