package pool

import (
	"time"

	"tieline.dev/tieline/internal/power/storage"
)

// StoreRules are the settings that a store's offer depends on.
func (s Settings) StoreRules() storage.Rules {
	return storage.Rules{Market: s.Market, Offers: s.Offers, Period: time.Duration(s.PeriodMs) * time.Millisecond}
}
