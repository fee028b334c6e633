// Regions prints the regions.csv that `tieline solve CASE --regions N` would use,
// so that bench/run can make a workload of a bare case.
//
//	regions CASE N
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"

	"tieline.dev/tieline/internal/lab/workload"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("usage: regions CASE N")
	}
	count, err := strconv.Atoi(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	w, err := workload.Load(os.Args[1], workload.Options{Regions: count})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("bus,region")
	for _, b := range w.Case.Buses {
		// An isolated bus takes no part, but the file must list it.
		fmt.Printf("%d,%d\n", b.ID, max(1, w.RegionOf[b.ID]))
	}
}
