package sim

import "tieline.dev/tieline/internal/recall"

func init() { spared = recall.Spared }
