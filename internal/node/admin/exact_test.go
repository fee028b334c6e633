package admin

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Each draft has another digit changed, in a member's enrolment or in the settings.
func TestDraftsThatDifferInAnyValueNeverReadAlike(t *testing.T) {
	p := pooltest.New(4, 30)
	p.SetMarket(pooltest.Market)
	now, smaller := p.Pool.Current(), pooltest.New(3, 30).Pool.Current()
	type draft struct {
		Settings pool.Settings
		Member   pool.Member
	}
	genuine, err := json.Marshal(&draft{now.Settings, *now.Agents[3]})
	if err != nil {
		t.Fatal(err)
	}
	genuine = regexp.MustCompile(`,"signature":"\w+"`).ReplaceAll(genuine, nil)
	seen := map[string]bool{"": true}
	for _, digit := range regexp.MustCompile(`[1-8]`).FindAllIndex(genuine, -1) {
		altered := slices.Clone(genuine)
		altered[digit[0]]++
		var d draft
		if json.Unmarshal(altered, &d) != nil {
			continue
		}
		next := &pool.Roster{Format: now.Format, Settings: d.Settings, Replicas: now.Replicas, Agents: append(now.Agents[:3:3], &d.Member)}
		for _, before := range []*pool.Roster{now, smaller} { // to which the member is a newcomer
			shown := strings.Join(exactChanges(before, next), "\n")
			if seen[shown] {
				t.Fatalf("a change at %q reads like another draft", altered[max(digit[0]-30, 0):digit[1]])
			}
			seen[shown] = true
		}
	}
	if len(seen) < 400 {
		t.Errorf("only %d drafts were compared", len(seen))
	}
}
