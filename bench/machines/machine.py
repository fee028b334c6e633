"""What every machine of a run needs: the timetable, and its own processes."""
import atexit
import json
import os
import re
import socket
import statistics
import subprocess
import time
from pathlib import Path


class Run:
    def __init__(self, options):
        self.folder, self.hosts, self.out = options.folder, options.hosts.split(","), options.out
        vars(self).update(json.loads((self.folder / "run.json").read_text()))
        if time.time() > self.start_s - 2:
            raise SystemExit("the first interval is already due: found the run again, with a longer --start-in")
        self.out.mkdir(parents=True, exist_ok=True)

    def opening(self, interval):
        return self.start_s + (interval - 1) * self.period_s

    def wait_for(self, interval, offset_s):
        time.sleep(max(0, self.opening(interval) + offset_s - time.time()))

    def api_port(self, replica):
        return self.port + replica

    def link_port(self, replica):
        return self.port + 10 + replica

    def dialling(self):
        return [f"--replica={n}={host}:{self.link_port(n)}" for n, host in enumerate(self.hosts, 1)]

    def start(self, name, *command):
        return Process(self.out / f"{name}.log", [*map(str, command), "--log-format=json"])

    def round_trips_ms(self):
        """To each replica: the median time that a TCP connection takes."""
        def connect(address):
            began = time.monotonic()
            socket.create_connection(address, timeout=5).close()
            return (time.monotonic() - began) * 1000
        return [statistics.median(connect((host, self.api_port(n))) for _ in range(3)) for n, host in enumerate(self.hosts, 1)]

    def write(self, name, notes):
        (self.out / f"{name}.json").write_text(json.dumps(notes, indent=1))


class Process:
    def __init__(self, log, command):
        with open(log, "a") as f:
            self.child = subprocess.Popen(command, stdout=f, stderr=f)
        atexit.register(self.child.kill)

    def usage(self):
        if self.child.poll() is not None:
            return {"crashed": True, "cpu_s": 0, "peak_mb": 0}
        proc = Path(f"/proc/{self.child.pid}")
        user, system = (proc / "stat").read_text().rpartition(")")[2].split()[11:13]
        return {"crashed": False, "cpu_s": (int(user) + int(system)) / os.sysconf("SC_CLK_TCK"),
                "peak_mb": int(re.search(r"VmHWM:\s*(\d+)", (proc / "status").read_text())[1]) * 1024 / 1e6}

    def end(self):
        """Sends SIGKILL, and returns what the process had used."""
        usage = self.usage()
        self.child.kill()
        self.child.wait()
        return usage


def describe():
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return f"{os.cpu_count()} cores, {model[1] if model else os.uname().machine}"
