package client

import (
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestOneReplicasBadAccountSpoilsOnlyItsOwnWord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		p.Save()
		c := newCluster(t, p)
		for _, r := range c.replicas {
			r.Change(func(s *apitest.State) { s.Account = apitest.Stalled(3) })
		}
		for name, fault := range map[string]misbehaviour{
			"silent":            silent,
			"crashed":           crashed,
			"another interval":  substituting("/v1/intervals/2/waits"),
			"two words":         rewriting(`"words":[`, `"words":[{"replica":2,"missing":"it is down"},`),
			"control codes":     rewriting(`"solve"`, `"\u001b[2J"`),
			"in a reason":       rewriting(`"account":`, `"missing":"\u001b[2J","other":`),
			"a negative time":   rewriting(`4050`, `-4050`),
			"a negative total":  rewriting(`4200`, `-4200`),
			"no party":          rewriting(`"party":"agent-3",`, ``),
			"no list":           rewriting(`"steps"`, `"other"`),
			"too many entries":  rewriting(`"steps":[`, `"steps":[`+strings.Repeat(`{"step":"seal","ms":1},`, 50)),
			"a document's size": rewriting(`{`, `{`+strings.Repeat(" ", 1<<20)),
		} {
			c.misbehave(fault)
			words := c.client().Waits(t.Context(), 1)
			if bad := words[0]; bad.Account != nil || bad.Missing == "" || strings.Contains(bad.Missing, "\x1b") {
				t.Errorf("%s: the word is %+v", name, bad)
			}
			for i, w := range words[1:] {
				if !reflect.DeepEqual(w.Account, apitest.Stalled(3)) || w.URL != c.config.URLs[i+1] {
					t.Errorf("%s: an honest word is %+v", name, w)
				}
			}
		}
	})
}
