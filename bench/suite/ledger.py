"""Seven years of history: restarting on it, reading from it, and catching up with it."""
import itertools
import json
import os
import shutil
import socket
import subprocess
import time
import urllib.request

from .harness import Run, column, say
from .table import MISS, slowest_percent

RESTARTS, READS, REJOINS = 5, 500, 3
PATIENCE_S = 360  # for a replica to serve
LIAR = 2  # the replica that forges history, in the runs that have one
PAUSE_S = 0.5  # between the intervals that are saved during a catch-up


def ledger(bench):
    """Small dispatches stand in for the count, and a few thousand full ones for the size."""
    history = bench.build("./bench/history")
    small, full = bench.samples(736_000, 5000), 100 if bench.quick else 3000
    measured = {}
    for name, count, agents, buses in (("small", small, 4, 40), ("full", full, 10 if bench.quick else 40, bench.buses)):
        if bench.wants(f"ledger-{name}"):
            workload = bench.synth(1, agents, buses)
            with Pool(bench, workload) as pool:
                say(f"signing {count} dispatches of {buses} buses")
                subprocess.run([history, pool.folder, bench.solve(workload) / "dispatches/1.json", str(count)], check=True)
                measured[f"{count} {name}"] = measure(bench, pool, count)
    sizes = {agents: bench.play(f"disk-{agents}", [bench.synth(5, agents, network={})], "--keep") for agents in (bench.agents // 10, bench.agents)}
    yield
    for name, (restarts, reads, catch_up, meanwhile) in measured.items():
        bench.table.add(f"{name}: restart s", restarts, 5)
        bench.table.add("  read, slowest 1% ms", reads, 20, slowest_percent)
        bench.table.add("  catch-up from empty, s", [catch_up])
        bench.table.add("  intervals meanwhile, s", meanwhile.column("seconds"), meanwhile.scenario.get("deadline_s", 60))
    for agents, runs in sizes.items():
        kilobytes = [sum(f.stat().st_size for f in run.out.glob("cluster-*/replica-1/data/ledger-*")) / 1000 / len(run.entries)
                     if not run.faults else MISS for run in runs]
        bench.table.add(f"disk a dispatch, {agents} regions, kB", kilobytes, 100)


def rejoin(bench):
    """An empty disk on 100 Mbit/s takes 1,000 full dispatches, while intervals go on and one of its sources may lie."""
    history, line, count = bench.build("./bench/history"), bench.build("./bench/line"), bench.samples(1000, 100)
    workload = bench.synth(1, 10 if bench.quick else 40)
    solved, measured = bench.solve(workload) / "dispatches/1.json", {}
    for replicas, liar in itertools.product((3, 5), (None, LIAR)):
        name = f"rejoin-{replicas}" + ("-liar" if liar else "")
        for _ in range(REJOINS if bench.wants(name) else 0):
            with Pool(bench, workload, replicas) as pool:
                subprocess.run([history, pool.folder, solved, str(count)], check=True)
                pool.put_on_lines(line, liar)
                pool.start_all()
                pool.play(count + 1)  # the cold one
                seconds, meanwhile = catch_up(bench, pool, pool.replicas[-1], count + 1)
                honest_mb, forged_mb = pool.history_sent()
            say(f"{name}: {seconds:.1f} s, {honest_mb:.0f} MB from honest sources and {forged_mb:.0f} MB forged")
            if liar and forged_mb < honest_mb / replicas / 2:
                bench.table.wrong.append(f"{name}: the liar sent only {forged_mb:.0f} MB")
            measured.setdefault(name, []).append((seconds, honest_mb + forged_mb, meanwhile))
    yield
    for name, runs in measured.items():
        seconds, megabytes, meanwhile = zip(*runs)
        bench.table.add(f"{name}: {count} dispatches, s", seconds, 20)
        bench.table.add("  history sent, MB", megabytes)
        bench.table.add("  intervals meanwhile, s", column(meanwhile, "seconds"), 60)


def measure(bench, pool, count):
    pool.start_all()
    victim, restarts = pool.replicas[-1], []
    for _ in range(RESTARTS):
        pool.kill(victim)
        evict(pool.folder / victim / "data")
        started = pool.start(victim)
        restarts.append(pool.wait_until_it_serves(victim) - started)
    reads = []
    for interval in bench.random.choices(range(1, count + 1), k=READS):
        started = time.monotonic()
        body = pool.call(victim, f"/v1/intervals/{interval}")
        ms = (time.monotonic() - started) * 1000
        reads.append(ms if body and json.loads(body)["interval"] == interval else MISS)
    return restarts, reads, *catch_up(bench, pool, victim, count)


def catch_up(bench, pool, victim, count):
    """How long the victim takes to serve from an empty disk, and the intervals that were played meanwhile."""
    pool.kill(victim)
    shutil.rmtree(pool.folder / victim / "data")
    (pool.folder / victim / "data").mkdir(0o700)
    started, played, next_at = pool.start(victim), [], 0
    while not (served := pool.call(victim, "/readyz") is not None and pool.call(victim, "/v1/dispatch")) or not played:
        if time.monotonic() > started + PATIENCE_S:
            break
        if time.monotonic() > next_at:
            played.append(pool.play(count + len(played) + 1))
            next_at = time.monotonic() + PAUSE_S
        time.sleep(0.02)
    seconds = time.monotonic() - started if served and json.loads(served)["dispatch"]["interval"] >= count else MISS
    return seconds, as_run(bench, pool.workload, played)


def as_run(bench, workload, played):
    """The intervals as a result folder, numbered from 1, for the judge."""
    out, entries = bench.folder("meanwhile-out"), []
    (out / "dispatches").mkdir(parents=True)
    for n, (seconds, outcome) in enumerate(played, 1):
        entries.append({"interval": n, "status": "saved" if "cost" in outcome else "refused", "in_force": n, "absent": outcome.get("absent", []),
                        "seconds": seconds})
        (out / f"dispatches/{n}.json").write_text(json.dumps(outcome | {"interval": n}))
    (out / "report.json").write_text(json.dumps({"intervals": entries}))
    bench.unjudged.append(Run("meanwhile", bench.vary(workload, intervals=len(played)), out))
    return bench.unjudged[-1]


def evict(folder):
    """Drop a folder's files from the page cache, as a restart of the machine would."""
    for path in folder.iterdir():
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def free_ports(count=80):
    """The first of that many free ports in a row."""
    for first in range(7100, 20000, 100):
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue
    raise OSError("there are no free ports")


class Pool:
    """An on-demand pool on loopback, with one process for all agents. It has no added delay until it is put on lines."""

    def __init__(self, bench, workload, replicas=3):
        self.binary, self.workload, self.folder, self.running = bench.binary, workload, bench.folder("pool"), {}
        self.port = port = free_ports()
        subprocess.run([self.binary, "pool", "init", self.folder, "--from", workload, "--period=0", f"--replicas={replicas}", f"--port={port}"],
                       check=True, stdout=subprocess.DEVNULL)
        self.replicas, self.agents = (sorted(path.name for path in self.folder.glob(role + "-*")) for role in ("replica", "agent"))
        self.commands = {name: ["coordinator", name] for name in self.replicas} | {self.agents[0]: ["agent", *self.agents]}
        self.apis = {name: json.loads((self.folder / name / "config.json").read_text())["api"] for name in self.commands}
        self.tokens = {name: (self.folder / name / "token").read_text().strip() for name in self.replicas + self.agents}
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.running):
            self.kill(name)

    def put_on_lines(self, line, liar):
        """Has the replicas listen behind bench/line, which stands at their addresses."""
        for number, name in enumerate(self.replicas):
            path = self.folder / name / "config.json"
            path.write_text(json.dumps(json.loads(path.read_text()) | {"listen": f"127.0.0.1:{self.port + 70 + number}", "uplink_mbit_s": 100}))
        self.running["line"] = subprocess.Popen([line, self.folder, *([str(liar)] if liar else [])], stdout=subprocess.PIPE)

    def history_sent(self):
        """Ends the lines. Returns the megabytes that the last replica was sent by honest sources, and by the liar."""
        line = self.running.pop("line")
        line.terminate()
        return map(float, line.communicate()[0].split())

    def start_all(self):
        for name in self.commands:
            self.start(name)
        for replica in self.replicas:
            self.wait_until_it_serves(replica)

    def start(self, name):
        started = time.monotonic()
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen([self.binary, *self.commands[name]], cwd=self.folder, stdout=log, stderr=log)
        return started

    def kill(self, name):
        self.running[name].kill()
        self.running.pop(name).wait()

    def call(self, party, path, put=None):
        """The body of a successful answer, or None."""
        url = "http://" + self.apis.get(party, self.apis[self.agents[0]]) + path
        headers = {"Authorization": "Bearer " + self.tokens[party], "Content-Type": "application/json"}
        try:
            with self.opener.open(urllib.request.Request(url, put, headers, method="PUT" if put else "GET"), timeout=10) as answer:
                return answer.read() if put or answer.status == 200 else None
        except OSError:
            return None

    def until(self, *request):
        deadline = time.monotonic() + PATIENCE_S
        while (body := self.call(*request)) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no answer to {request}; run with --keep and read the logs")
            time.sleep(0.01)
        return body

    def wait_until_it_serves(self, replica):
        """Returns when. The dispatch in force is served only by a replica that has caught up with a majority."""
        self.until(replica, "/v1/dispatch")
        return time.monotonic()

    def play(self, interval):
        """One more interval with unchanged inputs: its seconds, and its outcome."""
        started = time.monotonic()
        for agent in self.agents:
            self.until(agent, f"/v1/regions/{agent.removeprefix('agent-')}/inputs/{interval}", b'{"loads": []}')
        body = self.until(self.replicas[0], f"/v1/intervals/{interval}")
        return time.monotonic() - started, json.loads(body)
