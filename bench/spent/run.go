package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/trace"
)

// A run is the traces of one pool, joined.
type run struct {
	parties          map[string]*party
	agents, replicas []*party
	quickest         map[[2]*party]float64 // of the messages from one party to another
	surveying        spans                 // some agent is being sent the skeleton
}

// A party is what one trace says.
type party struct {
	start   trace.Record // the last
	name    string
	machine string // the folder of its trace
	replica bool

	out, in []*message // by when they were written; by when it was done with them
	steps   []work
	jobs    []work // those that a round may wait for, by their ends
	events  []trace.Record
	loads   []trace.Record
	syncs   []span

	disk, working, sending spans
	busy                   spans // its loop is at work, or a message is being checked
	starved                spans // that work has no core
}

// A work is a step, a job or a delivery.
type work struct {
	span
	cpu  float64
	task replica.Task
}

// A message is a frame, with what both of its ends say of it.
type message struct {
	trace.Record
	from, to *party

	queued, written float64 // 0 if the sender's record is missing
	read, checked   float64 // 0 if the receiver's is
	handled         work
	lost            bool // a packet of it seems to have been
	news            bool // it is the first that told its receiver this
}

func (m *message) whole() bool { return m.queued != 0 && m.read != 0 }

func seconds[T ~int64](us T) float64 { return float64(us) / 1e6 }

// load reads every trace in and below a folder.
func load(dir string) (*run, error) {
	r := &run{parties: map[string]*party{}, quickest: map[[2]*party]float64{}}
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, trace.Suffix) {
			return err
		}
		if err := r.read(path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(r.parties)) {
		switch p := r.parties[name]; {
		case p.start.Kind == "":
			return nil, fmt.Errorf("%s lacks the trace of %s: copy every machine's into it", dir, name)
		case p.replica:
			r.replicas = append(r.replicas, p)
		case name != trace.Client:
			r.agents = append(r.agents, p)
		}
	}
	if len(r.replicas) == 0 {
		return nil, fmt.Errorf("%s has no replica's trace: run the drill, or every party, with --trace", dir)
	}
	r.join()
	return r, nil
}

func (r *run) party(name string) *party {
	if r.parties[name] == nil {
		r.parties[name] = &party{name: name, replica: strings.HasPrefix(name, "replica")}
	}
	return r.parties[name]
}

func (r *run) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	records, err := trace.Read(file)
	if err != nil {
		return err
	}
	if len(records) == 0 || records[0].Kind != trace.Start {
		return fmt.Errorf("it does not begin with a %q record", trace.Start)
	}
	p := r.party(records[0].Party)
	if p.start.Kind != "" {
		return fmt.Errorf("it is a second trace of %s: give each run a folder of its own", p.name)
	}
	p.machine = filepath.Base(filepath.Dir(path))
	for _, record := range records {
		r.add(p, record)
	}
	p.arrange()
	return nil
}

func (r *run) add(p *party, record trace.Record) {
	w := work{span{seconds(record.At), seconds(record.End)}, seconds(record.CPUUs), replica.Task(record.What)}
	switch record.Kind {
	case trace.Start:
		p.start = record
	case trace.Sent:
		p.out = append(p.out, &message{Record: record, from: p, to: r.party(record.Peer), queued: w.from, written: w.to})
	case trace.Received:
		m := &message{Record: record, from: r.party(record.Peer), to: p, read: w.from, checked: seconds(record.Checked)}
		m.handled = work{span: span{seconds(record.Taken), w.to}, cpu: w.cpu}
		p.in = append(p.in, m)
	case trace.Step:
		p.steps = append(p.steps, w)
	case trace.Job:
		if w.task != replica.Trying && w.task != replica.Upkeep {
			p.jobs = append(p.jobs, w)
		}
	case trace.Sync:
		p.syncs = append(p.syncs, w.span)
	case trace.Event:
		p.events = append(p.events, record)
	case trace.Load:
		p.loads = append(p.loads, record)
	}
}

func (p *party) arrange() {
	slices.SortStableFunc(p.out, func(a, b *message) int { return cmp.Compare(a.written, b.written) })
	slices.SortFunc(p.loads, func(a, b trace.Record) int { return cmp.Compare(a.At, b.At) })
	p.disk = union(slices.Clone(p.syncs))
	var jobs, busy, starved []span
	for _, j := range p.jobs {
		jobs = append(jobs, j.span)
	}
	loop := slices.Clone(p.steps)
	for _, m := range p.in {
		loop, busy = append(loop, m.handled), append(busy, span{m.read, m.checked})
	}
	for _, w := range loop {
		busy = append(busy, w.span)
		// Work that used less processor time than passed, and was not on the disk, lacked a core for the rest.
		const noise = 2e-4
		if short := w.length() - w.cpu - p.disk.within(w.span); short > noise {
			starved = append(starved, span{w.from, w.from + short})
		}
	}
	p.working, p.busy, p.starved = union(jobs), union(busy), union(starved)
}

