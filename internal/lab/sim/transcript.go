package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// notablePause is the shortest silence that a transcript mentions.
const notablePause = 750 * time.Millisecond

// A transcript tells a scripted run in as few lines as will show each step. It
// leaves out what a party has said before, and gives one line to all the parties
// that say the same at one instant.
type transcript struct {
	w       *world
	words   *wording
	liars   map[pool.Party]bool
	said    map[sending]bool
	pending []remark // of this instant
	lastAt  time.Duration
}

// A remark is a message or, if it is to nobody, an event.
type remark struct {
	from, to pool.Party
	text     string
}

// A sending is a frame on one link.
type sending struct {
	from, to pool.Party
	frame    string
}

// newTranscript listens on both sides of any attacker. An honest party's messages
// are shown as it sent them, even those that a liar then ignores. A liar's are
// shown as they leave the attacker.
func newTranscript(w *world, tap func(from, to pool.Party, frame []byte)) *transcript {
	t := &transcript{w: w, words: newWording(), liars: map[pool.Party]bool{}, said: map[sending]bool{}}
	w.hatch(func(p packet) []packet {
		if !t.liars[p.From] {
			t.message(p)
		}
		return []packet{p}
	})
	w.Tap = func(from, to pool.Party, frame []byte) {
		if t.liars[from] {
			t.message(packet{From: from, To: to, Message: must(message.Decode(frame, from.Role, to.Role))})
		}
		if tap != nil {
			tap(from, to, frame)
		}
	}
	return t
}

// message notes a message, unless it has no way of arriving.
func (t *transcript) message(p packet) {
	if from, to := t.w.byParty[p.From], t.w.byParty[p.To]; !from.up() || !to.up() || !linked(from, to) || t.w.cut(p.From, p.To) {
		return
	}
	text, news := t.words.message(p)
	if s := (sending{p.From, p.To, string(message.Encode(p.Message))}); text != "" && (news || !t.said[s]) {
		t.said[s], t.pending = true, append(t.pending, remark{p.From, p.To, text})
	}
}

// event notes an event. It does nothing in a run that has no transcript.
func (t *transcript) event(p pool.Party, e machine.Event) {
	if t == nil {
		return
	}
	// A liar's rubbish is rejected again and again, and once is enough to show.
	if s := (sending{from: p, frame: e.Detail}); e.Kind != machine.Rejected || !t.said[s] {
		t.said[s] = true
		t.note(p, t.words.event(e))
	}
}

// answered notes the answer to a read, like event.
func (t *transcript) answered(p pool.Party, latest uint64) {
	if t != nil {
		t.note(p, fmt.Sprintf("told a client that interval %d is the newest", latest))
	}
}

// note leaves out what a liar logs, which is only what its honest core believes.
func (t *transcript) note(p pool.Party, text string) {
	if text != "" && !t.liars[p] {
		t.pending = append(t.pending, remark{from: p, text: text})
	}
}

// forget makes all news again that passes to or from a party that restarts.
func (t *transcript) forget(p pool.Party) {
	for r := range t.said {
		if r.from == p || r.to == p {
			delete(t.said, r)
		}
	}
	t.words.forget(p)
}

// flush returns the lines of the instant that has just ended.
func (t *transcript) flush() (lines []string) {
	if len(t.pending) == 0 {
		return nil
	}
	if pause := later(t.w.now - t.lastAt); pause != "" {
		lines = append(lines, pause)
	}
	for t.lastAt = t.w.now; len(t.pending) > 0; {
		first := t.pending[0]
		audience := t.audience(first)
		var speakers []pool.Party
		for _, r := range t.pending {
			if r.text == first.text && r.from.Role == first.from.Role && r.to.Role == first.to.Role && t.audience(r) == audience {
				speakers = append(speakers, r.from)
			}
		}
		t.pending = slices.DeleteFunc(t.pending, func(r remark) bool {
			return r.text == first.text && r.to.Role == first.to.Role && slices.Contains(speakers, r.from)
		})
		if first.to == (pool.Party{}) {
			lines = append(lines, fmt.Sprintf("  * %s %s", t.group(speakers), first.text))
		} else {
			lines = append(lines, fmt.Sprintf("%-12s -> %-12s %s", t.group(speakers), audience, first.text))
		}
	}
	return lines
}

// later words a pause, or returns "" for a short one.
func later(pause time.Duration) string {
	return when(pause >= notablePause, "(about %d s later)", pause.Round(time.Second)/time.Second)
}

func isPause(line string) bool { return strings.HasPrefix(line, "(") }

// audience names all those of one role to whom a remark is being made.
func (t *transcript) audience(of remark) string {
	var parties []pool.Party
	for _, r := range t.pending {
		if r.from == of.from && r.text == of.text && r.to.Role == of.to.Role {
			parties = append(parties, r.to)
		}
	}
	if of.from.IsReplica() && of.to.IsReplica() && len(ids(parties)) == t.w.Replicas-1 {
		return "replicas"
	}
	return t.group(parties)
}

// group names some parties of one role: "agent 2", "agents 1-3", or "agents" for all.
func (t *transcript) group(parties []pool.Party) string {
	role, all, numbers := "agent", t.w.Regions, ids(parties)
	if parties[0].IsReplica() {
		role, all = "replica", t.w.Replicas
	}
	if parties[0].IsStandby() {
		role = "standby"
	}
	switch first, last := numbers[0], numbers[len(numbers)-1]; {
	case len(numbers) == 1:
		return fmt.Sprint(role, " ", first)
	case len(numbers) == all:
		return role + "s"
	case len(numbers) > 2 && last-first == len(numbers)-1:
		return fmt.Sprintf("%ss %d-%d", role, first, last)
	}
	return role + "s " + commas(numbers)
}

func ids(parties []pool.Party) (numbers []int) {
	for _, p := range parties {
		numbers = append(numbers, p.ID)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

func commas(numbers []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ",")
}
