//go:build !race

package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// It runs in a process of its own, whose heap is as fresh as a party's.
func TestAskingForHugePagesTakesNoMemory(t *testing.T) {
	alone := "-test.run=^" + t.Name() + "$"
	if len(os.Args) != 2 || os.Args[1] != alone {
		if output, err := exec.Command(os.Args[0], alone).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	const askedBytes = 512 << 20
	preferHugePages(askedBytes)
	status, _ := os.ReadFile("/proc/self/status")
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	if _, err := fmt.Sscan(peak, &peakKiB); err != nil || peakKiB<<10 > askedBytes/2 {
		t.Errorf("the process has taken %d KiB, or %v", peakKiB, err)
	}
}
