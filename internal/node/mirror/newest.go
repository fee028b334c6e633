package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/machine"
)

var errNoMajority = errors.New("too few replicas vouch that nothing newer is committed")

// Committed is the newest interval that any replica has shown to be committed.
func (m *Mirror) Committed() (latest uint64, changed <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.committed(), m.grown
}

func (m *Mirror) committed() uint64 {
	if m.latest == nil {
		return 0
	}
	return m.latest.Outcome.Last()
}

// Sync asks every replica what is in force, and returns once a majority have
// answered rightly. One of those is honest, and has passed its own read barrier,
// so the mirror then holds all that was committed when Sync was called.
//
// The majority is of the roster's replicas, however few URLs the mirror has.
// The questions outlast the call, so that a slow line still gets its dispatch.
func (m *Mirror) Sync(ctx context.Context) (latest uint64, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tickets++
	for ticket := m.tickets; m.forked == ""; {
		vouched, awaited := 0, 0
		for _, r := range m.replicas {
			switch {
			case r.vouched >= ticket:
				vouched++
			case r.heard < ticket && time.Now().After(r.restTill):
				awaited++
				m.ask(r)
			}
		}
		if need := m.pool.Current().Majority(); vouched >= need {
			return m.committed(), nil
		} else if awaited == 0 {
			break
		}
		if err := m.awaitAnswer(ctx); err != nil {
			return 0, err
		}
	}
	return 0, errNoMajority
}

// awaitAnswer lets go of the lock until some replica has answered.
func (m *Mirror) awaitAnswer(ctx context.Context) error {
	answered := m.answered
	m.mu.Unlock()
	defer m.mu.Lock()
	select {
	case <-answered:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ask puts the question to a replica, unless it has one already.
func (m *Mirror) ask(r *upstream) {
	if !r.asked.IsZero() {
		return
	}
	r.asked = time.Now()
	c, ticket, committed, last := m.client, m.tickets, m.committed(), r.last
	go func() {
		f, err := parallel.Contain(func() (*client.InForce, error) { return m.readNewest(c, r.source, last) })
		m.mu.Lock()
		defer m.mu.Unlock()
		r.asked, r.heard = time.Time{}, ticket
		if m.judge(r, f, err, committed) {
			r.vouched = ticket
		}
		if f != nil {
			r.last, r.view.Committed = f, f.Committed()
			m.askForProofs(r)
		}
		close(m.answered)
		m.answered = make(chan struct{})
	}()
}

// readNewest asks a replica what is in force, and keeps its answer if that is new.
func (m *Mirror) readNewest(c *client.Client, source client.Source, last *client.InForce) (*client.InForce, error) {
	f, err := source.InForce(m.ctx, last)
	if f != nil && f != last {
		if failure := cmp.Or(m.keepNewest(c, f), m.keepNotice(c, f.Latest)); failure != nil {
			return nil, failure
		}
	}
	return f, err
}

// keepNewest takes an answer that has verified. It is genuine whoever sent it, and
// whether or not its sender has a majority.
func (m *Mirror) keepNewest(c *client.Client, f *client.InForce) error {
	if latest, _ := m.Committed(); f.Committed() <= latest {
		return nil
	}
	latest, err := m.recordOf(c, f.Ledger)
	inForce := latest
	if err == nil && f.Dispatch != f.Ledger {
		inForce, err = m.recordOf(c, f.Dispatch)
	}
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if f.Committed() > m.committed() {
		m.latest, m.inForce = latest, inForce
		m.announce()
	}
	return nil
}

func (m *Mirror) announce() {
	close(m.grown)
	m.grown = make(chan struct{})
}

// judge notes how a replica has answered, and reports whether it vouches that
// nothing is newer. committed is what the mirror held before it asked.
//
// Only two things count as wrong, and no honest replica does either: a document
// that does not verify, and calling an outcome the newest after a later one was
// committed. A replica that is slow, cut off or catching up is merely shown as such.
func (m *Mirror) judge(r *upstream, f *client.InForce, err error, committed uint64) bool {
	r.view.Detail = ""
	switch code := client.Code(err); {
	case err == nil && f.Committed() >= committed:
		r.view.State = api.Vouching
		return true
	case err == nil:
		r.view.State = api.Wrong
		r.blame(api.Old, fmt.Sprintf("it called interval %d the newest, after interval %d was committed", f.Committed(), committed))
	case errors.Is(err, client.ErrUnverified):
		r.view.State, r.restTill = api.Wrong, time.Now().Add(penalty)
		r.blame(api.Altered, detail(err))
	case code == string(api.Recovering), code == string(api.NoMajority), code == string(api.Unauthorized):
		r.view.State = api.SourceState(code)
	default:
		r.view.State, r.view.Detail = api.Silent, detail(err)
		m.noteFork(err)
		if newer, is := errors.AsType[*client.FormatError](err); is {
			m.needsFormat = newer.Format
		}
	}
	return false
}

func (r *upstream) blame(kind api.Fault, detail string) {
	r.view.Wrong = &api.WrongAnswer{Kind: kind, Detail: detail, AtMs: time.Now().UnixMilli()}
}

// unverified is called by the client, when it has passed over a replica's answer.
func (m *Mirror) unverified(url string, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r := m.replicaAt(url); r != nil {
		r.blame(api.Altered, detail(err))
	}
}

// noteFork stops the mirror from ever confirming again, since it cannot tell
// which history is the pool's.
func (m *Mirror) noteFork(err error) {
	if errors.Is(err, client.ErrForked) {
		m.forked = detail(err)
	}
}

func detail(err error) string { return short(err.Error()) }

func short[T ~string](text T) T {
	return T(strings.ToValidUTF8(string(text[:min(len(text), maxDetailBytes)]), ""))
}

// Findings says how each replica has answered.
func (m *Mirror) Findings() api.Findings {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := api.Findings{Majority: m.pool.Current().Majority(), Forked: m.forked, NeedsFormat: m.needsFormat, Proofs: len(m.incidents())}
	for _, r := range m.replicas {
		view := r.view
		if !r.asked.IsZero() && time.Since(r.asked) > silentAfter {
			view.State = api.Silent
		}
		if r == m.word.from {
			f.WordOf = view.URL
		}
		f.Sources = append(f.Sources, view)
	}
	return f
}

// tips are the two records that the mirror never has to ask for.
func (m *Mirror) tips() []*machine.Record { return []*machine.Record{m.latest, m.inForce} }
