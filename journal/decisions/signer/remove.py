#!/usr/bin/env python3
"""Removes each of the signer's rules in turn, and runs only the test with the hostile caller.
Run it from the repository's root, with a pattern of the rules' names if not all are wanted."""
import json, os, re, subprocess, sys, tempfile

RULES = [  # name, file, text, and what takes its place
    ("rising ballots", "voter", "case !v.promised.Before(h.Ballot()):", "case false:"),
    ("the lock", "voter", "case v.lock != nil && v.lock.Digest() != h.Update && !released:", "case false && !released:"),
    ("only a later certificate releases", "voter", " && v.lock.Ballot().Before(earlier.Ballot())", ""),
    ("only one for that outcome releases", "voter", " && earlier.Digest() == h.Update", ""),
    ("no confirming after a later ballot", "voter", "case l.Ballot().Before(v.promised):", "case false:"),
    ("a promise is stored", "voter", "h.Ballot()\n\tout.Put(voterKey, v)", "h.Ballot()"),
    ("a lock is stored", "voter", "}\n\tout.Put(voterKey, v)", "}"),
    ("confirming only in the open interval", "voter", "case l.Certificate.Header.Interval != v.interval:", "case false:"),
    ("signing only in the open interval", "signer", "h.Interval != s.interval() || h.Previous != inForce:", "inForce != inForce:"),
    ("never back to an earlier interval", "signer", "if latest.Last() > s.latest.Last() {", "if true {"),
    ("nothing before rejoining", "signer", "case !s.rejoined:", "case false:"),
    ("rejoining adopts the lock", "signer", "\ts.voter.Adopt(l, out)\n", ""),
    ("that lock is of the open interval", "signer", " && l.Certificate.Header.Interval == s.interval()", ""),
    ("only the present turn", "signer", "h.Turn != s.turns.Turn() || ", ""),
    ("only the turn's leader and numbers", "signer", " || !h.InTurn(s.roster())", ""),
    ("an agent catches up", "agent", "answered && own.Covers(at)", "answered && (own.Covers(at) || true)"),
    ("with a majority", "agent", "caughtUp < a.roster().Majority()", "caughtUp < 1"),
    ("that repeat its challenge", "agent", "if challenge == a.challenge {", "if true {"),
    ("an agent signs rising rounds", "agent", "if !a.numbers.maySign(h) {", "if false {"),
    ("an agent is a voter", "agent", "if h.Final {", "if false {"),
    ("round numbers are reserved", "numbers", "n.signed, n.acted = n.reserved, n.reserved", ""),
    ("before they are used", "numbers", "if round > n.reserved || out.Prepare[numbersKey] != nil {", "if false {"),
    ("even if that write was only prepared", "numbers", " || out.Prepare[numbersKey] != nil", ""),
    ("an agent acts on rising rounds", "reports", "case !a.Fresh(&h):", "case false:"),
    ("only one life answers", "reports", " || !a.life.reports[u.BasedOn]", ""),
    ("the update is the certified one", "reports", "case u.Header.Digest() != h.Digest():", "case false:"),
    ("one answer to a round", "reports", "\ta.life.owed = nil\n", ""),
    ("a life is drawn at random", "reports", "number: protocol.RandomNumber(a.random), ", ""),
    ("a replica catches up", "replica", "return own.Covers(s.earliest)", "return own.Covers(s.earliest) || true"),
    ("with voters that echo its probe", "replica", "if echo-r.firstProbe < mostProbes {", "if true {"),
    ("a replica is a voter", "replica", "if err := r.voter.Sign(h, earlier, out); err != nil {", "if err := r.voter.Sign(h, earlier, out); false {"),
    ("a vote stores the dispatch", "replica", "shelf.Store(h.Update, out)", ""),
    ("a receipt stores the dispatch", "replica", "shelf.Store(l.Digest(), out)", ""),
    ("a leader signs rising rounds", "headers", "r.last = h.Slot()", ""),
    ("the handshake", "headers", "case !r.shook(set):", "case false:"),
    ("not the turn that it started in", "headers", " && turn > r.startedIn", ""),
    ("the sighting", "headers", "case !r.SeenBefore(set, h.Turn):", "case false:"),
    ("numbers set aside", "headers", "if protocol.SetAside(h.Round) {", "if !r.shook(WithAgents) || !r.SeenBefore(WithAgents, h.Turn) {"),
    ("those are the present turn's", "headers", "set == ReplicasAlone || r.mayHaveLed()", "r.mayHaveLed()"),
    ("the jump, by the disk", "headers", "return !byDisk || !byAgents", "return !byDisk && false || !byAgents"),
    ("the jump, by the agents", "headers", "return !byDisk || !byAgents", "return !byDisk || !byAgents && false"),
]

for name, file, text, instead in RULES:
    if len(sys.argv) > 1 and not re.search(sys.argv[1], name):
        continue
    path = os.path.abspath(f"internal/protocol/signer/{file}.go")
    source = open(path).read()
    assert source.count(text) == 1, name
    with tempfile.TemporaryDirectory() as d:
        open(d + "/changed.go", "w").write(source.replace(text, instead))
        json.dump({"Replace": {path: d + "/changed.go"}}, open(d + "/overlay.json", "w"))
        run = subprocess.run(["go", "test", "-vet=off", "-overlay", d + "/overlay.json", "-run", "NoCaller", "./internal/protocol/signer"],
                             capture_output=True, text=True)
    found = re.search(r"seed \d+.*|no run came.*|panic.*|.*build failed.*", run.stdout)
    print(f"{name:40}{found.group(0) if found else 'NOT NOTICED'}", flush=True)
