package drill

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/drill/proxy"
)

const (
	recordFile = "record.jsonl"
	// framesQueued is how many frames may wait to be described before the links
	// have to wait too.
	framesQueued = 1 << 19
	maxLogLine   = 1 << 20
)

// fields are one line of the record. check/README.md lists them all.
type fields map[string]any

// A recorder writes the record. A nil one writes nothing.
type recorder struct {
	frames    chan sighting
	describe  func() // starts describing them, once
	described sync.WaitGroup

	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer
	err  error
}

type sighting struct {
	proxy.Frame
	fate string
	at   time.Time
}

// newRecorder also removes an earlier run's record, which would pass for this one's.
func newRecorder(options Options) (*recorder, error) {
	path := filepath.Join(options.Out, recordFile)
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if !options.Record && !options.Quiet && !options.Sparse {
		return nil, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &recorder{file: file, out: bufio.NewWriterSize(file, 1<<20), frames: make(chan sighting, framesQueued)}
	r.describe = sync.OnceFunc(func() {
		r.described.Go(func() {
			for s := range r.frames {
				r.write("frame", describeFrame(s))
			}
		})
	})
	if !options.Quiet {
		r.describe()
	}
	return r, nil
}

// write adds a line, stamped with the present unless it has its own time.
func (r *recorder) write(kind string, line fields) {
	if r == nil {
		return
	}
	line["type"] = kind
	if line["time_us"] == nil {
		line["time_us"] = time.Now().UnixMicro()
	}
	text, err := json.Marshal(line)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.out.Write(append(text, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

func (r *recorder) frame(f proxy.Frame, delivered bool) {
	fate := "lost"
	if delivered {
		fate = "delivered"
	}
	r.queue(sighting{f, fate, time.Now()})
}

func (r *recorder) queue(s sighting) {
	if len(r.frames) > framesQueued/2 {
		r.describe()
	}
	r.frames <- s
}

func (r *recorder) withheld(f proxy.Frame) {
	if r != nil {
		r.queue(sighting{f, "withheld", time.Now()})
	}
}

// close adds the events from the logs of processes that have stopped, and ends
// the record.
func (r *recorder) close(processes []*process) (err error) {
	if r == nil {
		return nil
	}
	r.describe()
	close(r.frames)
	r.described.Wait()
	for _, p := range processes {
		if p.child != nil {
			err = errors.Join(err, r.copyEvents(p.spec.Log))
		}
	}
	r.write("end", fields{})
	return errors.Join(err, r.err, r.out.Flush(), r.file.Close())
}

func (r *recorder) copyEvents(log string) error {
	file, err := os.Open(log)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, maxLogLine)
	for lines.Scan() {
		var line fields
		if json.Unmarshal(lines.Bytes(), &line) != nil || line["event"] == nil {
			continue // another kind of line, or one that a kill cut short
		}
		text, _ := line["time"].(string)
		at, err := time.Parse(time.RFC3339Nano, text)
		if err != nil {
			return err
		}
		for _, key := range []string{"time", "level", "msg"} {
			delete(line, key)
		}
		line["time_us"] = at.UnixMicro()
		r.write("event", line)
	}
	return lines.Err()
}

func describeOutcome(o *client.Outcome, line fields) fields {
	line["saved"], line["first"], line["last"], line["in_force"] = o.Saved, o.First, o.Interval, o.InForce
	line["digest"], line["previous"], line["absent"] = o.Digest, o.Previous, append([]int{}, o.Absent...)
	if o.Pending {
		line["pending"] = true
	}
	return line
}
