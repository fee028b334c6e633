package operator

import (
	"context"
	"testing"
	"testing/synctest"

	"tieline.dev/tieline/internal/protocol/signed"
)

// startOnDemand restarts the agent, which catches up with a pool that has saved interval 1.
func (f *fixture) startOnDemand(run EarlierRun) {
	f.restart()
	f.Passed(1, 1, 1)
	f.hear(run)
}

func (f *fixture) hear(run EarlierRun) {
	run.Open = 2
	f.MayHaveBid(func() EarlierRun { return run })
}

// contested returns an agent that has found a loss, of which no replica tells it more. It has bid new loads in interval 2.
func contested(t *testing.T) *fixture {
	f := newFixture(t)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.dispatch(1)
	f.startOnDemand(EarlierRun{})
	f.Lose(signed.Revision{Version: 1, Count: 9})
	f.expect(f.Put(2, 0, load(1, 90)), ErrUnsure)
	f.expectLoads(2, true, 90, 20)
	f.expect(f.Put(2, 0, load(1, 90)), ErrUnsure)
	return f
}

func TestARegionBidsTheIntervalThatItsLostRunHasBidBeforeItConfirmsItsInputs(t *testing.T) {
	f := contested(t)
	f.expect(f.KeepBid(), nil)
	f.expect(f.Put(2, 0, load(1, 90)), ErrUnsure) // a later leader may yet be shown the earlier seal
	f.expect(f.Delete(2, "outages"), ErrUnsure)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.expect(f.Put(3, 0, load(1, 91)), nil)
	f.SavedOwn(2)
	f.Passed(2, 2, 2)
	f.expect(f.Put(2, 0, load(1, 90)), nil)
	f.startOnDemand(EarlierRun{})
	f.expect(f.Put(2, 0, load(1, 90)), nil)
}

func TestInputsAreNeverConfirmedForAnIntervalThatWasSavedWithALostRunsBid(t *testing.T) {
	for name, meanwhile := range map[string]func(*fixture){
		"before any round has had the new bid": func(*fixture) {},
		"after one has":                        func(f *fixture) { f.expect(f.KeepBid(), nil) },
		"after another restart": func(f *fixture) {
			f.expect(f.KeepBid(), nil)
			f.startOnDemand(EarlierRun{})
			f.expect(f.Put(2, 0, load(1, 90)), ErrUnsure)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := contested(t)
			meanwhile(f)
			for range 2 {
				f.Passed(2, 2, 2)
				f.expect(f.Put(2, 0, load(1, 90)), ErrOpened)
				f.expect(f.Delete(2, "outages"), ErrOpened)
				f.restart()
			}
			f.Passed(2, 2, 2)
			f.expect(f.Put(3, 0, load(1, 91)), nil)
			f.expectLoads(3, true, 91, 20)
		})
	}
}

func TestAContestedChangeIsConfirmedOnceItsIntervalHasPassedWithoutTheRegion(t *testing.T) {
	f := contested(t)
	f.Passed(2, 1, 1)
	f.expect(f.Put(2, 0, load(1, 90)), nil)
	f.expect(f.Put(3, 0, load(1, 91)), nil)
}

// The lists came back as files, so no request was there to mark the interval before the bid ended the loss.
func TestAnIntervalStaysContestedThoughNoRequestCameBeforeItsBid(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.dispatch(1)
	f.startOnDemand(EarlierRun{})
	f.Lose(signed.Revision{Version: 1, Count: 9})
	f.expect(f.writeFile("loads.csv", "interval,bus,mw\n2,1,90\nend\n"), nil)
	f.expectLoads(2, true, 90, 20)
	f.expect(f.KeepBid(), nil)
	f.expect(f.Put(2, 0, load(1, 90)), ErrUnsure)
}

