package spool_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestAFileThatHasHadItsEndLineIsNotBidWithoutIt(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,80\n1,2,90\nend\n"), nil)
	f.Dispatch(1)
	f.Verbatim = true
	for range 2 {
		if err := f.WriteLoads("2,1,81\n"); err == nil || !strings.Contains(err.Error(), "cut off") {
			t.Fatalf("a file that was cut off at the end of a line got %v", err)
		}
		f.Restart()
		f.Passed(1, 1)
	}
	f.ExpectLoads(2, false, 80, 90)
	if err := f.WriteLoads("3,1,81\nend\n3,2,91\nend\n"); err == nil {
		t.Error("a row after the end was taken, or passed over")
	}
	f.Expect(f.WriteLoads("3,1,81\r\n3,2,91\r\nEND,,\r\n\r\n"), nil)
	f.ExpectLoads(3, false, 81, 91)
}

// The writer dies after the first of its two rows.
func TestAFileWithNoEndLineIsNotBidIfCutOffBetweenRows(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,80\n1,2,90\n"), nil)
	f.Dispatch(1)
	f.Verbatim = true
	_ = f.WriteLoads("2,1,81\n")
	if data, _ := f.Open(2, false); data != nil && data.Buses[1].LoadMW == 20 {
		t.Error("the base case's 20 MW are bid in place of 90")
	}
}

// The file has its newest interval first, and the writer dies before the row "2,2,91".
func TestAFileWithNoEndLineIsNotBidIfABusHasOnlyALaterRow(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,80\n1,2,90\n"), nil)
	f.Dispatch(1)
	f.Verbatim = true
	if f.WriteLoads("3,1,82\n3,2,92\n2,1,81\n") == nil {
		t.Error("the base case's 20 MW would be bid in place of 90")
	}
	f.Verbatim = false
	f.Expect(f.WriteLoads("3,1,82\n3,2,92\n2,1,81\n2,2,91\n"), nil)
	f.ExpectLoads(2, false, 81, 91)
	f.Expect(f.WriteLoads("9,1,83\n9,2,93\n"), nil) // a feed that keeps only its newest interval may be ahead of the agent
}

func TestAFileWithNoEndLineMayPlanTheFirstLoadOfABus(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,80\n5,2,90\n"), nil)
	f.Dispatch(1)
	f.Expect(f.WriteLoads("2,1,81\n5,2,90\n"), nil)
}

// A header line alone is also what a writer leaves that dies before its first row.
func TestTheAdviceForAFileThatIsToSayNothingWorks(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,80\n"), nil)
	f.Expect(os.Remove(filepath.Join(f.Folder, "loads.csv")), nil)
	for _, advice := range []string{f.Poll().Error()} {
		if !strings.Contains(advice, `only its header line and the line "end"`) {
			t.Errorf("the operator is told: %s", advice)
		}
	}
	f.Verbatim = true
	if f.WriteLoads("") == nil {
		t.Error("a file that is cut off after its header is taken")
	}
	f.Expect(f.WriteLoads("end\n"), nil)
}

func TestAFileWithItsEndLineMayPutABusBackToTheBaseCase(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,80\n1,2,90\n"), nil)
	f.Dispatch(1)
	f.Expect(f.WriteLoads("2,1,81\nend\n"), nil)
	f.ExpectLoads(2, false, 81, 20)
}

func TestAFileWithNoEndLineIsNotBidIfCutOffAfterEveryBusHasARow(t *testing.T) {
	f := newFixture(t)
	f.Verbatim = true
	f.Restart()
	if f.WriteLoads("1,1,80\n1,2,90\n") == nil {
		t.Error("a first file with no end line is taken")
	}
	f.Expect(f.WriteLoads("1,1,80\n1,2,90\nend\n"), nil)
	f.Dispatch(1)
	_ = f.WriteLoads("1,1,80\n1,2,90\n2,1,81\n")
	f.ExpectLoads(2, false, 80, 90)
}

func TestAFeedNeedsItsEndLineAfterARestartToo(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,80\n1,2,90\n"), nil)
	f.Verbatim = true
	f.Restart()
	_ = f.WriteLoads("2,1,81\n2,2,91\n")
	f.ExpectProblem("cut off")
	f.ExpectLoads(2, false, 80, 90)
}

