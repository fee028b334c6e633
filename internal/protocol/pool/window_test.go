package pool

import "testing"

func TestTheDefaultWindowIsAShareOfThePrice(t *testing.T) {
	usual, fixed := Settings{}.Optimiser(), Settings{WindowCents: 50}.Optimiser()
	for price, want := range map[float64]float64{0: 0.01, 12.5: 0.025, -12.5: 0.025, 25: 0.05, 5000: 10, -1000: 2} {
		if got := usual.WindowAt(price); got != want {
			t.Errorf("at $%g the default window is $%g, and not $%g", price, got, want)
		}
		if got := fixed.WindowAt(price); got != 0.5 {
			t.Errorf("at $%g a window of 50 cents is $%g", price, got)
		}
	}
}
