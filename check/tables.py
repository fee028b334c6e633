"""Reads and writes the tables of a workload folder."""
import json
import re


def read_case(folder, table):
    text = re.sub(r"%.*", "", (folder / "case.m").read_text())
    rows = re.search(rf"mpc\.{table}\s*=\s*\[(.*?)\]", text, re.S)[1]
    return [[float(v) for v in row.split()] for row in re.split(r"[;\n]", rows) if row.strip()]


def read_rows(path):
    return [[json.loads(v) for v in line.split(",")] for line in path.read_text().splitlines()[1:]]


def write_rows(path, header, rows):
    path.write_text("\n".join([header] + [",".join(map(str, row)) for row in rows]) + "\n")


def set_load(folder, n, bus, load_mw):
    """Replaces a bus's load for interval n alone."""
    rows = read_rows(folder / "loads.csv")
    after = [b[2] for b in read_case(folder, "bus") if b[0] == bus] + [mw for at, b, mw in rows if b == bus and at <= n + 1]
    rows = [row for row in rows if row[1] != bus or row[0] not in (n, n + 1)]
    write_rows(folder / "loads.csv", "interval,bus,mw", sorted(rows + [[n, bus, load_mw], [n + 1, bus, after[-1]]]))
