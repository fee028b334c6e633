package signed_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestNoRegionIsSaidToBeToldWhatItDidNotSign(t *testing.T) {
	p := pooltest.New(7, 2)
	told := p.Equivocation().Told()
	first, second := p.Recipients(&told[0], 1, 2, 3), p.Recipients(&told[1], 4, 5)
	group, _ := p.Pool.Current().RoundGroup()
	digest := told[0].Digest()
	signature, signers, _ := group.Aggregate(digest[:], map[int]bls.Share{5: p.Secret(pool.Agent(6)).Round.Sign(digest[:])})

	// To the true shares a replica adds those on the other header, one under another
	// region's name, and one from outside the roster.
	first.Aggregate = &signed.Aggregate{Signers: signers, Signature: signature}
	first.Shares = append(first.Shares, second.Shares...)
	first.Shares = append(first.Shares, signed.SingleShare{Index: 6, Share: first.Shares[0].Share}, signed.SingleShare{Index: 99})
	if got := first.Regions(p.Pool, &told[0]); !slices.Equal(got, []int{1, 2, 3, 6}) {
		t.Errorf("the first header went to %v", got)
	}
	signers.Set(6)
	if got := first.Regions(p.Pool, &told[0]); !slices.Equal(got, []int{1, 2, 3}) {
		t.Errorf("with a region added to the aggregate, it went to %v", got)
	}
}
