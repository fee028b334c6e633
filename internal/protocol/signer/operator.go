package signer

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An operator gives these two signatures by hand. Neither needs a memory: a leave agrees to no figure,
// and if two drafts of one interval both become revisions, their keys say which is final.

// GiveLeave adds a region's leave to a correction, in place of any that it gave before.
func GiveLeave(c *signed.Correction, p *pool.Pool, region int, keys pool.Keyring) error {
	leave, err := signFor(c, c.Digest(), p, region, keys)
	if err == nil {
		c.AddLeave(leave)
	}
	return err
}

// AgreeTo signs a verified draft for a region.
func AgreeTo(draft *signed.Revision, p *pool.Pool, region int, keys pool.Keyring) (pool.Consent, error) {
	return signFor(&draft.Correction, draft.Digest(), p, region, keys)
}

func signFor(c *signed.Correction, digest pool.Hash, p *pool.Pool, region int, keys pool.Keyring) (pool.Consent, error) {
	r, err := p.Roster(c.Roster)
	if err != nil {
		return pool.Consent{}, err
	}
	secret := keys.For(r, pool.Agent(region))
	if secret == nil {
		return pool.Consent{}, fmt.Errorf("version %d of the pool lists none of these keys for region %d", r.Version, region)
	}
	return pool.Consent{Region: region, Signature: secret.Sign(digest)}, nil
}