func TestAnOfferForAUnitThatIsOffIsKeptUntilAStatusPutsItOn(t *testing.T) {
	const header = "interval,gen,pmin,pmax,c2,c1\n"
	f, r := newFixture(t), TwoBuses()
	f.Expect(f.WriteFile("offers.csv", header+"1,1,0,90,,\n"), nil)
	f.Expect(f.Put(1, 0, HourlyLimits), nil)
	r.Gens[0].InService = false
	f.Expect(f.StartOn(r, f.Rules), nil)
	f.Expect(f.WriteLoads("1,1,11\n"), nil) // what was accepted while it ran keeps nothing else out
	f.ExpectLoads(1, false, 11, 20)

	f.Expect(f.Put(2, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{MaxMW: 60}}}}), nil)
	f.Expect(f.Put(3, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 1, InService: new(true)}}}), nil)
	f.Expect(f.WriteFile("offers.csv", "interval,gen,pmin,pmax,c2,c1,status\n1,1,0,90,,,\n4,1,,,,,0\n"), nil)
	for i, on := range []bool{false, true, false} {
		if data, _ := f.Open(uint64(2+i), false); data == nil || data.Gens[0].InService != on || data.Gens[0].MaxMW != 60 {
			t.Errorf("in interval %d the bid is %+v", 2+i, data)
		}
	}
}

// The feed adds rows to its file, and stops offering a unit once that has been retired.
func TestTheOldOffersOfARetiredUnitKeepNoLaterInputsOut(t *testing.T) {
	const history = "interval,gen,pmin,pmax,c2,c1\n1,1,0,90,,\n"
	f, r := newFixture(t), TwoBuses()
	f.Expect(f.WriteFile("offers.csv", history), nil)
	r.Gens = append(r.Gens, grid.Gen{ID: 2, Bus: 2, InService: true, MaxMW: 100, C1: 40})
	r.Gens[0].InService = false
	f.Expect(f.StartOn(r, f.Rules), nil)
	f.Expect(f.WriteFile("offers.csv", history+"2,2,0,70,,\n"), nil)
	if data, _ := f.Open(2, false); data == nil || data.Gens[1].MaxMW != 70 {
		t.Errorf("the new offer is not bid: %+v", data)
	}
	f.Expect(f.WriteFile("offers.csv", history+"2,2,0,70,,\n3,1,0,90,,\n"), nil)
	if data, _ := f.Open(3, false); data == nil || data.Gens[0].InService {
		t.Error("an offer with no status brought the retired unit back")
	}
}

// The cost is counted in allocations, which unlike time are the same on any machine.
func TestAStartDoesNotBuildTheRegionForEachIntervalOfALongSchedule(t *testing.T) {
	const buses, intervals = 500, 500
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
	f.PlaceFile("loads.csv", string(loads))
	f.PlaceFile("offers.csv", string(offers))
	start := func(bounds grid.InputBounds) float64 {
		return testing.AllocsPerRun(1, func() {
			f.LoseUnwritten() // so that each start is the first
			err := f.StartOn(r, inputs.Rules{InputBounds: bounds})
			if err != nil || f.Status().Problem != "" {
				t.Fatal(err, f.Status())
			}
		})
	}
	if each := (start(grid.InputBounds{MaxLoadMW: 1000}) - start(grid.InputBounds{})) / intervals; each > 30 {
		t.Errorf("the bounds cost %.0f allocations for each interval that changes one offer", each)
	}
}

// A pipe holds the reader at outages.csv, after it has read the loads, while the feed writes those anew.
func TestFilesThatChangeWhileTheyAreReadAreNotTaken(t *testing.T) {
	f := newFixture(t)
	pipe := filepath.Join(f.Folder, "outages.csv")
	f.PlaceFile("loads.csv", "interval,bus,mw\n1,1,80\n")
	f.Expect(syscall.Mkfifo(pipe, 0o600), nil)
	go func() {
		w, _ := os.OpenFile(pipe, os.O_WRONLY, 0)
		_ = os.WriteFile(filepath.Join(f.Folder, "loads.csv"), []byte("interval,bus,mw\n1,1,80\n1,2,90\nend\n"), 0o600)
		_, _ = w.WriteString("interval,branch,status\nend\n")
		w.Close()
	}()
	f.Expect(f.Poll(), nil)
	if f.Status().Newest != 0 {
		t.Error("the first half of the loads was taken")
	}
}

// A writer that stalls, or whose disk fills, leaves the file cut off wherever its buffer ended.
func TestFileThatIsCutOffInANumberIsNotBid(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,1100\n"), nil)
	f.ExpectLoads(1, false, 1100, 20)
	_ = f.WriteLoads("1,1,1100\n2,1,11") // of "2,1,1150\n"
	f.ExpectLoads(2, false, 1100, 20)
}
