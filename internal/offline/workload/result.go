package workload

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"tieline.dev/tieline/internal/power/csvfile"
)

// A Report is report.json: what became of each interval.
type Report struct {
	Intervals []IntervalReport `json:"intervals"`

	// CPUSeconds are for each replica, for all "agents", and for the "drill".
	CPUSeconds     map[string]float64 `json:"cpu_seconds,omitempty"`
	RestCPUSeconds map[string]float64 `json:"rest_cpu_seconds,omitempty"` // the same, while the pool lay idle afterwards
	// PeakMemoryBytes are of the largest "replica", "agent" and "drill" process.
	PeakMemoryBytes map[string]int64 `json:"peak_memory_bytes,omitempty"`
	// Crashes lists the processes that ended without a fault asking for it.
	Crashes []string `json:"crashes,omitempty"`
	// PoolSHA256 tells the run's own pool.json from a real pool's that has been put in the folder.
	PoolSHA256 string `json:"pool_sha256,omitempty"`
}

// A Status is an interval's one outcome.
type Status string

// The two outcomes.
const (
	Saved   Status = "saved"
	Refused Status = "refused"
)

// An IntervalReport tells what became of one interval.
type IntervalReport struct {
	Interval int    `json:"interval"`
	Status   Status `json:"status"`
	Reason   string `json:"reason,omitempty"` // why it was refused
	// InForce is the interval whose dispatch holds afterwards, or 0 if none does.
	InForce int `json:"in_force"`
	// Seconds run from the opening until a client has read the outcome. If none
	// could by the deadline, because a majority of replicas were stopped or cut
	// off, they are the deadline, and CommittedSeconds is set.
	Seconds          float64 `json:"seconds"`
	CommittedSeconds float64 `json:"committed_seconds,omitempty"`
	// Rounds counts every update sent out, repeats included. Messages and Bytes
	// count all that passed between agents and replicas, both ways.
	Rounds   int   `json:"rounds"`
	Messages int64 `json:"messages"`
	Bytes    int64 `json:"bytes"`
	// PeakMemoryBytes are the most that each process held in this interval, by
	// its name: "replica-1", "agent-7" or "agents-1-10".
	PeakMemoryBytes map[string]int64 `json:"peak_memory_bytes,omitempty"`
	// Absent lists the regions that the saved dispatch does not cover.
	Absent  []int        `json:"absent"`
	Accused []Accusation `json:"accused"`
	// Outlook is nil unless the pool asks for one, and the interval was saved.
	Outlook *OutlookReport `json:"outlook,omitempty"`
}

// An OutlookReport is what became of the advisory intervals after a dispatch.
type OutlookReport struct {
	// Seconds has an entry for each that was solved. They run from when a client had read the dispatch until it had read that one.
	Seconds []float64 `json:"seconds"`
	Bytes   int64     `json:"bytes"`
	Absent  []int     `json:"absent"` // from the last
}

// An Accusation names a party against whom there is proof.
type Accusation struct {
	Party string `json:"party"` // replica-N or agent-N
	Round int    `json:"round"` // of the lie; the final signing counts as one more
	// DetectedRound is the newest begun when an honest party first held the proof.
	DetectedRound int    `json:"detected_round"`
	Proof         string `json:"proof"` // as WriteProof returned it
}

const reportFile, poolFile, dispatchesDir, proofsDir, outlooksDir = "report.json", "pool.json", "dispatches", "proofs", "outlooks"

// A ResultFolder is a result folder being written. It is complete after each
// call of Record, so a run that is cut short still leaves its results.
type ResultFolder struct {
	dir    string
	report Report
}

// numberedFile matches the names that a ResultFolder gives, and no others.
var numberedFile = regexp.MustCompile(`^[0-9]+(-[a-z0-9-]+)?\.json$`)

