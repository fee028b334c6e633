package main

import "testing"

func TestTheDemoNamesNoDispatchBeforeTheFirst(t *testing.T) {
	for interval, want := range []string{"no dispatch is in force yet", "interval 1 stays in force"} {
		if got := describeInForce(uint64(interval)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
