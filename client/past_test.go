package client

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
)

// Anyone can make such a proof of an honest leader's old header. The client's pool.json is from before the switch.
func TestAnOldProofOfMiscomputationNamesAPartyOnlyIfTheSwitchListsItsKey(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for _, listed := range []bool{true, false} {
			p, sites := apitest.NewSites(t, 4, apiOfMovedSite)
			p.InFormat(2).Save()
			old, proof := p.Pool.Marshal(), p.PastMiscomputation()
			if !listed {
				p.Upgrade()
			}
			p.File(1, proof)
			if listed {
				p.Upgrade()
			}
			sites.Show(p)
			for _, site := range sites {
				site.Change(func(s *apitest.State) { s.Incidents = p.Incidents })
			}
			c := clientOn(sites.Net(), Config{Pool: old, Unverified: func(url string, err error) { t.Errorf("%s is blamed: %v", url, err) }})
			all, errAll := c.Proofs(t.Context())
			filed, errFiled := c.ProofsFiled(t.Context(), 1)
			switch {
			case listed && (errors.Join(errAll, errFiled) != nil || len(all) != 1 || len(filed) != 1 || !all[0].Unchecked):
				t.Errorf("the switch lists the key, and the client gets %v (%v) and %v (%v)", all, errAll, filed, errFiled)
			case !listed && (len(all)+len(filed) > 0 || !strings.Contains(fmt.Sprint(errAll), "release 4f5ed9e8")):
				t.Errorf("the switch lists no key, and the client gets %v (%v) and %v", all, errAll, filed)
			}
		}
	})
}
