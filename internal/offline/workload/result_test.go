package workload

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/csvfile"
)

func TestAnEarlierRunsFilesDoNotSurvive(t *testing.T) {
	dir := t.TempDir()
	f, err := NewResultFolder(dir)
	must(t, err)
	proof, err := f.WriteProof(3, 4, "replica-1", []byte("{}"))
	must(t, err)
	must(t, f.WriteDispatch(3, []byte("{}")))
	must(t, os.WriteFile(filepath.Join(dir, "proofs/notes.json"), nil, 0o666))
	left := func() []bool {
		return []bool{csvfile.Exists(filepath.Join(dir, proof)), csvfile.Exists(dir + "/dispatches/3.json"), csvfile.Exists(dir + "/proofs/notes.json")}
	}
	same(t, left(), []bool{true, true, true})
	_, err = NewResultFolder(dir)
	must(t, err)
	same(t, left(), []bool{false, false, true})
}

func TestDispatchesOutsideAResultFolderAreNeverRemoved(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Mkdir(dir+"/dispatches", 0o777))
	must(t, os.WriteFile(dir+"/dispatches/1.json", nil, 0o666))
	if _, err := NewResultFolder(dir); err == nil || !csvfile.Exists(dir+"/dispatches/1.json") {
		t.Errorf("got %v", err)
	}
}

func TestTheReportHasEveryFieldAndNoNull(t *testing.T) {
	dir := t.TempDir()
	f, err := NewResultFolder(dir)
	must(t, err)
	must(t, f.Record(IntervalReport{Interval: 1, Status: Refused, Reason: "why"}))
	data, err := os.ReadFile(filepath.Join(dir, "report.json"))
	must(t, err)
	same(t, strings.Join(strings.Fields(string(data)), ""), `{"intervals":[{"interval":1,"status":"refused","reason":"why",`+
		`"in_force":0,"seconds":0,"rounds":0,"messages":0,"bytes":0,"absent":[],"accused":[]}]}`)
	var report Report
	must(t, json.Unmarshal(data, &report))
	same(t, report, f.report)
}