func TestOnDemandEachSignOfAnEarlierBidPutsOffTheConfirmation(t *testing.T) {
	for name, c := range map[string]struct {
		run                   EarlierRun
		given, filed, reopens bool // what the disk has for interval 2 at the start, and whether the agent has opened it since
		want                  error
	}{
		"a plain restart":                         {},
		"a replica holds a report":                {run: EarlierRun{Reported: true}, want: ErrUnsure},
		"a replica has not answered":              {run: EarlierRun{Unheard: true}, want: ErrUnsure},
		"the disk has a request to bid":           {given: true, want: ErrUnsure},
		"the disk has files to bid":               {filed: true, want: ErrUnsure},
		"the agent has made the earlier bid anew": {run: EarlierRun{Reported: true}, given: true, reopens: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expect(f.Put(1, 0, load(1, 11)), nil)
			f.dispatch(1)
			if c.given {
				f.expect(f.Put(2, 0, load(1, 90)), nil)
			}
			if c.filed {
				f.expect(f.writeFile("loads.csv", "interval,bus,mw\n2,1,80\nend\n"), nil)
			}
			f.startOnDemand(c.run)
			if c.reopens {
				f.expectLoads(2, true, 90, 20)
			}
			f.expect(f.Put(2, 0, load(1, 90)), c.want)
			f.expectLoads(2, true, 90, 20)
			f.expect(f.Put(3, 0, load(1, 91)), nil)
		})
	}
}

func TestTheLastReplicasAnswerEndsAContestUnlessItShowsALoss(t *testing.T) {
	for _, want := range []error{nil, ErrUnsure} {
		f := newFixture(t)
		f.expect(f.Put(1, 0, load(1, 11)), nil)
		f.dispatch(1)
		f.startOnDemand(EarlierRun{Unheard: true})
		f.expect(f.Put(2, 0, load(1, 90)), ErrUnsure)
		if want != nil {
			f.Lose(signed.Revision{Version: 1, Count: 9})
		}
		f.hear(EarlierRun{})
		f.expect(f.Put(2, 0, load(1, 90)), want)
	}
}

// The request was stored, so it must not be told that it was turned away.
func TestARequestThatWaitsForAContestedIntervalIsToldWhoseBidWasSaved(t *testing.T) {
	for own, want := range map[uint64]error{2: nil, 0: errOutbid} {
		synctest.Test(t, func(t *testing.T) {
			f, news, answer := contested(t), make(chan struct{}), make(chan error)
			f.Number(1, 1)
			state := &State{News: news}
			state.Rejoined, state.Confirmed = true, f.Newest()
			region := Region{Inputs: f.Inputs, State: func() *State { return state }}
			put := func() error { return f.Put(2, 0, load(1, 90)) }
			f.expect(region.confirm(context.Background(), 2, put), ErrUnsure)
			go func() { answer <- region.confirm(context.Background(), 2, put) }()
			synctest.Wait()
			f.SavedOwn(own)
			f.Passed(2, 2, 2)
			close(news)
			f.expect(<-answer, want)
		})
	}
}

// The old disk holds 12 MW for interval 2. The lost run put 90 MW in its place, and the interval was saved with that.
func TestALateRetryIsNotConfirmedFromAnOldDisksInputsThatWereReplaced(t *testing.T) {
	for name, catchUp := range map[string]func(*fixture){
		"the dispatch shows the loss":      func(f *fixture) { f.Passed(2, 2, 2) },
		"the region took part again later": func(f *fixture) { f.Passed(4, 3, 3) },
		"a note shows the loss first":      func(f *fixture) { f.Lose(signed.Revision{Version: 1, Count: 9}); f.Passed(2, 2, 2) },
		"the agent had opened it again":    func(f *fixture) { f.expectLoads(2, true, 12, 20); f.Passed(2, 2, 2) },
		"the region is undispatched since": func(f *fixture) { f.Passed(4, 0, 0); f.Undispatched(2, false) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expect(f.Put(1, 0, load(1, 11)), nil)
			f.dispatch(1)
			f.expect(f.Put(2, 0, load(1, 12)), nil)
			f.restart()
			catchUp(f)
			f.expect(f.Put(2, 0, load(1, 12)), ErrOpened)
			f.expect(f.Delete(2, "outages"), ErrOpened)

			// Neither the end of the loss nor another start makes the old inputs the ones that were used.
			f.expect(f.Put(5, 0, load(1, 91)), nil)
			f.expectLoads(5, true, 91, 20)
			f.dispatch(5)
			f.restart()
			f.Passed(5, 5, 5)
			f.expect(f.Put(2, 0, load(1, 12)), ErrOpened)
			f.expect(f.Put(5, 0, load(1, 91)), nil)
		})
	}
}
