"""The results: a row for each target, and the figures that bench/plot draws."""
import json
import math
import statistics

MISS = math.inf  # the time of an interval that was refused, wrong or never played


def slowest_percent(values):
    """The quickest of the slowest 1%. Up to 100 values, that is the maximum."""
    return sorted(values)[-math.ceil(len(values) / 100)]


def short(value):
    if value is None or value == MISS:
        return "-" if value is None else "miss"
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


class Table:
    def __init__(self):
        self.rows, self.figures, self.notes, self.wrong = [], {}, [], []

    def add(self, name, values, limit=None, measure=max):
        """Hold a measure of the values to a limit. One bad interval misses the target, whatever the measure."""
        if not values:
            return
        measured = measure(values)
        missed = MISS in values or limit is not None and measured > limit
        self.rows.append({
            "target": name, "limit": short(limit), "measured": short(measured), "median": short(statistics.median(values)),
            "max": short(max(values)), "n": len(values), "verdict": "MISSED" if missed else "met" if limit is not None else "",
        })

    def figure(self, plot, series, values):
        self.figures.setdefault(plot, {})[series] = values

    def note(self, text):
        if text not in self.notes:
            self.notes.append(text)

    def render(self):
        """Short, with the most important last, since some runners keep only the end of the output."""
        lines = ["figures " + json.dumps(self.figures, separators=(",", ":"))] if self.figures else []
        lines += self.notes + [f"WRONG {what[:150]}" for what in self.wrong[:3]]
        if len(self.wrong) > 3:
            lines.append(f"WRONG: {len(self.wrong) - 3} more")
        cells = [(r["target"], r["limit"], r["measured"], f"{r['median']}/{r['max']}", str(r["n"]), r["verdict"]) for r in self.rows]
        cells.insert(0, ("target", "limit", "got", "median/max", "n", ""))
        widths = [max(map(len, column)) for column in zip(*cells)]
        lines += [" ".join(cell.ljust(width) for cell, width in zip(row, widths)).rstrip() for row in cells]
        return "\n".join(lines) + "\n"
