package inputs_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// The loads come from one desk, and telemetry from another. The first falls silent, or is turned away.
func TestAnotherDesksListDoesNotMakeOldLoadsFresh(t *testing.T) {
	measured := grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: 30}}}
	for name, speak := range map[string]func(f *fixture, n uint64){
		"telemetry": func(f *fixture, n uint64) { f.Expect(f.Put(n, 0, measured), nil) },
		"telemetry, and loads that are turned away": func(f *fixture, n uint64) {
			f.Expect(f.Put(n, 0, measured), nil)
			f.Expect(f.Put(n, 0, Load(1, 5000)), inputs.ErrBeyondBound)
		},
		"a file of telemetry": func(f *fixture, n uint64) {
			rows := "interval,gen,mw\n"
			for at := uint64(2); at <= n; at++ {
				rows += fmt.Sprintf("%d,1,30\n", at)
			}
			f.Expect(f.WriteFile("telemetry.csv", rows), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Rules.MaxLoadMW = 1000
			f.Restart()
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			f.Dispatch(1)
			f.Expect(f.Put(2, 0, grid.Inputs{}), nil) // nothing has changed
			speak(f, 2)
			for n := uint64(2); n <= 12; n++ {
				speak(f, n+1)
				data, dated := f.Open(n, false)
				if data == nil || dated != 2 {
					t.Fatalf("in interval %d the loads date from interval 2, but the dispatch will say %d (the problem is %q)", n, dated, f.Status().Problem)
				}
				f.Dispatch(n)
			}
		})
	}
}

// The agent has sealed interval 2 and is killed. The dispatch is saved with the first loads.
func TestARestartDoesNotReopenAnIntervalThatWasBid(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, Load(1, 12)), nil)
	f.ExpectLoads(2, false, 12, 20)
	f.Restart()
	f.Passed(1, 1)
	err := f.Put(2, 0, Load(1, 90))
	f.Passed(2, 2)
	if used := f.Used(2).Buses[0].LoadMW; err == nil || used != 12 {
		t.Errorf("interval 2 was dispatched on 12 MW, but 90 MW for it got the answer %v, and the agent says that it used %g MW", err, used)
	}
}

// One row for each interval of a long schedule is a small file. It is checked whenever any file changes.
func TestRealTimeCheckingALongScheduleDoesNotHoldUpAnInterval(t *testing.T) {
	longtest.Only(t)
	const buses, intervals = 2000, 8 * 4032 // sixteen weeks, so that the check outlasts any hiccup of a busy machine
	r := &grid.Region{ID: 7, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 100, C1: 30}}}
	loads, offers := []byte("interval,bus,mw\n"), []byte("interval,gen,pmin,pmax,c2,c1\n")
	for id := 1; id <= buses; id++ {
		r.Buses, loads = append(r.Buses, grid.Bus{ID: id}), fmt.Appendf(loads, "1,%d,1\n", id)
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: id, To: id%buses + 1, InService: true, MWPerRad: 100})
	}
	for n := 1; n <= intervals; n++ {
		offers = fmt.Appendf(offers, "%d,1,0,%d,,\n", n, 90+n%10)
	}
	f := newFixture(t)
	err := f.StartOn(r, inputs.Rules{InputBounds: grid.InputBounds{MaxLoadMW: 1000}})
	f.Expect(err, nil)
	f.Expect(os.WriteFile(filepath.Join(f.Folder, "loads.csv"), append(loads, "end\n"...), 0o600), nil)
	f.Expect(os.WriteFile(filepath.Join(f.Folder, "offers.csv"), append(offers, "end\n"...), 0o600), nil)
	polled, began := make(chan error), time.Now()
	go func() { polled <- f.Poll() }()
	var longest time.Duration
	for waiting := true; waiting; {
		asked := time.Now()
		f.Open(1, false)
		longest = max(longest, time.Since(asked))
		select {
		case err := <-polled:
			f.Expect(err, nil)
			waiting = false
		case <-time.After(10 * time.Millisecond):
		}
	}
	// This compares two times, so that it holds on any machine.
	if whole := time.Since(began); longest > whole/2 {
		t.Errorf("checking %d kB of files took %v, and kept the agent from its inputs for %v", (len(loads)+len(offers))/1000, whole, longest)
	}
}

// The region has been absent since interval 2, whose loads its operator now corrects with a shorter list.
func TestACorrectionOfThePastDoesNotFallBackToTheBaseCase(t *testing.T) {
	both := func(firstMW, secondMW float64) grid.Inputs {
		return grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: firstMW}, {Bus: 2, MW: secondMW}}}
	}
	f := newFixture(t)
	f.Expect(f.Put(1, 0, both(11, 21)), nil)
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, both(12, 22)), nil)
	f.Passed(9, 1)
	f.Expect(f.Put(10, 0, grid.Inputs{}), nil)
	if err := f.Put(2, 0, Load(1, 13)); err == nil {
		f.ExpectLoads(10, false, 13, 21)
	} else {
		f.ExpectLoads(10, false, 12, 22)
	}
}
