package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	protocol "tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/trace"
)

// A script writes the traces of a pool whose every time is known. Times are in milliseconds, and each trip takes 10.
type script struct {
	records map[string][]trace.Record
	frames  uint32
}

const leader, witness = "replica-1", "replica-2"

func us(ms int) trace.Time { return trace.Time(1e12 + 1000*ms) }

func (s *script) add(party string, r trace.Record) { s.records[party] = append(s.records[party], r) }

// send is a step that sends a frame, which is late by so much.
func (s *script) send(from, to string, at, late int, r trace.Record) {
	s.frames++
	r.Sum, r.WireBytes = s.frames, 1250
	sent, read := r, r
	sent.Kind, sent.Peer, sent.At, sent.End = trace.Sent, to, us(at), us(at)
	read.Kind, read.Peer, read.At = trace.Received, from, us(at+10+late)
	read.Checked, read.Taken, read.End = read.At, read.At, read.At
	s.add(from, trace.Record{Kind: trace.Step, At: us(at), End: us(at)})
	s.add(from, sent)
	s.add(to, read)
}

func (s *script) job(task string, from, to int, cpuMs int64) {
	s.add(leader, trace.Record{Kind: trace.Step, At: us(from), End: us(from)})
	s.add(leader, trace.Record{Kind: trace.Job, What: task, At: us(from), End: us(to), CPUUs: 1000 * cpuMs})
}

