package drill

import (
	"errors"
	"os"
	"path/filepath"

	"tieline.dev/tieline/internal/trace"
)

// traceDir is the folder of the parties' traces, or empty if they keep none.
func (o Options) traceDir() string {
	if !o.Trace {
		return ""
	}
	return filepath.Join(o.Out, "traces", "local") // a folder names its machine
}

// openTrace starts the trace of the drill's client. Parties add to their traces, so it first removes those of any earlier run.
func (r *run) openTrace() (err error) {
	dir := r.options.traceDir()
	if dir == "" {
		return nil
	}
	old, _ := filepath.Glob(filepath.Join(dir, "*"+trace.Suffix))
	for _, name := range old {
		err = errors.Join(err, os.Remove(name))
	}
	if err != nil {
		return err
	}
	r.trace, err = trace.Open(dir, trace.Record{Party: trace.Client}, r.warn)
	return err
}
