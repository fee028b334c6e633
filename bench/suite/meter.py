"""Follows a drill from outside, so that every build's processor time is measured in the same way."""
import collections
import os
import re
import signal
import subprocess
from pathlib import Path
from typing import TextIO

Seconds = dict[str, float]  # of processor time, by tieline's command


def follow(drill: subprocess.Popen[str], log: TextIO, give_up: bool) -> dict[int, Seconds]:
    """The processor time of each interval but the first and the last, whose ends the drill's output does not mark.

    With give_up, a refusal stops the drill, since each further one could take a whole deadline."""
    readings: dict[int, dict[str, tuple[str, float]]] = {}
    for line in drill.stdout or ():
        print(line, end="", file=log, flush=True)
        if found := re.match(r"interval (\d+): (saved|refused)", line):
            readings[int(found[1])] = family(drill.pid)
            if give_up and found[2] == "refused":
                drill.send_signal(signal.SIGINT)
    used = {}
    for n in list(readings)[1:-1]:
        used[n] = spent = collections.defaultdict[str, float](float)
        for pid, (command, seconds) in readings[n].items():
            spent[command] += seconds - readings[n - 1].get(pid, (command, 0))[1]
    return dict(used)


def family(parent: int) -> dict[str, tuple[str, float]]:
    """The command and processor time of a process and each of its children."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            stat = (process / "stat").read_text().rpartition(")")[2].split()
            if parent in (int(process.name), int(stat[1])):
                command = (process / "cmdline").read_text().split("\0")[1]
                found[process.name] = command, (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
        except (OSError, IndexError):
            continue  # it has just ended
    return found
