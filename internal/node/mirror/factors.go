package mirror

import (
	"context"
	"errors"

	"tieline.dev/tieline/internal/publish/explain"
)

var errNoAgreement = errors.New("too few replicas gave the same shift factors")

// Factors are those of a price, as a majority of replicas give them. Nothing signs them. None of
// the replicas' other words is passed on, since a verified dispatch has all the rest.
func (m *Mirror) Factors(ctx context.Context, e *explain.Explanation) (*explain.Factors, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	m.yield(ctx)
	agreed, err := m.currentClient().Explain(ctx, e.Interval, e.Bus)
	switch {
	case err != nil:
		return nil, errNoAgreement
	case agreed.Split == nil:
		return nil, explain.ErrNotKept
	}
	return agreed.Split.Factors(), nil
}
