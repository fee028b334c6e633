// Package launch starts and stops tieline processes on this machine, and finds
// ports for them.
package launch

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A Spec says how to run one process.
type Spec struct {
	Name   string   // for people, such as "replica-1"
	Binary string   // by default, this program
	Args   []string // such as "coordinator", "pool/replica-1"
	Env    []string // KEY=value, on top of this process's own
	Log    string   // the file to which its output is appended; none if empty
	// PipeLog has this process write the log for the child, so that the log goes
	// on while the child cannot write to any file.
	PipeLog bool
	// Crowd is how many processes like it there are for each core.
	Crowd float64
}

// A Process is a child that has been started. On Linux the kernel kills it
// when this process ends, however that comes about.
type Process struct {
	Spec Spec

	cmd  *exec.Cmd
	done chan struct{}
	err  error
}

// Start starts a process.
func Start(spec Spec) (*Process, error) {
	binary := spec.Binary
	if binary == "" {
		var err error
		binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	p := &Process{Spec: spec, cmd: exec.Command(binary, spec.Args...), done: make(chan struct{})}
	p.cmd.Env, p.cmd.SysProcAttr = append(os.Environ(), spec.Env...), attributes()
	closeLog := func() error { return nil }
	if spec.Log != "" {
		log, err := openLog(spec.Log)
		if err != nil {
			return nil, err
		}
		p.cmd.Stdout = log
		if spec.PipeLog {
			p.cmd.Stdout, closeLog = struct{ io.Writer }{log}, log.Close // exec makes a pipe for all but a file
		} else {
			defer log.Close()
		}
		p.cmd.Stderr = p.cmd.Stdout
	}
	started := make(chan error)
	go func() {
		defer closeLog()
		p.run(started)
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", spec.Name, err)
	}
	return p, nil
}

func (p *Process) run(started chan<- error) {
	// Linux kills the child when the thread that started it ends, not the
	// process, so that thread is kept for as long as the child lives.
	runtime.LockOSThread()
	if p.Spec.Crowd > 1 {
		joinCrowd(p.Spec.Crowd) // the thread stays locked, so it ends with this goroutine and runs no other
	} else {
		defer runtime.UnlockOSThread()
	}
	err := p.cmd.Start()
	started <- err
	if err == nil {
		p.err = p.cmd.Wait()
		close(p.done)
	}
}

func openLog(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// PID is the process's number.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process to end, and returns nil if it exited with 0.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Signal sends a signal. It is no error that the process has ended.
func (p *Process) Signal(sig os.Signal) error {
	if err := p.cmd.Process.Signal(sig); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Kill ends the process at once, and waits until it is gone.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.done
}

// Stop asks the process to end, even if it is paused, and kills it if it has
// not after grace. It returns as Wait does.
func (p *Process) Stop(grace time.Duration) error {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-time.After(grace):
		p.Kill()
	}
	return p.err
}

// StopAll stops the processes side by side. It skips those that are nil.
func StopAll(grace time.Duration, processes ...*Process) {
	var wg sync.WaitGroup
	for _, p := range processes {
		if p != nil {
			wg.Go(func() { p.Stop(grace) })
		}
	}
	wg.Wait()
}

// LastWords is the last line of the process's log, which says why it failed.
func (p *Process) LastWords() string {
	const tailBytes = 2048
	log, err := os.Open(p.Spec.Log)
	if err != nil {
		return ""
	}
	defer log.Close()
	log.Seek(-tailBytes, io.SeekEnd) // fails on a shorter log, which is then read whole
	tail, _ := io.ReadAll(io.LimitReader(log, tailBytes))
	text := strings.TrimSpace(string(tail))
	return text[strings.LastIndexByte(text, '\n')+1:]
}
