package mirror

import (
	"context"

	"tieline.dev/tieline/internal/protocol/waits"
)

// Waits has every replica's word on an interval. None can be verified, so each stands under its replica's name.
func (m *Mirror) Waits(ctx context.Context, interval uint64) []waits.Word {
	m.yield(ctx)
	return m.currentClient().Waits(ctx, interval)
}
