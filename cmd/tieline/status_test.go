package main

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/coordinator"
)

func TestStatusSaysWhyRegionsAreLeftOutAndQuotesTheReplicasWords(t *testing.T) {
	var out strings.Builder
	printRunning(&out, &coordinator.Snapshot{Phase: coordinator.Optimising, LeftOut: []coordinator.LeftOut{
		{Region: 2, Reason: "it is silent"}, {Region: 3, Reason: "x\x1b[2J"}, {Region: 5, Reason: "it is silent"},
	}})
	if want := "left out    2, 5: \"it is silent\"\nleft out    3: \"x\\x1b[2J\"\n"; !strings.Contains(out.String(), want) {
		t.Errorf("got %q, want %q", &out, want)
	}
}
