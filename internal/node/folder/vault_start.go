package folder

import "tieline.dev/tieline/internal/protocol/pool"

// NameVaultStart has the enrolment that an agent's folder has just made name the entry that its vault goes on from.
// A vault that is to start empty gets a new key, if its old one is lost.
func NameVaultStart(dir string, e *Enrolment, start pool.VaultStart) error {
	p := &Party{Dir: dir, Config: Config{Party: e.Member.Party}}
	if err := p.loadKeys(); err != nil {
		return err
	}
	if start == (pool.VaultStart{}) {
		if err := p.MakeVaultKey(); err != nil {
			return err
		}
	}
	e.Member = pool.EnrolFrom(e.Pool, *e.Member, p.Keys[len(p.Keys)-1], &start)
	return p.saveEnrolment(e)
}
