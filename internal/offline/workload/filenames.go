package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/cgmes"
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
	return slices.ContainsFunc(casesIn(dir), casefile.IsRead) ||
		slices.ContainsFunc(optionalFiles(), func(name string) bool { return csvfile.Exists(filepath.Join(dir, name)) })
}

// casesIn lists a folder's files that are called "case", with any ending.
func casesIn(dir string) (names []string) {
	entries, _ := os.ReadDir(dir) // whoever then reads the case reports the error
	for _, e := range entries {
		if strings.TrimSuffix(e.Name(), filepath.Ext(e.Name())) == "case" {
			names = append(names, e.Name())
		}
	}
	return names
}

// findCase returns the path of a workload's one case. That is the folder itself, if it has CGMES files instead, or they follow it.
func findCase(dir string, moreFiles []string) (string, error) {
	all := casesIn(dir)
	switch read := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !casefile.IsRead(name) }); {
	case len(read) > 1:
		return "", fmt.Errorf("%s has both %s and %s: move one away", dir, read[0], read[1])
	case len(read) == 1:
		return filepath.Join(dir, read[0]), nil
	case len(moreFiles) > 0 || cgmes.InFolder(dir):
		return dir, nil
	}
	for _, name := range all {
		if err := casefile.CheckFormat(filepath.Join(dir, name)); err != nil {
			return "", err
		}
	}
	return filepath.Join(dir, caseFile), nil
}
