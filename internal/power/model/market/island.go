package market

import "tieline.dev/tieline/internal/power/model"

// InjectionsMW is what an update that fits has region i inject at each of its boundary buses.
func (m *Problem) InjectionsMW(i int, s *model.Slice) []float64 {
	switch {
	case m.In[i].StandIn != nil:
		return m.HeldMW(i)
	case s.Schedule != nil:
		return s.Schedule.InjectionsMW
	}
	return m.In[i].Report.At(model.Offered(nil, s.Prices, s.LineShadows), s.TakenMW, nil)[:len(s.Prices)]
}