// NewResultFolder creates dir, or removes an earlier run's files from it, since they would pass for this run's.
func NewResultFolder(dir string) (*ResultFolder, error) {
	if err := removeOwnPoolFile(dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, dispatchesDir), 0o777); err != nil {
		return nil, err
	}
	for _, sub := range []string{dispatchesDir, proofsDir, outlooksDir} {
		entries, _ := os.ReadDir(filepath.Join(dir, sub)) // there may be no proofs folder
		for _, e := range entries {
			if !numberedFile.MatchString(e.Name()) {
				continue
			}
			if !csvfile.Exists(filepath.Join(dir, reportFile)) {
				return nil, fmt.Errorf("%s holds %s but is not a result folder: choose another folder", dir, sub)
			}
			if err := csvfile.RemoveFile(filepath.Join(dir, sub, e.Name())); err != nil {
				return nil, err
			}
		}
	}
	f := &ResultFolder{dir, Report{Intervals: []IntervalReport{}}}
	return f, writeJSON(filepath.Join(dir, reportFile), f.report)
}

// removeOwnPoolFile refuses the folder of a pool or of one of its parties: with another pool.json those would never start again.
func removeOwnPoolFile(dir string) error {
	path := filepath.Join(dir, poolFile)
	if !csvfile.Exists(path) {
		return nil
	}
	data, errPool := os.ReadFile(path)
	text, errReport := os.ReadFile(filepath.Join(dir, reportFile))
	var earlier Report
	if cmp.Or(errPool, errReport, json.Unmarshal(text, &earlier)) != nil || earlier.PoolSHA256 != checksum(data) {
		return fmt.Errorf("%s holds a %s but is not a result folder of that pool: choose another folder", dir, poolFile)
	}
	return csvfile.RemoveFile(path)
}

func checksum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// Record adds the next interval to report.json.
func (f *ResultFolder) Record(r IntervalReport) error {
	// Outside tools expect lists, even empty ones, and not null.
	r.Absent, r.Accused = append([]int{}, r.Absent...), append([]Accusation{}, r.Accused...)
	f.report.Intervals = append(f.report.Intervals, r)
	return writeJSON(filepath.Join(f.dir, reportFile), f.report)
}

// Revise changes report.json, for what comes to light after its interval.
func (f *ResultFolder) Revise(change func(*Report)) error {
	change(&f.report)
	return writeJSON(filepath.Join(f.dir, reportFile), f.report)
}

// WriteDispatch stores a saved interval's JSON, byte for byte.
func (f *ResultFolder) WriteDispatch(interval int, data []byte) error {
	return csvfile.ReplaceFile(filepath.Join(f.dir, dispatchesDir, fmt.Sprintf("%d.json", interval)), data)
}

// WriteAdvice stores the JSON of an advisory dispatch, from the outlook after some interval.
func (f *ResultFolder) WriteAdvice(after, interval int, data []byte) error {
	if err := os.MkdirAll(filepath.Join(f.dir, outlooksDir), 0o777); err != nil {
		return err
	}
	return csvfile.ReplaceFile(filepath.Join(f.dir, outlooksDir, fmt.Sprintf("%d-%d.json", after, interval)), data)
}

// WritePool stores pool.json.
func (f *ResultFolder) WritePool(data []byte) error {
	if err := csvfile.ReplaceFile(filepath.Join(f.dir, poolFile), data); err != nil {
		return err
	}
	return f.Revise(func(r *Report) { r.PoolSHA256 = checksum(data) })
}

// WriteProof stores a proof against a party, such as "replica-1", and returns
// its path within the folder.
func (f *ResultFolder) WriteProof(interval, round int, party string, data []byte) (string, error) {
	name := fmt.Sprintf("%d-%d-%s.json", interval, round, party)
	if !numberedFile.MatchString(name) {
		return "", fmt.Errorf("%q is not the name of a party", party)
	}
	if err := os.MkdirAll(filepath.Join(f.dir, proofsDir), 0o777); err != nil {
		return "", err
	}
	return proofsDir + "/" + name, csvfile.ReplaceFile(filepath.Join(f.dir, proofsDir, name), data)
}
