package coordinator

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

var tunedSeeds = flag.Uint64("tuned", 0, "survey so many grids with a tuned capacitor, for each sharpness")

// This counts what becomes of grids whose capacitor all but cancels a loop, with all present, and then with the first or the last region held.
func TestSurveyOfTunedGrids(t *testing.T) {
	if *tunedSeeds == 0 || !usualMethod.Bids {
		t.Skip("it needs -tuned")
	}
	for _, share := range []float64{1e-3, 1e-5, 1e-7} {
		counts, worstMW := map[string]int{}, 0.0
		for seed := 500_000 + uint64(1); seed <= 500_000+*tunedSeeds; seed++ {
			data := tunedGrid(seed, share, false)
			if data == nil || CheckResonance(data) != nil {
				continue
			}
			for name, held := range map[string]int{"present": 0, "central": 0, "held": 1, "held ": data[len(data)-1].ID} {
				p := newTestPool()
				if name == "central" {
					p.centrally()
				}
				before, err := p.play(data)
				iv := before
				if held != 0 {
					if before.results == nil {
						continue
					}
					p.absent = map[int]bool{held: true}
					iv, err = p.play(data)
				}
				outcome := "right"
				if iv.results == nil {
					outcome = "none"
				} else if err != nil {
					outcome = "wrong"
				}
				for bus := 1; iv.results != nil && bus <= len(before.dispatch.LMP); bus++ {
					mw := unlistedWithSlackMW(t, data, iv, before, bus)
					if worstMW = max(worstMW, mw); mw > 0.01 {
						outcome = "over"
					}
				}
				if outcome != "right" && testing.Verbose() {
					t.Logf("%g seed %d %s %s: %v", share, seed, name, outcome, err)
				}
				counts[strings.TrimSpace(name)+" "+outcome]++
				if iv.results == nil {
					continue
				}
				last := iv.updates[iv.final-1].Slices[0]
				if last.Disclose && name != "central" {
					counts["fell back"]++
				}
				if last.Back == nil {
					counts["kept the watts"]++
				}
			}
		}
		fmt.Printf("SUMMARY share %g: worst overload %.3g MW;", share, worstMW)
		for _, key := range slices.Sorted(maps.Keys(counts)) {
			fmt.Printf(" %s %d,", key, counts[key])
		}
		fmt.Println()
	}
}

// The capacitor of these grids cancels its loop only after an outage.
func TestSurveyOfTunedOutages(t *testing.T) {
	if *tunedSeeds == 0 || !usualMethod.Bids {
		t.Skip("it needs -tuned")
	}
	for _, share := range []float64{1e-3, 1e-5, 1e-7} {
		counts := map[string]int{}
		for seed := 500_000 + uint64(1); seed <= 500_000+*tunedSeeds; seed++ {
			data, p := tunedGrid(seed, share, true), newTestPool()
			for _, name := range []string{"present", "held"} {
				if data == nil || CheckResonance(data) != nil {
					break
				}
				iv, err := p.play(data)
				if err != nil && testing.Verbose() {
					t.Logf("%g seed %d %s: %v", share, seed, name, err)
				}
				if iv.results == nil {
					counts[name+" none"]++
					break
				}
				counts[fmt.Sprint(name, map[bool]string{true: " right", false: " wrong"}[err == nil], map[bool]string{true: " but unchecked"}[iv.security(data).Singular > 0])]++
				p.absent = map[int]bool{data[len(data)-1].ID: true}
			}
		}
		fmt.Printf("SUMMARY outages, share %g: %v\n", share, counts)
	}
}
