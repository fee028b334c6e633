package pool

import (
	"time"

	"tieline.dev/tieline/internal/recall"
)

type signing struct {
	secret [64]byte
	digest Hash
}

type verifying struct {
	key    Key
	digest Hash
	sig    Signature
}

type enrolling struct {
	keys  Keys
	pool  string
	party Party
}

var (
	signatures = recall.Table[signing, Signature]{Cost: 40 * time.Microsecond}
	verdicts   = recall.Table[verifying, bool]{Cost: 100 * time.Microsecond}
	admissions = recall.Table[enrolling, error]{Cost: 2500 * time.Microsecond}
)

func (s *Secret) Sign(digest Hash) Signature {
	return signatures.Do(signing{[64]byte(s.message), digest}, func() Signature { return s.SignAfresh(digest) })
}

func (k Key) Verify(digest Hash, sig Signature) bool {
	return verdicts.Do(verifying{k, digest, sig}, func() bool { return k.VerifyAfresh(digest, sig) })
}

func (k *Keys) verify(poolName string, p Party) error {
	return admissions.Do(enrolling{*k, poolName, p}, func() error { return k.verifyAfresh(poolName, p) })
}