// scripted has a solve of 100 ms, a dispatch of 50, and 200 that the answer of agent 3 spends on its line.
func scripted(t *testing.T) string {
	s := &script{records: map[string][]trace.Record{}}
	s.add(leader, trace.Record{Kind: trace.Start, Party: leader, Cores: 4, MbitS: 100})
	s.add(trace.Client, trace.Record{Kind: trace.Start, Party: trace.Client})
	s.add(trace.Client, trace.Record{Kind: trace.Event, What: trace.Opened, Interval: 1, At: us(0)})
	s.add(trace.Client, trace.Record{Kind: trace.Event, What: trace.Verified, Interval: 1, At: us(460)})
	for region := 1; region <= 20; region++ {
		agent := fmt.Sprint("agent-", region)
		s.add(agent, trace.Record{Kind: trace.Start, Party: agent, MbitS: 1, Buses: 100 * region})
		s.send(agent, leader, 0, 0, trace.Record{What: "Report", Region: region})
		s.send(leader, agent, 110, 0, trace.Record{What: "Update", Round: 1})
		s.send(agent, leader, 120, 0, trace.Record{What: "Share", Round: 1})
		s.send(leader, agent, 130, 0, trace.Record{What: "Certificate", Round: 1})
		s.send(agent, leader, 140, map[int]int{3: 200}[region], trace.Record{What: "Report", Round: 1, Region: region})
		s.send(leader, agent, 400, 0, trace.Record{What: "Final", Round: 2})
		s.send(agent, leader, 410, 0, trace.Record{What: "Share", Round: 2, Sealed: true})
		s.send(leader, agent, 420, 0, trace.Record{What: "Lock", Round: 2})
		s.send(agent, leader, 430, 0, trace.Record{What: "Confirmation"})
	}
	s.job("solve", 10, 110, 200)
	s.job("trial", 20, 109, 900)
	s.job("dispatch", 350, 400, 40)
	s.add(witness, trace.Record{Kind: trace.Start, Party: witness, Cores: 4, MbitS: 100})
	s.add(witness, trace.Record{Kind: trace.Job, What: "solve", At: us(15), End: us(115), CPUUs: 200_000}) // beside the leader
	s.add(leader, trace.Record{Kind: trace.Step, At: us(440), End: us(440)})
	s.add(leader, trace.Record{Kind: trace.Event, What: "saved", Interval: 1, At: us(440)})
	dir := t.TempDir()
	for party, records := range s.records {
		slices.SortStableFunc(records, func(a, b trace.Record) int { return int(a.End - b.End) })
		var text []byte
		for _, r := range records {
			line, _ := json.Marshal(r)
			text = append(append(text, line...), '\n')
		}
		if err := os.WriteFile(filepath.Join(dir, party+trace.Suffix), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func near(a, b float64) bool { return math.Abs(a-b) < 5e-4 }

func columns(f *figures) tally {
	sum := tally{}
	for _, l := range f.legs {
		sum[l.column] += l.seconds
	}
	maps.DeleteFunc(sum, func(_ string, v float64) bool { return near(v, 0) })
	return sum
}

func TestTheFiguresOfAKnownIntervalAreExact(t *testing.T) {
	all, err := library{}.read(scripted(t))
	if err != nil {
		t.Fatal(err)
	}
	f := all[0]
	want := tally{onDistance: 0.09, onSolves: 0.1, onChecks: 0.05, onLineUp: 0.2, onClient: 0.02}
	if got := columns(f); !maps.EqualFunc(got, want, near) {
		t.Errorf("the critical path is %v, want %v", got, want)
	}
	// Seven trips; an agent's line for its two reports, its update and its copy; and 240 ms of work on four cores.
	if l := f.played; !near(l.distance, 0.07) || !near(l.bytes, 0.04) || !near(l.mathematics, 0.06) {
		t.Errorf("the limit is %+v", l)
	}
	answers := f.lastOf("answers")
	if got := f.marks(answers); got != "0.15 / 0.15 / 0.35" {
		t.Errorf("the answers came at %s", got)
	}
	if answers.straggler.described() != "agent-3 (300 buses)" || answers.why != onLineUp+": Report" {
		t.Errorf("the last was %s, for %s", answers.straggler.name, answers.why)
	}
	if solve := f.lastOf("solve"); !near(solve.leader["computing"], 0.1) || !near(solve.agents["wait: replica's job"], 0.1) {
		t.Errorf("in the solve, the leader: %v; the agents: %v", solve.leader, solve.agents)
	}
}

func TestBadInputIsNamed(t *testing.T) {
	whole, partial := scripted(t), scripted(t)
	if err := os.Remove(filepath.Join(partial, "agent-7"+trace.Suffix)); err != nil {
		t.Fatal(err)
	}
	for arg, want := range map[string]string{
		t.TempDir():              "--trace",
		whole + "-not":           "no such file",
		partial:                  "lacks the trace of agent-7",
		"warm=" + whole:          "name the intervals",
		"warm=" + whole + ":2-1": "name the intervals",
		"warm=" + whole + ":1-2": "do not hold interval 2",
		filepath.Dir(whole):      "a second trace",
	} {
		if err := spent(new(strings.Builder), []string{arg}, options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", arg, err, want)
		}
	}
}

// A message that is renamed would otherwise drop out of the tables without a word.
func TestEveryKindThatIsListedIsAMessage(t *testing.T) {
	kinds := slices.Concat(chatter, oneForEachRound, requests, withCopies, slices.Collect(maps.Keys(causes)), slices.Collect(maps.Keys(listed)))
	for _, kind := range kinds {
		if kind != aJob && kind != committing && !slices.Contains(protocol.Names(), kind) {
			t.Errorf("there is no message %s", kind)
		}
	}
}

func TestRealTimeADrillsTracesShowEveryPhase(t *testing.T) {
	longtest.Only(t)
	childtest.ReadsProgram(t)
	w, err := synth.Generate(synth.Options{Buses: 140, Regions: 7, Intervals: 2, Seed: 1, AgentsPerProcess: 2})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := w.Write(dir); err != nil {
		t.Fatal(err)
	}
	groups, err := library{}.groups(dir, options{})
	if err != nil || len(groups) != 2 {
		t.Fatalf("%d intervals: %v", len(groups), err)
	}
	for _, g := range groups {
		f := g.typical()
		for _, name := range []string{"opening", "update", "certificate", "answers", "copies", "seals", "receipts", "confirmations"} {
			if len(f.lastOf(name).ends) == 0 {
				t.Errorf("interval %d has no phase %s", f.number, name)
			}
		}
		// The path may begin with a report that was sent just before the interval's opening.
		if path := columns(f); math.Abs(path.total()-f.length()) > 2*clockError || path[onSolves] == 0 || path[onDistance] == 0 {
			t.Errorf("interval %d took %.3f s, and its critical path is %v", f.number, f.length(), path)
		}
	}
}
