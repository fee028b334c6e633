"""Runs one replica, and kills it if it leads when the timetable says so."""
import http.client
import json
import ssl
import time

from machine import describe

DOWN_S = 3
POLL_S = 0.004

# Each moment is a status to wait for, and then so many round trips more.
MOMENTS = {
    # The first update is out, and the witnesses are checking it.
    "round 1": (lambda status: status["phase"] == "optimising", 0.5),
    "round 4": (lambda status: status["round"] >= 3, 1.5),
    # The final round, which adds nothing to the progress, is certified, and agents are checking their results.
    "final": (lambda status: status["progress"] and status["round"] > status["progress"][-1]["round"], 0),
    # The dispatch is on its way through Raft.
    "commit": (lambda status: status["phase"] == "sealing", 0),
    # Agents have been asked to seal, and are making their shares.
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
        if note["led"] and moment_of(n):
            note["kill"] = self.kill(n, moment_of(n))
        if note.get("kill"):
            before["cpu_s"] -= note["kill"]["cpu_s"]
        self.api.close()
        self.run.wait_for(n + 1, -0.5)
        after = self.process.usage()
        return note | after | {"cpu_s": after["cpu_s"] - before["cpu_s"]}

    def kill(self, n, moment):
        due, round_trips = MOMENTS[moment]
        self.run.wait_for(n, 0)
        while time.time() < self.run.opening(n + 1) - DOWN_S - 1:
            status = self.status()
            if status["settled"] >= n or status["leader"] != self.number:
                break
            if status["interval"] == n and (due(status) or status["phase"] == "sealing"):
                time.sleep(round_trips * self.run.rtt_ms / 1000)
                status, at_s = self.status(), time.time() - self.run.opening(n)
                usage = self.process.end()
                time.sleep(DOWN_S)
                self.process = self.run.start(self.name, *self.command)
                return usage | {"moment": moment, "at_s": at_s, "phase": status["phase"], "round": status["round"]}
            time.sleep(POLL_S)
        return None

    def status(self):
        self.api.request("GET", "/v1/status", headers={"Authorization": f"Bearer {self.token}"})
        return json.load(self.api.getresponse())["snapshot"]
