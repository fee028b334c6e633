package market

import "tieline.dev/tieline/internal/power/grid"

// Ruling is that of region i.
func (m *Problem) Ruling(i int) grid.Ruling { return m.rulings[m.In[i].Region] }
