"""Runs one replica, and kills it if it leads when the timetable says so."""
import http.client
import json
import signal
import ssl
import time

from machine import describe

DOWN_S = 3
POLL_S = 0.004

# Each moment is a test of the leader's status, and for how many round trips it must hold.
MOMENTS = {
    "round 1": (lambda status: status["phase"] == "optimising", 0.5),
    "round 4": (lambda status: status["round"] >= 3, 1.5),
    # The status does not name the final round, but it is the only one that adds nothing to the progress.
    "final": (lambda status: status["progress"] and status["round"] >= status["progress"][-1]["round"], 1.5),
    "commit": (lambda status: status["phase"] == "sealing", 0),
    "seal": (lambda status: status["phase"] == "sealing", 1),
}


def moment_of(interval):
    """The cold first interval and the even ones are left alone."""
    return list(MOMENTS)[(interval // 2 - 1) % len(MOMENTS)] if interval > 1 and interval % 2 else None


class Replica:
    def __init__(self, run, tieline, number):
        self.run, self.number, self.name = run, number, f"replica-{number}"
        self.command = [tieline, "coordinator", run.folder / self.name, *run.dialling(), "--log-level=debug",
                        f"--listen=:{run.link_port(number)}", f"--api=:{run.api_port(number)}",
                        "--tls-cert", run.folder.resolve() / "api.crt", "--tls-key", run.folder.resolve() / "api.key"]
        self.token = (run.folder / self.name / "token").read_text().strip()
        self.trust = ssl.create_default_context(cafile=run.folder / "api.crt")
        self.trust.check_hostname = False
        self.process = run.start(self.name, *self.command)

    def play(self):
        notes = {"machine": describe(), "intervals": []}
        self.run.wait_for(1, -0.5)
        for n in range(1, self.run.intervals + 1):
            notes["intervals"].append(self.interval(n))
            self.run.write(self.name, notes)
        self.process.end()

    def interval(self, n):
        """Runs from half a second before interval n opens until as long before the next."""
        self.api = http.client.HTTPSConnection("127.0.0.1", self.run.api_port(self.number), context=self.trust, timeout=5)
        # Only the replica that led at the opening is killed, or its successor would be too.
        note = {"interval": n, "led": self.status()["leader"] == self.number}
        before = self.process.usage()
        if note["led"] and moment_of(n) and self.run.rtt_ms:
            note["kill"] = self.kill(n, moment_of(n))
        if note.get("kill"):
            before["cpu_s"] -= note["kill"]["cpu_s"]
        self.api.close()
        self.run.wait_for(n + 1, -0.5)
        after = self.process.usage()
        return note | after | {"cpu_s": after["cpu_s"] - before["cpu_s"]}

    def kill(self, n, moment):
        status = self.watch(n, *MOMENTS[moment])
        if not status:
            return None
        at_s = time.time() - self.run.opening(n)
        # The kernel closes a killed process's connections, which tells everyone at once. A frozen one's stay open.
        if self.run.silent:
            self.process.child.send_signal(signal.SIGSTOP)
            time.sleep(DOWN_S)
            usage = self.process.end()
        else:
            usage = self.process.end()
            time.sleep(DOWN_S)
        self.process = self.run.start(self.name, *self.command)
        return usage | {"moment": moment, "at_s": at_s, "phase": status["phase"], "round": status["round"]}

    def watch(self, n, due, round_trips):
        """Returns the status at the moment to strike, or None if this replica did not lead interval n until then."""
        self.run.wait_for(n, 0)
        since = time.time()
        while time.time() < self.run.opening(n + 1) - DOWN_S - 1:
            status = self.status()
            if status["committed"] >= n or status["leader"] != self.number:
                break
            if status["interval"] != n or not (due(status) or status["phase"] == "sealing"):
                since = time.time()
            elif time.time() - since >= round_trips * self.run.rtt_ms / 1000:
                return status
            time.sleep(POLL_S)
        return None

    def status(self):
        self.api.request("GET", "/v1/status", headers={"Authorization": f"Bearer {self.token}"})
        return json.load(self.api.getresponse())["snapshot"]
