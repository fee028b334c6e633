"""What a dispatch says of reserves and losses, held to its other figures and to the dispatch before, with no judge."""
from documents import Json
from record import Record, Verdicts, check

MW_TOLERANCE = 0.01
PRICE_TOLERANCE = 0.001  # in $/MWh


def counts(market: Json, award: Json, requirement: Json) -> bool:
    products = [award["product"], *market["reserves"][award["product"] - 1].get("counts_toward", [])]
    zone = requirement["zone"]
    return requirement["product"] in products and (not zone or award["gen"] in market["reserve_zones"][zone - 1])


@check("requirements and awards", needs="reads")
def reserves_add_up(run: Record) -> Verdicts:
    """A requirement is the sum of its obligations, and is met by the awards that count, but for its listed shortfall.
    An award's price is the sum of its requirements' prices.
    """
    for d in run.dispatches:
        market = run.pool.rosters[d["certificate"]["roster"]].settings.get("market", {})
        for q in d.get("requirements", []):
            awards = [a for a in d.get("reserves", []) if counts(market, a, q)]
            owed = sum(o["mw"] for o in d["obligations"] if (o["zone"], o["product"]) == (q["zone"], q["product"]))
            mw, held = sum(a["mw"] for a in awards), sum(a["mw"] for a in awards if a["region"] in d["absent"])
            where = f"in interval {d['interval']}, product {q['product']} in zone {q['zone']}"
            for field, true in ("required_mw", owed), ("mw", mw), ("held_mw", held), ("short_mw", max(owed - mw, 0)):
                yield abs(q[field] - true) <= MW_TOLERANCE, f"{where} has {field} {true:.4f}, and not {q[field]}"
        for a in d.get("reserves", []):
            price = sum(q["shadow_price"] for q in d.get("requirements", []) if counts(market, a, q))
            yield abs(a["price"] - price) <= PRICE_TOLERANCE, f"in interval {d['interval']}, {a} is worth {price}"


@check("absences", needs="reads")
def awards_and_losses_are_held(run: Record) -> Verdicts:
    """An absent region's awards, obligations and losses are those of the dispatch before. An undispatched one has
    none.
    """
    def part(d: Json, region: int) -> list[object]:
        rows = [[e | {"price": 0} for e in d.get(name, []) if e["region"] == region]
                for name in ("reserves", "obligations")]
        return [*rows, sum(r.get("loss_mw", 0) for r in d.get("regions", []) if r["region"] == region)]

    by_digest = {d["digest"]: d for d in run.dispatches}
    for d in run.dispatches:
        for region in d["absent"]:
            same = part(d, region) == part(by_digest.get(d["previous"], {}), region)
            yield same, f"region {region} is absent from interval {d['interval']}, but its reserves or losses moved"


@check("dispatches", needs="reads")
def losses_add_up(run: Record) -> Verdicts:
    """The regions take just what the islands lose."""
    for d in run.dispatches:
        taken, lost = sum(r.get("loss_mw", 0) for r in d["regions"]), sum(x["mw"] for x in d.get("losses", []))
        taken -= sum(r.get("loss_mw", 0) for r in d["regions"] if r["region"] in d["absent"])  # theirs count as load
        yield abs(taken - lost) <= MW_TOLERANCE, f"interval {d['interval']} loses {lost} MW, and {taken} are taken"
