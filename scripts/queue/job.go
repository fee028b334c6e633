package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A job is one command.
type job struct {
	step, name string
	rank       rank
	cores      int // that it is expected to use. A job with deadlines is kept to so many, and nothing else runs there.

	dir       string
	env, args []string
	repeat    string   // the command by which a person repeats it, if that is not env and args
	tests     []string // of a test program that it runs, each of which must report its result
	shown     bool     // whether its output is worth reading when it passes

	// then, if set, makes this a job that prepares others. It is called when the command has ended.
	then func(output string, passed bool) ([]*job, error)
	// deadlines, if set, puts the job in the quiet stage.
	deadlines *deadlines
}

// A rank orders the jobs. Ordinary failures then show in the first minutes, and the jobs that come last are all short.
type rank int

const (
	first   rank = iota // cheap checks, compiling, and in the quiet stage what needs the whole machine
	lengthy             // what cannot be cut
	ordinary
	raced
	bulk // seeds and strategies
)

func (j *job) title() string { return strings.TrimSpace(j.step + " " + j.name) }

func (j *job) command() string {
	return cmp.Or(j.repeat, strings.Join(slices.Concat(j.env, j.args), " "))
}

// An outcome is what came of one run of a job's command.
type outcome struct {
	err       error
	output    string
	log       string // the file that has the output
	took      time.Duration
	processor time.Duration
	peakMB    int64
	withheld  float64 // the share of its cores that the host kept, if it has deadlines
}

// hangsAfter ends a job that hangs. It counts only the time in which the job could run, so it stands in for
// Go's own timeout, which a slow host can exhaust.
const hangsAfter = 30 * time.Minute

// run runs the job's command once. If it has deadlines, it is kept to these cores.
func (j *job) run(cores []int, log string, moreEnv ...string) (o outcome) {
	o.log = log
	args := j.args
	if j.deadlines != nil {
		args = slices.Concat([]string{"taskset", "-c", commaList(cores)}, args)
	}
	file, err := os.Create(log)
	if err != nil {
		return outcome{err: err}
	}
	defer file.Close()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, file, file
	cmd.Env = slices.Concat(cmd.Environ(), j.env, moreEnv)
	began, samples := time.Now(), []sample{sampleCores(cores)}
	if o.err = cmd.Start(); o.err != nil {
		return o
	}
	samples, o.err = watch(cmd, cores, samples)
	o.took = time.Since(began)
	if cmd.ProcessState != nil {
		o.processor = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		o.peakMB = cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10
	}
	if j.deadlines != nil {
		o.withheld = worstShare(samples, j.deadlines.seconds)
	}
	output, err := os.ReadFile(log)
	o.output, o.err = string(output), errors.Join(o.err, err)
	if silent := unreported(j.tests, o.output); len(silent) > 0 {
		o.err = errors.Join(o.err, fmt.Errorf("these tests gave no result: %s", strings.Join(silent, " ")))
	}
	return o
}

// watch waits for a command, and adds a sample of its cores each second. A ticker drops the ticks of a stopped process.
func watch(cmd *exec.Cmd, cores []int, samples []sample) ([]sample, error) {
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for granted := 0.0; granted < hangsAfter.Seconds(); {
		select {
		case err := <-ended:
			return append(samples, sampleCores(cores)), err
		case <-ticker.C:
			now := sampleCores(cores)
			granted += 1 - now.shareSince(samples[len(samples)-1])
			samples = append(samples, now)
		}
	}
	_ = cmd.Process.Signal(syscall.SIGQUIT) // a Go program then says where it hangs
	defer time.AfterFunc(10*time.Second, func() { _ = cmd.Process.Kill() }).Stop()
	<-ended
	return samples, fmt.Errorf("it had not ended after %v", hangsAfter)
}

func commaList(numbers []int) string {
	var words []string
	for _, n := range numbers {
		words = append(words, strconv.Itoa(n))
	}
	return strings.Join(words, ",")
}
