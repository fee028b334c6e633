package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// usableCores numbers the cores that this process may use, within any quota that it has.
func usableCores() (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < min(allowed.Count(), runtime.GOMAXPROCS(0)); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// withinMemory leaves out the cores for whose jobs the machine has no memory.
func withinMemory(cores []int) []int {
	const bytesEach = 2 << 30
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return cores
	}
	return cores[:min(len(cores), max(1, int(info.Totalram*uint64(info.Unit)/bytesEach)))]
}

// A sample is the kernel's count of ticks on some cores: all of them, and those that the host has withheld.
type sample struct{ all, withheld uint64 }

// sampleCores is a variable so that tests can stand in for the host.
var sampleCores = func(cores []int) sample {
	stat, _ := os.ReadFile("/proc/stat") // without it nothing counts as withheld, and so nothing is excused
	return parseStat(string(stat), cores)
}

func parseStat(stat string, cores []int) (s sample) {
	for line := range strings.Lines(stat) {
		var core int
		var user, nice, system, idle, iowait, irq, softirq, steal uint64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d",
			&core, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal)
		isTotal := strings.HasPrefix(line, "cpu ")
		if err == nil && !isTotal && slices.Contains(cores, core) {
			s.all += user + nice + system + idle + iowait + irq + softirq + steal
			s.withheld += steal
		}
	}
	return s
}

// shareSince is the share of the cores' time that has been withheld since an earlier sample.
func (s sample) shareSince(before sample) float64 {
	if s.all <= before.all || s.withheld <= before.withheld {
		return 0
	}
	return min(1, float64(s.withheld-before.withheld)/float64(s.all-before.all))
}

// worstShare is the most that was withheld in any span of so many seconds, or in all of them if there were fewer.
func worstShare(eachSecond []sample, span int) (worst float64) {
	span = min(span, len(eachSecond)-1)
	for i, s := range eachSecond[span:] {
		worst = max(worst, s.shareSince(eachSecond[i]))
	}
	return worst
}

// probe keeps some cores busy for a moment, and returns the share that was withheld. An idle core would show none.
func probe(cores []int) float64 {
	before, end := sampleCores(cores), time.Now().Add(500*time.Millisecond)
	var spinners sync.WaitGroup
	for _, core := range cores {
		spinners.Go(func() {
			runtime.LockOSThread() // and never unlocked, so that the thread ends with this goroutine
			var own unix.CPUSet
			own.Set(core)
			_ = unix.SchedSetaffinity(0, &own)
			for time.Now().Before(end) {
			}
		})
	}
	spinners.Wait()
	return sampleCores(cores).shareSince(before)
}
