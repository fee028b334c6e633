package message_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A link takes a byte to toggle, and sixty to apply. So a difference is held to its region's size before that.
func TestADifferenceThatIsTooLargeForItsRegionIsNotApplied(t *testing.T) {
	p := pooltest.NewSecure()
	base := p.Open().Equivalents[0]
	d := model.Difference{Rest: model.Equivalent{Region: base.Network.Region}}
	for cell := range 10_000 {
		d.Toggled = append(d.Toggled, cell)
	}
	_, err := (&message.Switching{Packed: wire.Encode(&d)}).On(p.Pool, base)
	pooltest.WantError(t, err, "its bound is")

	changes := pool.Fields(func(c *wire.Coder) {
		model.CodePacked(c, new([]model.Equivalent), 1)
		wire.List(c, &[]model.Difference{d}, 1)
	})
	_, err = (&message.Survey{Packed: wire.Encode(changes)}).On(p.Pool.Current(), message.NewSkeleton([]model.Equivalent{base.Network}))
	pooltest.WantError(t, err, "its bound is")
}
