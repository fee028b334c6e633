package sim

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
)

// obey carries out one command of a script, and returns what it shows.
func (d *director) obey(command string) (shown []string, err error) {
	if text, ok := strings.CutPrefix(command, "run until "); ok {
		instants, err := d.until(text)
		return slices.Concat(instants...), err
	}
	if text, ok := strings.CutPrefix(command, "skip until "); ok {
		start := d.w.now
		instants, err := d.until(text)
		if err != nil || len(instants) == 1 {
			return slices.Concat(instants...), err
		}
		return append([]string{strings.TrimSpace("... " + later(d.w.now-start))}, slices.DeleteFunc(instants[len(instants)-1], isPause)...), nil
	}
	if command == "run for a second" {
		for end := d.w.now + time.Second; d.w.agenda[0].at < end; {
			shown = append(shown, d.instant()...)
		}
		return shown, nil
	}
	if number, ok := strings.CutPrefix(command, "skip to interval "); ok {
		interval, err := strconv.ParseUint(number, 10, 8)
		d.skipTo(d.w.pool.Current().Settings.Opening(interval).Sub(epoch))
		return nil, err
	}
	if command == "region 3 sells its reserve to region 4" {
		d.sellReserve()
		return nil, nil
	}
	if mw, ok := surges[command]; ok {
		d.extraMW[d.w.opened+1] = mw
		return nil, nil
	}
	whom, what, _ := strings.Cut(command, ": ")
	for _, n := range d.w.nodes {
		if nameOf(n.party) == whom {
			return nil, d.direct(n, what)
		}
	}
	return nil, errors.New("there is no such command")
}

// sellReserve amends the pool for the next interval. It brings in ramp limits too.
func (d *director) sellReserve() {
	w, settings := d.w, d.w.pool.Current().Settings
	d.soldFrom, settings.Market.RampMinutes = w.opened+1, 5
	a := &pool.Amendment{Reason: "a sale", Settings: &settings}
	for _, region := range []int{3, 4} {
		a.Enrol = append(a.Enrol, w.enrolment(w.byParty[pool.Agent(region)], d.soldFrom))
	}
	w.amend(a)
}

// skipTo runs the world up to the last instant before a moment.
func (d *director) skipTo(moment time.Duration) {
	for d.w.agenda[0].at < moment && d.w.result.Failure == nil {
		d.instant()
	}
	d.w.script.lastAt = d.w.now
}

// direct makes something happen to one party.
func (d *director) direct(n *node, what string) error {
	w := d.w
	lie, lies := d.lies()[what]
	harm, harms := mishaps[what]
	switch {
	case what == "recovers":
		d.mend(n.party)
	case what == "is given new keys":
		d.mend(n.party)
		w.readmit(n.party)
	case what == "is asked for the newest dispatch":
		w.read(n)
	case deskCommands[what] != nil && !n.party.IsReplica():
		w.script.forget(n.party)
		deskCommands[what](w, n)
	case lies:
		w.script.liars[n.party] = true
		return d.strike(n, lie)
	case harms:
		return d.strike(n, harm)
	default:
		return errors.New("no such thing can happen to a party")
	}
	return nil
}

func (d *director) strike(n *node, harm Harm) error {
	before := len(d.w.remedies)
	if d.w.strike(Fault{Whom: Sender, What: harm}, n); len(d.w.remedies) == before {
		return errors.New("that is one fault too many")
	}
	d.remedies[n.party] = append(d.remedies[n.party], d.w.remedies[before])
	return nil
}

// mend ends a party's faults.
func (d *director) mend(p pool.Party) {
	d.w.script.forget(p)
	for _, remedy := range d.remedies[p] {
		remedy()
	}
	delete(d.remedies, p)
	delete(d.w.script.liars, p)
}

// surges are the commands that add load, and how many MW.
var surges = map[string]float64{
	"region 3 needs its reserve in the next interval": 420,
	"region 3 lacks power in the next interval":       1000,
}

// mishaps are what may befall an honest party in a script.
var mishaps = map[string]Harm{
	"is replaced":                           onANewFolder,
	"is killed":                             Crash(Killed, KeptDisk),
	"loses power":                           Crash(PowerLost, KeptDisk),
	"is cut off":                            Cut(Both),
	"is heard only by agents 1 and 2":       {"heard by two", heardByTwo},
	"loses its link to the leader":          Cut(WithLeader),
	"cannot be heard by the leader":         Cut(ToLeader),
	"is killed, and gets an older disk":     {"older disk", olderDisk},
	"is killed, and its newest record rots": {"rotten record", rottenRecord},
}

// olderDisk leaves a node with the disk that it had after the first interval.
func olderDisk(w *world, n *node) func() {
	n.backups = n.backups[:1]
	return Crash(Killed, OldDisk).begin(w, n)
}

// rottenRecord kills a replica, and flips a bit in the newest record of its ledger.
func rottenRecord(w *world, n *node) func() {
	data := must(n.ledger.Get(n.ledger.Last())).Data
	restart := Crash(Killed, KeptDisk).begin(w, n)
	n.forgetful = true
	for _, name := range must(n.disk.List()) {
		file := must(n.disk.Open(name))
		content := make([]byte, must(file.Size()))
		_, _ = file.ReadAt(content, 0) // a short read only finds less
		if at := bytes.Index(content, data); at >= 0 {
			must(file.WriteAt([]byte{content[at] ^ 1}, int64(at)))
		}
	}
	return restart
}

func heardByTwo(w *world, n *node) func() {
	c, undo := &weather{loss: 1}, w.trouble(n)
	c.hits = func(from, to pool.Party) bool { return from == n.party && to != pool.Agent(1) && to != pool.Agent(2) }
	w.weather = append(w.weather, c)
	return func() { c.loss = 0; undo() }
}

// lies are what a dishonest party may do in a script, from the next interval on.
func (d *director) lies() map[string]Harm {
	next := d.w.opened + 1
	return map[string]Harm{
		"tells agent 4 another round 1":   Drill(workload.Equivocate, next, 1, 3),
		"skews round 1 for everyone":      Drill(workload.Skew, next, 1),
		"does not converge on its bids":   Stallers[0],
		"ignores agent 4":                 Deaf(3),
		"deserts amid the final round":    Deserter("Final"),
		"usurps the lead":                 Drill(workload.Usurp, next, 1),
		"withholds its share of the seal": Spoilers[0],
		"hides the notes of inputs":       noteHider,
		"hides all news from replica 3":   denial("hides news", func(p pool.Party) bool { return p == pool.Replica(3) }),
	}
}

func nameOf(p pool.Party) string { return strings.Replace(p.String(), "-", " ", 1) }
