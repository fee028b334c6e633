"""A pool that runs by the clock on this machine, one process for each party, and the things that can be done to it."""
import fcntl
import http.client
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

HERE = Path(__file__).resolve().parent
EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2

# Go asks the kernel for the time without the C library, and a time namespace cannot move the wall clock.
# So the program is built on a copy of package time that reads its error from a file. The monotonic clock stays true.
WRONG_NOW = """
var errorFile = func() int {
	name, _ := syscall.Getenv("CLOCK_ERROR_FILE")
	fd, _ := syscall.Open(name, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	return fd
}()

func wrongNow() (sec int64, nsec int32, mono int64) {
	sec, nsec, mono = runtimeNow()
	var seconds int32
	// The call must be raw, since timers read the time on the scheduler's own stack.
	syscall.RawSyscall6(syscall.SYS_PREAD64, uintptr(errorFile), uintptr(unsafe.Pointer(&seconds)), 4, 0, 0, 0)
	return sec + int64(seconds), nsec, mono
}
"""


def run(*command, **more):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True, **more).stdout.strip()


def build(source, folder):
    """Builds the program in `source` so that its wall clock can be set wrong, and returns its path."""
    original = Path(run("go", "env", "GOROOT", cwd=source), "src", "time", "time.go")
    head, found, tail = original.read_text().partition("func Now() Time {\n\tsec, nsec, mono := runtimeNow()")
    if not found:
        sys.exit(f"{original} has changed: mend build in check/live.py")
    (folder / "time.go").write_text(head.replace("import (", 'import (\n\t"syscall"\n\t"unsafe"', 1) + found.replace("runtimeNow", "wrongNow") + tail + WRONG_NOW)
    (folder / "overlay.json").write_text(json.dumps({"Replace": {str(original): str(folder / "time.go")}}))
    run("go", "build", "-overlay", folder / "overlay.json", "-o", folder / "tieline", "./cmd/tieline", cwd=source)
    return folder / "tieline"


class LivePool:
    """The record goes to folder/record. It is that of check/watch, with the faults and the desks' requests beside it."""

    def __init__(self, tieline, folder, seed, replicas, period_s, own_disk):
        self.tieline, self.folder, self.period_s = tieline, folder, period_s
        self.disk, self.home, self.processes, self.lines = folder / "disk", folder / "disk" / "pool", {}, []
        self.faults = 0
        for name in ("disk", "logs", "clocks", "copies"):
            (folder / name).mkdir(parents=True)
        if own_disk:
            run("mkfs.ext4", "-q", folder / "disk.img", "256M")
            run("mount", "-o", "loop", folder / "disk.img", self.disk)
        run(tieline, "synth", "--out", folder / "workload", "--buses", 120, "--regions", 7, "--intervals", 2, "--seed", seed)
        run(HERE / "found-pool", folder / "workload", self.home, "--replicas", ",".join(["localhost"] * replicas), "--agents", "localhost",
            "--period", f"{period_s}s", "--tieline", tieline, "--desks")
        run("sync", "-f", self.home)
        self.places = json.loads((self.home / "watch.json").read_text())
        self.replicas, self.agents = ([p for p in self.places if p.startswith(role)] for role in ("replica", "agent"))
        self.start_s = json.loads((self.home / "pool.json").read_text())["founding"]["settings"]["start_ms"] / 1000
        self.tls = ssl.create_default_context(cafile=self.home / "api.crt")
        self.set_clocks(self.places, 0)
        self.start(*self.places)
        self.recorder = subprocess.Popen([HERE / "watch", self.home, folder / "record", "--pause", "0.06"])

    def note(self, **line):
        self.lines.append({"time_us": time.time_ns() // 1000} | line)

    @contextmanager
    def fault(self, kind, targets):
        self.faults += 1
        line = {"type": "fault", "number": self.faults, "fault": {"kind": kind}, "targets": list(targets)}
        self.note(what="started", **line)
        yield
        self.note(what="ended", **line)

    def coming(self):
        """The interval that opens next."""
        return max(1, int((time.time() - self.start_s) // self.period_s) + 2)

    def phase(self):
        """The share of the present period that has passed."""
        return (time.time() - self.start_s) / self.period_s % 1

    def wait_for(self, n, after_s=0.0):
        time.sleep(max(0, self.start_s + (n - 1) * self.period_s + after_s - time.time()))

    def wait_for_event(self, party, event, n):
        """Returns as soon as a party has logged this event of interval n, or after half of that interval."""
        self.wait_for(n, -0.1)
        with open(self.folder / "logs" / f"{party}.log") as log:
            text = ""
            while f'"event":"{event}","interval":{n},' not in text and time.time() < self.start_s + (n - 0.5) * self.period_s:
                time.sleep(0.001)
                text = text[-200:] + log.read()

    def start(self, *parties):
        for party in parties:
            with open(self.folder / "logs" / f"{party}.log", "a") as log:
                self.processes[party] = subprocess.Popen(
                    [self.tieline, "agent" if party in self.agents else "coordinator", self.home / party, "--log-format", "json", "--log-level", "debug"],
                    stdout=log, stderr=log, env=os.environ | {"CLOCK_ERROR_FILE": str(self.folder / "clocks" / party)})

    def send(self, signal_, *parties):
        for party in parties:
            self.processes[party].send_signal(signal_)

    def kill(self, *parties):
        for party in parties:
            if self.processes[party].poll() is not None:
                self.note(type="crash", party=party)
        self.send(signal.SIGKILL, *parties)
        for party in parties:
            self.processes.pop(party).wait()

    def cut_power(self):
        """Kills every party, and throws away what the kernel had not yet been made to write."""
        self.kill(*self.places)
        if not os.path.ismount(self.disk):
            raise RuntimeError("the pool has no disk of its own, and no other may be shut down")
        descriptor = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(descriptor)
        run("umount", self.disk)
        run("mount", "-o", "loop", self.folder / "disk.img", self.disk)

    def copy(self, party, name="old"):
        """Copies a party's whole folder as it is at one instant, as a snapshot of its disk would."""
        copy, running = self.folder / "copies" / f"{party}-{name}", [party] * (party in self.processes)
        shutil.rmtree(copy, ignore_errors=True)
        self.send(signal.SIGSTOP, *running)
        for party in running:
            os.waitid(os.P_PID, self.processes[party].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.copytree(self.home / party, copy)
        self.send(signal.SIGCONT, *running)

    def put_back(self, party, name="old"):
        shutil.rmtree(self.home / party)
        shutil.copytree(self.folder / "copies" / f"{party}-{name}", self.home / party)

    def set_clocks(self, parties, error_s):
        for party in parties:
            descriptor = os.open(self.folder / "clocks" / party, os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, struct.pack("<i", error_s))
            os.close(descriptor)

    def link(self, party):
        return http.client.HTTPSConnection("localhost", self.places[party]["port"], timeout=25, context=self.tls)

    def ask(self, link, agent, method, path, body=None):
        """Returns the status and the text of an agent's answer. The status is 0 if none came, and None if nothing was sent."""
        status = None
        try:
            if not link.sock:
                link.connect()
            status = 0
            link.request(method, f"/v1/regions/{agent[6:]}{path}", body and json.dumps(body), {"Authorization": f"Bearer {self.places[agent]['token']}"})
            answer = link.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException):
            link.close()
            return status, ""

    def finish(self):
        self.recorder.terminate()
        self.recorder.wait()
        self.kill(*self.processes)
        (self.folder / "record" / "hazard.jsonl").write_text("".join(json.dumps(line) + "\n" for line in self.lines))
