package drill

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// usage is what a process has cost.
type usage struct {
	cpuSeconds float64
	peakBytes  int64
}

func (u usage) plus(v usage) usage {
	return usage{u.cpuSeconds + v.cpuSeconds, max(u.peakBytes, v.peakBytes)}
}

// usageOf reads Linux's figures for a living process. Those that wait(2) gives
// will not do: a child's peak there starts at its parent's.
func usageOf(pid int) (u usage, ok bool) {
	const ticksPerSecond, userTicksField = 100, 11 // the field counts from the one after the name
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	numbers := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(numbers) < userTicksField+2 {
		return u, false
	}
	for _, text := range numbers[userTicksField:][:2] {
		ticks, _ := strconv.ParseFloat(text, 64)
		u.cpuSeconds += ticks / ticksPerSecond
	}
	if _, peak, found := strings.Cut(string(status), "VmHWM:"); found {
		kilobytes, _ := strconv.ParseInt(strings.Fields(peak)[0], 10, 64)
		u.peakBytes = kilobytes << 10
	}
	return u, true
}

// resetPeak has Linux start a process's peak of memory again from what it holds
// now. Where that fails, the peak is the one since the process started.
func resetPeak(pid int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0)
}
