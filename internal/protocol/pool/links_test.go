package pool

import (
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestARosterHasEachLinkOnceAndAtBothItsEnds(t *testing.T) {
	link := func(id, from, to, fromRegion, toRegion int) []grid.LinkOutline {
		return []grid.LinkOutline{{ID: id, From: from, To: to, FromRegion: fromRegion, ToRegion: toRegion}}
	}
	for _, c := range []struct {
		want   string
		format int
		links  [2][]grid.LinkOutline
	}{
		{"<nil>", 3, [2][]grid.LinkOutline{link(1, 1, 2, 1, 2), link(1, 1, 2, 1, 2)}},
		{"no room", 2, [2][]grid.LinkOutline{link(1, 1, 2, 1, 2), link(1, 1, 2, 1, 2)}},
		{"enrol it alike", 3, [2][]grid.LinkOutline{link(1, 1, 2, 1, 2), nil}},
		{"enrol it alike", 3, [2][]grid.LinkOutline{link(1, 1, 8, 1, 8), link(1, 2, 9, 2, 9)}},
		{"a bus that is agent-2's", 3, [2][]grid.LinkOutline{link(1, 2, 1, 9, 1), nil}},
	} {
		r := &Roster{Format: c.format, index: map[int]int{1: 0, 2: 1}}
		for i, links := range c.links {
			r.Agents = append(r.Agents, &Member{Party: Agent(i + 1), Territory: Territory{Buses: []int{i + 1}, Links: links}})
		}
		if got := fmt.Sprint(r.checkLinks()); !strings.Contains(got, c.want) {
			t.Errorf("wanted %q, but got %s", c.want, got)
		}
	}
}
