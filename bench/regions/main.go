// Regions prints a regions.csv for a case, so that bench/run can make a workload of it, or cut one afresh.
//
//	regions [-seed N [-first BUSES]] CASE N
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/offline/partition"
	"tieline.dev/tieline/internal/offline/workload"
)

var (
	seed  = flag.Uint64("seed", 0, "draw very unequal sizes; with 0 they are equal, as in `tieline solve --regions`")
	first = flag.Int("first", 0, "give region 1 about so many buses")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	count, err := strconv.Atoi(flag.Arg(1))
	if flag.NArg() != 2 || err != nil || count < 2 {
		log.Fatal("usage: regions [flags] CASE N, with N of 2 or more")
	}
	w, err := workload.Load(flag.Arg(0), workload.Options{Regions: 1})
	if err != nil {
		log.Fatal(err)
	}
	if *first < 0 || *first+count > len(w.Base()[0].Buses) {
		log.Fatal("the case has too few buses for those regions")
	}
	shares := slices.Repeat([]float64{1}, count)
	if *seed != 0 {
		shares = partition.Uneven(count, rand.New(rand.NewPCG(*seed, 0)))
	}
	if *first != 0 {
		partition.GiveFirst(shares, float64(*first)/float64(len(w.Base()[0].Buses)))
	}
	regionOf := workload.Partition(w.Case, shares)
	fmt.Println("bus,region")
	for _, b := range w.Case.Buses {
		// An isolated bus takes no part, but the file must list it.
		fmt.Printf("%d,%d\n", b.ID, max(1, regionOf[b.ID]))
	}
}
