package gate

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodDisplacesOnlyItself(t *testing.T) {
	room := NewRoom(10, 0)
	leave := room.Enter("honest", func() { t.Error("the honest caller was evicted") })
	for range 100 {
		room.Enter("flood", func() {})
	}
	leave()
	leave()
	if held, evicted := room.Use(); held != 9 || evicted != 91 || len(room.byName) != 1 {
		t.Fatalf("%d held, %d evicted", held, evicted)
	}
}

// The flood would turn the whole room over in 10 ms, and a caller needs 200.
func TestSomeCallersOutlastAFloodOfTheirOwnName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room, outlasted := NewRoom(100, Grace), 0
		for range 50_000 {
			entered := time.Now()
			room.Enter("shared", func() {
				if time.Since(entered) >= 200*time.Millisecond {
					outlasted++
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		if outlasted < 150 {
			t.Fatalf("only %d outlasted it", outlasted)
		}
	})
}

func TestWaitingEvictsOnlyAfterTheGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room, started := NewRoom(1, Grace), time.Now()
		sitStill := func(name string, evict func()) (leave func()) {
			var entered time.Time
			defer func() { entered = time.Now() }()
			return must(room.Wait(t.Context(), name, evict, func() time.Duration { return time.Since(entered) }))
		}
		time.AfterFunc(Grace/2, sitStill("quick", func() { t.Error("evicted within its grace") }))
		evicted := false
		sitStill("slow", func() { evicted = true })
		sitStill("next", func() {})
		if !evicted || time.Since(started) != Grace/2+stallGraces*Grace {
			t.Fatalf("evicted is %v after %v", evicted, time.Since(started))
		}
	})
}

func TestABudgetIsSharedInRotationAndQuittersSpendNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(10, 0)
		ctx, quit := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		for range 1000 {
			flood.Go(func() { budget.Spend(ctx, "flood", 1) })
		}
		for _, then := range []func(){synctest.Wait, func() { quit(); flood.Wait() }} {
			then()
			started := time.Now()
			if budget.Spend(t.Context(), "honest", 1); time.Since(started) > 300*time.Millisecond {
				t.Fatal("the honest caller waited", time.Since(started))
			}
		}
	})
}

type caller struct {
	net.Conn
	ip string
}

func (c caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.ip)} }

func TestOneHostIsOneSource(t *testing.T) {
	sources := map[string]bool{}
	for i := range 10 {
		sources[Source(caller{ip: fmt.Sprintf("2001:db8::%x", i)})] = true
		sources[Source(caller{ip: fmt.Sprintf("192.0.2.%d", i)})] = true
	}
	if len(sources) != 11 {
		t.Fatal(sources)
	}
}

func TestClientsGetOnlyPartOfTheLineWhileRoundsRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uplink := NewUplink(0)
		read := func(member bool, pieces int) time.Duration {
			started := time.Now()
			for range pieces {
				uplink.spendOnClient(t.Context(), member, "client", pieceBytes)
			}
			return time.Since(started)
		}
		if took := read(false, 10_000); took != 0 {
			t.Error("between intervals a read took", took)
		}
		uplink.SetBusy(true)
		if took := read(true, 30); took != 0 {
			t.Error("the read of one dispatch took", took)
		}
		if took := read(false, 10_000); took < busyFor {
			t.Error("during the rounds a long read took only", took)
		}
	})
}

func TestAPacedLineServesFarPeersFirstAndStarvesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tenMs = 1125 // bytes, on this line
		line, served := NewUplink(1), make(chan time.Duration, 3)
		line.Spend(t.Context(), "agents", 10*tenMs, 0)
		for _, trip := range []time.Duration{0, 0, 20 * time.Millisecond, 80 * time.Millisecond} {
			go func() {
				if line.Spend(t.Context(), "agents", tenMs, trip); len(served) < cap(served) {
					served <- trip
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if first, second, third := <-served, <-served, <-served; first != 0 || second <= third || third == 0 {
			t.Errorf("after the one that had its turn, it served %v and %v", second, third)
		}

		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for range 3 {
			go func() {
				for line.Spend(ctx, "agents", tenMs, time.Hour) == nil && ctx.Err() == nil {
				}
			}()
		}
		synctest.Wait()
		began := time.Now()
		if line.Spend(ctx, "agents", tenMs, 0); time.Since(began) > maxHeadStart+50*time.Millisecond {
			t.Errorf("peers that feign distance kept a near one waiting for %v", time.Since(began))
		}
	})
}
