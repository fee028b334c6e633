package upgrade

import (
	"fmt"
	"os"
	"testing"
)

// The piece is from an agent of 4f5ed9e8, in a pool whose ties are overloaded. So are the figures that are wanted.
func TestTheUpgradeKeepsTheSharedOverloadsOfADispatchThatWasOnlySealed(t *testing.T) {
	_, shared := sharedIn(must(os.ReadFile("testdata/piece-of-format-2")), 1)
	if shared == nil {
		t.Fatal("the piece cannot be read")
	}
	got := shared.Dispatch.String()[:8]
	for _, part := range shared.Parts {
		got += fmt.Sprint(" ", part.Region, part.Overloads)
	}
	if want := "4f75904d 4 [{12 2.499989}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
