package market

import "tieline.dev/tieline/internal/power/model"

// Disclosed reports whether every region that is present has given its data.
func (m *Problem) Disclosed() bool {
	return m.AnyReport(model.Discloses) && !m.AnyReport(func(r *model.Report) bool { return !model.Discloses(r) })
}
