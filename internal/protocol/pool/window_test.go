package pool

import "testing"

func TestTheDefaultWindowIsAShareOfThePrice(t *testing.T) {
	usual, fixed := Settings{}.Optimiser(), Settings{WindowCents: 50}.Optimiser()
	for price, want := range map[float64]float64{0: 0.01, 12.5: 0.5, -12.5: 0.5, 25: 1, 5000: 200, -1000: 40} {
		if got := usual.WindowAt(price); got != want {
			t.Errorf("at $%g the default window is $%g, and not $%g", price, got, want)
		}
		if got := fixed.WindowAt(price); got != 0.5 {
			t.Errorf("at $%g a window of 50 cents is $%g", price, got)
		}
	}
}
