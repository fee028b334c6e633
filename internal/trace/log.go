package trace

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// Suffix ends the name of a trace, which begins with its party's.
	Suffix = ".trace"
	// writeEvery is how long records wait in memory, and so how much a killed process loses.
	writeEvery = 500 * time.Millisecond
	// maxPending bounds the records that wait for a slow disk.
	maxPending = 1 << 18
	// maxFileBytes keeps a trace that was left on from filling the disk.
	maxFileBytes = 1 << 30
)

// A Log is a trace that is being written. A nil Log is one that is off, and costs nothing.
// Any goroutine may use it, and none but that of Close waits for the disk.
type Log struct {
	stopped func(why error)

	writing   sync.Mutex // guards the next two, and is taken before mu
	file      *os.File
	roomBytes int64

	mu      sync.Mutex
	pending []Record
	off     bool
}

// Open adds to a party's trace in a folder, or returns nil if dir is empty. start names the party.
// A trace is never worth a failure of its party, so one that cannot go on ends, and calls stopped.
func Open(dir string, start Record, stopped func(why error)) (*Log, error) {
	if dir == "" {
		return nil, nil
	}
	l := &Log{stopped: stopped}
	if err := l.open(dir, start.Party+Suffix); err != nil {
		return nil, fmt.Errorf("cannot keep a trace in %s: %w", dir, err)
	}
	start.Kind, start.At, start.Cores = Start, l.Now(), runtime.GOMAXPROCS(0)
	start.Process = os.Getpid()
	l.Add(start)
	l.Add(l.load())
	return l, nil
}

func (l *Log) open(dir, name string) (err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	l.file, err = os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, unwritten := l.file.WriteString("\n") // the last process may have been killed in the middle of a line
	info, err := l.file.Stat()
	if unwritten != nil || err != nil {
		return errors.Join(unwritten, err, l.file.Close())
	}
	l.roomBytes = maxFileBytes - info.Size()
	return nil
}

// Now is the time, or 0 if the trace is off.
func (l *Log) Now() Time {
	if l == nil {
		return 0
	}
	return Time(time.Now().UnixMicro())
}

// A Span is some work that has begun.
type Span struct {
	At    Time
	cpuUs int64
}

// Begin starts to time some work.
func (l *Log) Begin() Span {
	if l == nil {
		return Span{}
	}
	return Span{l.Now(), processorTimeUs()}
}

// End adds the record of some work that is over. Its At is the span's, unless it has one.
func (l *Log) End(s Span, r Record) {
	if l == nil {
		return
	}
	if r.At == 0 {
		r.At = s.At
	}
	r.End, r.CPUUs = l.Now(), processorTimeUs()-s.cpuUs
	l.Add(r)
}

// EndStep is End for a step. Most steps of a loop are brief and put nothing out, and those are left out.
func (l *Log) EndStep(s Span, acted bool) {
	const briefUs = 150
	if acted || l.Now()-s.At > briefUs {
		l.End(s, Record{Kind: Step})
	}
}

// Add adds a record.
func (l *Log) Add(r Record) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.off || len(l.pending) == maxPending {
		return
	}
	if len(l.pending) == 0 {
		time.AfterFunc(writeEvery, func() { l.write(false) })
	}
	l.pending = append(l.pending, r)
}

// Close writes what is pending, and ends the trace.
func (l *Log) Close() {
	if l != nil {
		l.write(true)
	}
}

func (l *Log) write(last bool) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	records, off := l.pending, l.off
	l.pending = make([]Record, 0, len(records))
	l.mu.Unlock()
	if off {
		return
	}
	err := l.append(records)
	if err == nil && !last {
		return
	}
	l.mu.Lock()
	l.off, l.pending = true, nil
	l.mu.Unlock()
	if err := errors.Join(err, l.file.Close()); err != nil {
		l.stopped(err)
	}
}

func (l *Log) append(records []Record) error {
	if len(records) == maxPending {
		return errors.New("the disk is too slow for it")
	}
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	records = append(records, l.load())
	for i := range records {
		if err := encoder.Encode(&records[i]); err != nil {
			return err
		}
	}
	l.roomBytes -= int64(lines.Len())
	if l.roomBytes < 0 {
		return fmt.Errorf("%s is full, at %d MiB", l.file.Name(), maxFileBytes>>20)
	}
	_, err := l.file.Write(lines.Bytes())
	return err
}

func (l *Log) load() Record {
	r := Record{Kind: Load, At: l.Now(), CPUUs: processorTimeUs()}
	r.Wanted, r.Withheld = machineTicks()
	return r
}

func processorTimeUs() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return (usage.Utime.Nano() + usage.Stime.Nano()) / 1000
}

// machineTicks are both 0 on a system that has no /proc/stat.
func machineTicks() (wanted, withheld int64) {
	stat, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, ioWait, irq, softIRQ int64
	_, _ = fmt.Fscan(bytes.NewReader(stat), new(string), &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &withheld)
	return user + nice + system + irq + softIRQ + withheld, withheld
}

// Note adds a client's event, which is Opened or Verified.
func (l *Log) Note(what string, interval int, at time.Time) {
	l.Add(Record{Kind: Event, What: what, Interval: uint64(interval), At: Time(at.UnixMicro())})
}
