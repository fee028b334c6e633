package message_test

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestNoMessagePassesWithAMalformedDifference(t *testing.T) {
	p := pooltest.NewSecure()
	run := p.Open()
	base, held := run.Equivalents[0], run.Skeleton()
	d := base.Network.Since(&base.Network)
	d.Errors = append(d.Errors, 2)

	_, err := (&message.Switching{Packed: wire.Encode(d)}).On(p.Pool, base)
	pooltest.WantError(t, err, "one error for each link")

	changes := wire.Encode(pool.Fields(func(c *wire.Coder) {
		model.CodePacked(c, new([]model.Equivalent), pool.MaxAgents)
		wire.List(c, &[]model.Difference{*d}, pool.MaxAgents)
	}))
	_, err = (&message.Survey{Skeleton: held.Digest(), Packed: changes}).On(p.Pool.Current(), held)
	pooltest.WantError(t, err, "one error for each link")
}

func TestASwitchingMakesNoWeightThatCouldNotHaveBeenSent(t *testing.T) {
	p := pooltest.NewSecure()
	base := p.Open().Equivalents[0]
	for want, weight := range map[string]float64{"infinite": math.Inf(1), "sane weights": 1e90} {
		next := pooltest.Copy(&base.Network)
		next.Links[0].Weight = weight
		_, err := (&message.Switching{Packed: wire.Encode(next.Since(&base.Network))}).On(p.Pool, base)
		pooltest.WantError(t, err, want)
	}
}
