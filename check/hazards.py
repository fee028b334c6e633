"""What a drill cannot play: power cuts, inputs that race a restart, old copies of whole folders, wrong clocks and crowds.

Each hazard is given a running pool, its desks and a source of chance.
"""
import json
import multiprocessing
import random
import resource
import shutil
import signal
import socket
import sys
import time
from pathlib import Path

from desks import Desks
from live import LivePool, run as command
from outcomes import RECOVERY_US
from record import check

HAZARDS = {}
STRIKES = 6
AGENT_STEPS = "acted", "sealed", "confirmed"
CROWD = 1500  # connections at each port, which is more than any room holds


def hazard(function):
    HAZARDS[function.__name__.replace("_", "-")] = function
    return function


def strikes(pool, every):
    """The intervals in which to strike."""
    first = pool.coming() + 1
    return range(first, first + STRIKES * every, every)


@hazard
def power_cuts(pool, desks, rng):
    """Everything loses power, a moment after an outage was confirmed or at some step of an interval. It needs root."""
    steps = rng.sample([None, *AGENT_STEPS, "receipted", "saved"], STRIKES)
    for n in strikes(pool, 2):
        if step := steps.pop():
            pool.wait_for_event(rng.choice(pool.agents if step in AGENT_STEPS else pool.replicas), step, n)
        else:
            pool.wait_for(n, -0.5)
            rng.choice(desks).fix_unit(n)
        with pool.fault("power cut", pool.places):
            pool.cut_power()
            pool.start(*pool.places)


@hazard
def racing_inputs(pool, desks, rng):
    """Two agents are killed at some step of each interval, and start again at once while their desks go on writing."""
    for n in strikes(pool, 1):
        victims = rng.sample(pool.agents, 2)
        pool.wait_for_event(victims[0], AGENT_STEPS[n % 3], n)
        with pool.fault("restart", victims):
            pool.kill(*victims)
            pool.start(*victims)


def go_back(pool, *parties):
    with pool.fault("old folder", parties):
        pool.kill(*parties)
        for party in parties:
            pool.put_back(party)
        pool.start(*parties)


@hazard
def old_disks(pool, desks, rng):
    """An agent and a replica go back to copies from before an outage that has since been dispatched.
    Later the agent restarts with its disk whole.
    """
    for n in strikes(pool, 3):
        victim, replica = rng.choice([d for d in desks if d.gen]), rng.choice(pool.replicas)
        pool.wait_for(n, -1)
        pool.copy(victim.agent)
        pool.copy(replica)
        victim.fix_unit(n)
        pool.wait_for(n + 1, rng.uniform(-1, 0.5))
        go_back(pool, victim.agent, replica)
        pool.wait_for(n + 2, -1.2)
        with pool.fault("restart", [victim.agent]):
            pool.kill(victim.agent)
            pool.start(victim.agent)