// clockError is how much sooner than it was sent a frame may seem to arrive.
const clockError = 0.005

// join matches each frame that arrived with the one that was sent.
func (r *run) join() {
	type identity struct {
		from, to *party
		sum      uint32
	}
	sent, links := map[identity][]*message{}, map[[2]*party][]*message{}
	for _, p := range r.parties {
		for _, m := range p.out {
			id, link := identity{p, m.to, m.Sum}, [2]*party{p, m.to}
			sent[id], links[link] = append(sent[id], m), append(links[link], m)
		}
	}
	// Only a frame that was sent once shows the distance. Of several copies, the distance then shows which one came.
	for _, p := range r.parties {
		for _, m := range p.in {
			if copies := sent[identity{m.from, p, m.Sum}]; len(copies) == 1 {
				r.measure(m.from, p, m.read-copies[0].written)
			}
		}
	}
	var surveys []span
	for _, p := range r.parties {
		for _, m := range p.in {
			r.match(m, sent[identity{m.from, p, m.Sum}], links[[2]*party{m.from, p}])
			if m.What == "Survey" && m.whole() {
				surveys = append(surveys, span{m.queued, m.read})
			}
		}
	}
	r.surveying = union(surveys)
	for _, p := range r.parties {
		var sending []span
		for _, m := range p.out {
			if !slices.Contains(chatter, m.What) {
				sending = append(sending, span{m.queued, max(m.written, m.read-r.distance(p, m.to))})
			}
		}
		p.sending = union(sending)
	}
}

func (r *run) measure(from, to *party, took float64) {
	if least, known := r.quickest[[2]*party{from, to}]; !known || took < least {
		r.quickest[[2]*party{from, to}] = took
	}
}

// match completes a frame that arrived. link has all that its sender wrote to its receiver.
func (r *run) match(m *message, copies, link []*message) {
	if len(copies) == 0 {
		return
	}
	distance := r.distance(m.from, m.to)
	early := sort.Search(len(copies), func(i int) bool { return copies[i].written > m.read-distance+clockError })
	sent := copies[max(early-1, 0)]
	m.queued, m.written, m.WireBytes, sent.read = sent.queued, sent.written, sent.WireBytes, m.read
	if m.from.machine == m.to.machine { // which loses nothing, though it may repeat what is slow
		return
	}
	const late, largeBytes = 0.012, 30_000 // a large frame on a full line is late in any case
	next := sort.Search(len(link)-1, func(i int) bool { return link[i].written >= m.read })
	m.lost = m.read-m.written-distance > late && m.WireBytes < largeBytes && link[next].Resent > sent.Resent
}

// distance is half of the quickest round trip between two parties. Their clocks' error cancels in that.
func (r *run) distance(a, b *party) float64 {
	return max(r.quickest[[2]*party{a, b}]+r.quickest[[2]*party{b, a}], 0) / 2
}

// skew is the most by which the clocks of two machines seem to differ.
func (r *run) skew() (most float64) {
	for link, there := range r.quickest {
		back, known := r.quickest[[2]*party{link[1], link[0]}]
		if known && link[0].machine != link[1].machine {
			most = max(most, math.Abs(there-back)/2)
		}
	}
	return most
}

// used is how much a running total of the party's rose within a span.
func (p *party) used(w span, total func(trace.Record) int64) (rise float64) {
	for i := 1; i < len(p.loads); i++ {
		a, b := p.loads[i-1], p.loads[i]
		between := span{seconds(a.At), seconds(b.At)}
		if part := (spans{between}).within(w); part > 0 {
			rise += float64(max(total(b)-total(a), 0)) * part / between.length() // a restart sets the total back
		}
	}
	return rise
}

// withheld is the share of the time for which the party's machine wanted its processors, and did not get them.
func (p *party) withheld(w span) float64 {
	wanted := p.used(w, func(r trace.Record) int64 { return r.Wanted })
	return p.used(w, func(r trace.Record) int64 { return r.Withheld }) / max(wanted, 1)
}
