"""Runs one party of `links` on its line, and deals it the blows that the timetable has for it."""
import json
import os
import shutil
import signal
import socket
import ssl
import time
import urllib.request

from machine import Process


EPOCH_S = time.time() - time.monotonic()


def now():
    """The right time, whatever a blow has done to the machine's clock."""
    return EPOCH_S + time.monotonic()


def sleep_until(moment):
    time.sleep(max(0, moment - now()))


def set_clock(ahead_s):
    time.clock_settime(time.CLOCK_REALTIME, now() + ahead_s)


class Party:
    def __init__(self, name, run, line, options):
        self.name, self.run, self.line, self.out = name, run, line, options.out
        self.folder, self.process = options.folder / name, None
        verb = "coordinator" if name.startswith("replica") else "agent"
        self.command = [*line.prefix, options.tieline, verb, str(self.folder), "--log-format=json", "--log-level=debug"]
        if options.trace:  # debug logs would cost more than the trace does
            self.command[-1:] = [f"--trace={options.out / options.name}"]

    def play(self):
        """May begin in the middle of a run, as it does after the machine has really lost power."""
        for n, interval in enumerate(self.run["intervals"], 1):
            for blow in interval["blows"]:
                if self.name in blow["parties"] and now() < interval["opens_s"] + blow["until_s"]:
                    (self.mistime if "ahead_s" in blow else self.suffer)(n, blow, interval["opens_s"] + blow["from_s"], interval["opens_s"] + blow["until_s"])
        self.start()
        sleep_until(self.run["ends_s"])
        self.note("ended", **self.process.end())

    def mistime(self, n, blow, since, until):
        self.start()
        sleep_until(since)
        set_clock(blow["ahead_s"])
        self.note("struck", interval=n)
        sleep_until(until)
        set_clock(0)
        self.note("mended", interval=n)

    def suffer(self, n, blow, since, until):
        if now() < since:
            self.start()
        if blow.get("old"):
            sleep_until(self.run["intervals"][n - 2]["opens_s"] - 2)
            self.copy_disk()
        sleep_until(since - 0.3)
        if blow.get("only_leader") and not self.leads():
            return
        sleep_until(since)
        self.line.mend()
        self.line.cut([socket.gethostbyname(host) for host in blow["peers"]] if "peers" in blow else ["0.0.0.0/0"])
        self.note("struck", interval=n)
        if blow.get("kill") and self.process:
            self.note("killed", **self.process.end())
            self.process = None
        if blow.get("empty") or blow.get("old"):
            shutil.rmtree(self.folder / "data", ignore_errors=True)
            if blow.get("old"):
                (self.folder / "old-data").rename(self.folder / "data")
            os.sync()  # or a real loss of power would bring the files back
        sleep_until(until)
        self.start()
        self.note("mended", interval=n)

    def copy_disk(self):
        """The process is stopped meanwhile, so the copy is what a crash would have left."""
        self.process.child.send_signal(signal.SIGSTOP)
        shutil.copytree(self.folder / "data", self.folder / "old-data")
        self.process.child.send_signal(signal.SIGCONT)

    def start(self):
        self.line.mend()
        if not self.process:
            self.process = Process(self.out / f"{self.name}.log", self.command)
            self.note("started")

    def leads(self):
        url = f"https://{self.line.address}:{self.run['ports'][self.name][0]}/v1/status"
        with urllib.request.urlopen(url, timeout=2, context=ssl._create_unverified_context()) as answer:
            status = json.load(answer)["snapshot"]
        return self.name == f"replica-{status['leader']}"

    def note(self, what, **more):
        with open(self.out / "parties.jsonl", "a") as f:
            f.write(json.dumps({"party": self.name, "what": what, "time_s": now(), **more}) + "\n")
