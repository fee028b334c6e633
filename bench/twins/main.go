// Twins compares the DC flows of a PSS/E RAW file with those of the same grid as a MATPOWER case.
//
//	go run ./bench/twins CASE.raw CASE.m [TABLE...]
//
// Both networks get the case's loads, and its units at one share of their pmax. Published twins
// round their loads differently, so those are compared by themselves. Any TABLE is ignored, as by
// --ignore-table. The exit status is 1 if a flow or a load differs by over 0.01 MW.
package main

import (
	"fmt"
	"log"
	"math"
	"os"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
)

const toleranceMW = 0.01

func main() {
	log.SetFlags(0)
	if len(os.Args) < 3 {
		log.Fatal("usage: twins CASE.raw CASE.m [TABLE...]")
	}
	raw, twin := load(os.Args[1]), load(os.Args[2])
	listed := map[int]bool{}
	for _, b := range raw.Case.Buses {
		listed[b.ID] = b.Beside == 0
	}
	netMW, worstLoadMW := netLoads(twin.Base()[0]), 0.0
	loadMW := map[int]float64{}
	for _, b := range twin.Case.Buses {
		loadMW[b.ID] = b.LoadMW + b.ShuntMW
	}
	for _, b := range raw.Case.Buses {
		worstLoadMW = max(worstLoadMW, math.Abs(b.LoadMW+b.ShuntMW-loadMW[b.ID]))
	}
	ours, theirs := flows(raw.Base()[0], netMW, listed), flows(twin.Base()[0], netMW, listed)
	worstMW, branches := 0.0, 0
	for ends, mw := range ours {
		if len(mw) != len(theirs[ends]) || len(ours) != len(theirs) {
			log.Fatalf("the files have different branches: between buses %v, %d and %d", ends, len(mw), len(theirs[ends]))
		}
		for i := range mw {
			worstMW, branches = max(worstMW, math.Abs(mw[i]-theirs[ends][i])), branches+1
		}
	}
	fmt.Printf("%d buses, %d branches in service; flows differ by %.2g MW at most, and loads by %.2g\n", len(raw.Case.Buses), branches, worstMW, worstLoadMW)
	if !(max(worstMW, worstLoadMW) <= toleranceMW) {
		os.Exit(1)
	}
}

func load(path string) *workload.Workload {
	w, err := workload.Load(path, workload.Options{Regions: 1, IgnoreTables: os.Args[3:]})
	if err != nil {
		log.Fatal(err)
	}
	return w
}

// flows returns the sorted flows between each two buses, from the higher to the lower. Programs
// number the star points of transformers differently, so any bus that is not listed counts as 0.
func flows(r *grid.Region, netLoadMW map[int]float64, listed map[int]bool) map[[2]int][]float64 {
	for i, b := range r.Buses {
		r.Buses[i] = grid.Bus{ID: b.ID, LoadMW: netLoadMW[b.ID]}
	}
	flowMW, between := gridtest.Flows([]*grid.Region{r}, nil), map[[2]int][]float64{}
	for _, b := range r.Lines {
		if !b.InService {
			continue
		}
		ends, mw := [2]int{b.From, b.To}, flowMW[b.ID]
		for i, bus := range ends {
			if !listed[bus] {
				ends[i] = 0
			}
		}
		if ends[0] < ends[1] {
			ends, mw = [2]int{ends[1], ends[0]}, -mw
		}
		between[ends] = append(between[ends], mw)
		slices.Sort(between[ends])
	}
	return between
}

// netLoads returns each bus's load less its generation.
func netLoads(r *grid.Region) map[int]float64 {
	loadMW, capacityMW, netMW := 0.0, 0.0, map[int]float64{}
	for _, b := range r.Buses {
		netMW[b.ID] = b.LoadMW + b.ShuntMW
		loadMW += netMW[b.ID]
	}
	running := slices.DeleteFunc(r.Gens, func(g grid.Gen) bool { return !g.InService })
	for i := range running {
		if running[i].Unrated { // its pmax is a placeholder
			running[i].MaxMW = grid.PlaceholderMW
		}
		capacityMW += running[i].MaxMW
	}
	for _, g := range running {
		netMW[g.Bus] -= g.MaxMW * loadMW / capacityMW
	}
	return netMW
}