@hazard
def lost_outage(pool, desks, rng):
    """An agent goes back to a copy from after its last bid and before a confirmed outage, before the opening or during the interval."""
    for i, n in enumerate(strikes(pool, 3)):
        victim = rng.choice([d for d in desks if d.gen])
        pool.wait_for(n, -pool.period_s / 2)
        pool.copy(victim.agent)
        victim.fix_unit(n)
        if i % 2:
            pool.wait_for_event(victim.agent, AGENT_STEPS[i // 2], n)
        else:
            pool.wait_for(n, rng.uniform(-1.5, -0.5))
        go_back(pool, victim.agent)
        pool.wait_for(n + 1, 1)
        victim.fix_unit(n + 2)


@hazard
def empty_disks(pool: LivePool, desks: list[Desks], rng: random.Random) -> None:
    """An agent loses all that it has written, just after it confirmed an outage. Every other time, so does a replica."""
    for i, n in enumerate(strikes(pool, 2)):
        victim = rng.choice([d for d in desks if d.gen])
        parties = [victim.agent, *rng.sample(pool.replicas, i % 2)]
        pool.wait_for(n, -pool.period_s / 2)
        victim.fix_unit(n + 1)
        with pool.fault("empty disk", parties):
            pool.kill(*parties)
            for written in (pool.home / party / name for party in parties for name in ("data", "inputs")):
                shutil.rmtree(written, ignore_errors=True)
            pool.start(*parties)


@hazard
def old_region_file(pool: LivePool, desks: list[Desks], rng: random.Random) -> None:
    """An operator changes a load in region.json and restarts. After the next 204, or an interval later, the folder goes back to before that."""
    for i, n in enumerate(strikes(pool, 2)):
        victim = rng.choice([d for d in desks if d.other_loads_mw])
        pool.wait_for(n, -pool.period_s / 2)
        with pool.fault("restart", [victim.agent]):
            pool.kill(victim.agent)
            pool.copy(victim.agent)
            path = pool.home / victim.agent / "region.json"
            region = json.loads(path.read_text())
            region["buses"][-1]["load_mw"] += 1
            victim.other_loads_mw += 1
            path.write_text(json.dumps(region))
            pool.start(victim.agent)
            while victim.fix_unit(pool.coming()) != 204:
                if pool.coming() > n + 2:
                    raise TimeoutError(f"{victim.agent} confirms nothing after the edit")
                time.sleep(0.05)
        if i % 2:
            pool.wait_for(n + 1, -pool.period_s / 2)
        go_back(pool, victim.agent)


def all_replicas_go_back(pool, unheard_s):
    n = pool.coming()
    pool.wait_for(n, -1)
    for replica in pool.replicas:
        pool.copy(replica)
    pool.wait_for(n + 2, -2)
    with pool.fault("old folder", pool.replicas):
        pool.kill(*pool.replicas)
        for replica in pool.replicas:
            pool.copy(replica, "true")
            pool.put_back(replica)
        pool.send(signal.SIGSTOP, *pool.agents if unheard_s else ())
        pool.start(*pool.replicas)
        time.sleep(unheard_s)
        pool.send(signal.SIGCONT, *pool.agents)
        pool.wait_for(n + 5)
        pool.kill(*pool.replicas)
        for replica in pool.replicas:
            pool.put_back(replica, "true")
        pool.start(*pool.replicas)


@hazard
def all_replicas_old(pool, desks, rng):
    """Beyond the assumptions: every replica starts on an old copy while the agents run. Later the true disks come back."""
    all_replicas_go_back(pool, 0)


@hazard
def all_replicas_old_and_unheard(pool, desks, rng):
    """The same, but the agents are frozen for the first 3 s."""
    all_replicas_go_back(pool, 3)


@hazard
def all_replicas_old_and_long_unheard(pool, desks, rng):
    """The same, but the agents are frozen for two whole periods."""
    all_replicas_go_back(pool, 2 * pool.period_s)


@hazard
def wrong_clocks(pool, desks, rng):
    """A replica's and two agents' clocks leap a day, each way. After an outage, all replicas then start on the time at which it began."""
    for error_s in (86_400, -86_400):
        site = [rng.choice(pool.replicas), *rng.sample(pool.agents, 2)]
        pool.wait_for(pool.coming() + 1, rng.uniform(-1, 0.2))
        with pool.fault("wrong clock", site):
            pool.set_clocks(site, error_s)
            time.sleep(3)
            pool.set_clocks(site, 0)
    pool.wait_for(pool.coming() + 3, 1)
    with pool.fault("clocks that stood still", pool.replicas):
        pool.kill(*pool.places)
        time.sleep(4 * pool.period_s)
        pool.set_clocks(pool.replicas, -4 * pool.period_s)
        pool.start(*pool.places)
        time.sleep(3)
        pool.set_clocks(pool.replicas, 0)


def crowd(port, seed, until):
    """Keeps CROWD connections to a port, from many addresses, and replaces 50 of them each second. Some say nothing,
    some begin a TLS record that they never end, and some send noise.
    """
    rng, held = random.Random(seed), []
    while time.time() < until:
        for _ in range(10 if len(held) >= CROWD else 150):
            held.append(socket.socket())
            held[-1].settimeout(0.2)
            try:
                held[-1].bind((f"127.9.{rng.randrange(256)}.{rng.randrange(1, 255)}", 0))
                held[-1].connect(("127.0.0.1", port))
                held[-1].send(rng.choice([b"", b"", b"\x16\x03\x01\x3f\xff\x01\xff\xff\xff", b"\xff" * 9, rng.randbytes(20_000)]))
            except OSError:
                pass
        while len(held) > CROWD:
            held.pop(0).close()
        time.sleep(0.2)


@hazard
def crowds(pool, desks, rng):
    """Strangers crowd both ports of every replica and two agents' APIs, while an agent restarts between intervals. A crowd excuses nothing."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    ports = [pool.places[party]["port"] + more for party in pool.replicas for more in (0, 10)] + [pool.places[a]["port"] for a in pool.agents[:2]]
    until = time.time() + (2 * STRIKES + 1) * pool.period_s
    strangers = [multiprocessing.get_context("spawn").Process(target=crowd, args=(port, rng.random(), until)) for port in ports]
    for stranger in strangers:
        stranger.start()
    for n in strikes(pool, 2):
        agent = rng.choice(pool.agents)
        pool.wait_for(n, -pool.period_s / 2)
        pool.kill(agent)
        pool.start(agent)
    for stranger in strangers:
        stranger.join()


def play(name, tieline, folder, seed, replicas, period_s):
    """Plays one hazard, and then leaves the pool in peace for long enough that it must have recovered."""
    pool = LivePool(tieline, folder, seed, replicas, period_s, own_disk=name == "power-cuts")
    desks = [Desks(pool, agent, seed) for agent in pool.agents]
    pool.note(type="hazard", name=name, seed=seed)
    pool.wait_for(pool.coming() + 2, 1)
    HAZARDS[name](pool, desks, random.Random(seed))
    time.sleep(RECOVERY_US / 1e6)
    last = pool.coming() + 1
    pool.wait_for(last + 1, -0.5)
    pool.note(type="due", interval=last)
    for desk in desks:
        desk.stop.set()
    for thread in (thread for desk in desks for thread in desk.threads):
        thread.join()
    pool.wait_for(last + 1, 1)
    for desk in desks:
        desk.read_back(last)
    pool.finish()


@check("runs", needs="hazard")
def outlives_it(run):
    """No process ends unasked, and after the last fault the pool saves intervals again with nobody called."""
    yield not run.of("crash"), f"{[line['party'] for line in run.of('crash')]} crashed"
    last = run.of("due")[0]["interval"]
    yield run.history.get(last, {}).get("kind") == "dispatch", f"interval {last}, long after the last fault, was not saved"


@check("documents", needs="hazard")
def nothing_before_its_time(run):
    """No interval has an outcome before it opens, whatever some clocks say."""
    settings = run.pool.founding.settings
    for r, d in run.served:
        opens_us = (settings["start_ms"] + (d["interval"] - 1) * settings["period_ms"]) * 1000
        yield r["time_us"] >= opens_us, f"{r['party']} served a {d['kind']} of interval {d['interval']} before it opened"


if __name__ == "__main__":  # check/run starts this in namespaces of its own, so that its ports, mounts and processes end with it
    command("ip", "link", "set", "lo", "up")
    play(sys.argv[1], sys.argv[2], Path(sys.argv[3]), *map(int, sys.argv[4:]))
