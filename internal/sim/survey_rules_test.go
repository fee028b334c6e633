package sim

import "tieline.dev/tieline/internal/admm"

func mustYield(v *admm.Report) bool { return v.Disclosure != nil }
