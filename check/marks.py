"""What a dispatch says of its own security, and of its dead buses, held to the judge's model."""
from judging import SHUNT, posed
from money import dispatched
from record import Record, Verdicts, check

LEAST_LIVE_MW = 0.001


@check("dispatches", needs="reads")
def security_is_counted(run: Record) -> Verdicts:
    """A dispatch counts every contingency, and every branch that has an emergency rating, in held regions too."""
    for d, grid, _ in dispatched(run) if run.judge else ():
        if "outages" in d["certificate"]:
            watched = int(run.judge.np.isfinite(grid.emergency).sum())
            true = len(grid.net.lost) + len(grid.net.named), grid.net.skipped, watched
            stated = (d.get("checked_contingencies", 0) + d.get("singular_contingencies", 0),
                      d.get("skipped_contingencies", 0), d.get("watched_branches", 0))
            yield stated == true, f"interval {d['interval']} has {stated} checked, skipped and watched, not {true}"


@check("dispatches", needs="reads")
def dead_buses_are_marked(run: Record) -> Verdicts:
    """A bus is marked dead just if no power is made or taken in its island.
    One that spans regions must also have no unit that could run.
    """
    for d, grid, mw in dispatched(run) if run.judge else ():
        w, island = grid.w, grid.net.island
        given = w.bus[:, SHUNT] - posed(w, d)[0].bus[:, SHUNT]
        held, live = grid.injection(mw) - given, set()
        for sign in 1, -1:  # what is made, and what is taken: a held exchange may have given way by all of it
            left = run.judge.np.bincount(island, (sign * held).clip(min=0) + (sign * given).clip(max=0))
            live |= set(island[(sign * held >= LEAST_LIVE_MW) & (left[island] >= LEAST_LIVE_MW)])
        live |= set(island[w.at[abs(mw[:len(w.gen)]) >= LEAST_LIVE_MW]])
        shared = set(island[w.fr[grid.net.on & (w.region[w.fr] != w.region[w.to])]])
        live |= shared & set(island[w.at[(grid.pmin != 0) | (grid.pmax != 0)]])
        wrong = [b["bus"] for b in d["buses"] if (b.get("status") == "dead") == (island[w.index[b["bus"]]] in live)]
        yield not wrong, f"in interval {d['interval']}, buses {wrong[:9]} have the wrong status"
