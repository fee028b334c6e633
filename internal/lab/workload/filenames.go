package workload

import (
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/schedule"
)

var (
	regionsCSV     = csvfile.Format{Name: "regions.csv", Header: "bus,region", Whole: 2, AnyHeader: true, Repeats: true}
	coordinatesCSV = csvfile.Format{Name: "coordinates.csv", Header: "bus,x,y", Whole: 1}
)

// optionalFiles are those of a workload folder that may be left out.
func optionalFiles() []string {
	return append(schedule.Files(), regionsCSV.Name, coordinatesCSV.Name, marketFile, scenarioFile)
}

// HoldsWorkload reports whether dir has any file that Workload.Write would replace or remove.
func HoldsWorkload(dir string) bool {
	return slices.ContainsFunc(append(optionalFiles(), caseFile, rawFile), func(name string) bool { return csvfile.Exists(filepath.Join(dir, name)) })
}
