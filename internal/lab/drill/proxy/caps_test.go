package proxy

import (
	"bytes"
	"context"
	"net"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
)

// No test here fails because the machine is slow: each says only that something
// cannot happen sooner, or before something else.

func TestAllOfAPartysConnectionsShareItsCap(t *testing.T) {
	const links, frameBytes, mbitS = 2, 50_000, 4
	for name, network := range map[string]workload.Network{"agent": {AgentMbitS: mbitS}, "replica": {ReplicaMbitS: mbitS}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, network)
			var all []*transport.Link
			for range links {
				all = append(all, r.link())
			}
			start := time.Now()
			for _, link := range all {
				link.Send(bytes.Repeat([]byte{1}, frameBytes))
			}
			for _, link := range all {
				r.expect(link, 1)
			}
			// Both must cross one way, and at least the last must then cross back.
			if took, least := time.Since(start).Seconds(), (links+1)*frameBytes/bytesPerSecond(mbitS); took < least {
				t.Errorf("the echoes took %.3f s, and the link allows no less than %.3f", took, least)
			}
		})
	}
}

func TestALongMessageDoesNotHoldUpAnotherConnection(t *testing.T) {
	r := newRig(t, workload.Network{AgentMbitS: 0.2})
	bulky, brief := r.link(), r.link()
	bulky.Send(make([]byte, 4<<20)) // nearly three minutes' worth
	time.Sleep(50 * time.Millisecond)
	brief.Send([]byte{1})
	r.expect(brief, 1)
	r.Close()
	if got := r.Traffic(); got.Messages != 2 {
		t.Errorf("only the short message and its echo should have passed: %+v", got)
	}
}

// A countedConn counts the bytes that the kernel has taken from a sender.
type countedConn struct {
	net.Conn
	taken atomic.Int64
}

func (c *countedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.taken.Add(int64(n))
	return n, err
}

func TestASenderFeelsALinkThatIsFullOrCut(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the sizes of buffers are Linux's")
	}
	// The sender's own buffer is fixed, so whatever else has left it is in the proxy.
	const mbitS, ownBufferBytes = 1.5, 16 << 10
	for _, cut := range []bool{false, true} {
		r := newRig(t, workload.Network{AgentMbitS: mbitS})
		raw, err := net.Dial("tcp", r.config.Fronts[0])
		if err != nil {
			t.Fatal(err)
		}
		if err := raw.(*net.TCPConn).SetWriteBuffer(ownBufferBytes / 2); err != nil { // Linux doubles it
			t.Fatal(err)
		}
		conn := &countedConn{Conn: raw}
		link, err := transport.Client(context.Background(), conn, r.agentKey, transport.KeyOf(r.keys.Load().replicas[0]), linkLimits)
		if err != nil {
			t.Fatal(err)
		}
		defer link.Close()
		link.Send([]byte{1})
		r.expect(link, 1)
		r.Set(&Conditions{Cut: map[pool.Party]bool{agent: cut}})
		start := time.Now()
		conn.taken.Store(0)
		for range 200 {
			link.Send(make([]byte, 20_000))
		}
		time.Sleep(time.Second)
		taken, allowed := float64(conn.taken.Load()), ownBufferBytes+0.2*bytesPerSecond(mbitS)
		if !cut {
			allowed += time.Since(start).Seconds() * bytesPerSecond(mbitS)
		}
		if t.Logf("cut %v: the sender is rid of %.0f bytes, of %.0f allowed", cut, taken, allowed); taken > allowed {
			t.Fail()
		}
	}
}

func TestProxiesInSeveralProcessesShareAReplicasLink(t *testing.T) {
	config := Config{Backends: []string{""}, Network: workload.Network{ReplicaMbitS: 8}, WiresFile: filepath.Join(t.TempDir(), "wires")}
	var through []time.Time
	for region := range 2 {
		w, err := openWires(config)
		if err != nil {
			t.Fatal(err)
		}
		defer w.close()
		through = append(through, w.book(pool.Agent(region+1), replica, 3600e6))
	}
	if gap := through[1].Sub(through[0]); gap != time.Hour {
		t.Errorf("the second hour's worth is through %v after the first", gap)
	}
}

func TestAStarSeversOnlyTheOtherReplicas(t *testing.T) {
	c := &Conditions{Hubs: []pool.Party{replica}}
	second, third := pool.Replica(2), pool.Replica(3)
	if !c.severed(second, third) || !c.severed(third, second) || c.severed(replica, second) || c.severed(third, replica) || c.severed(agent, second) || c.severed(third, agent) {
		t.Error("a star is not what it should be")
	}
}

// BenchmarkCappedLink shows how near one connection comes to its cap, there and back,
// with the small buffers that each gets in a pool of 400.
func BenchmarkCappedLink(b *testing.B) {
	for name, mbitS := range map[string]float64{"1.5": 1.5, "10": 10, "100": 100, "1000": 1000} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, workload.Network{ReplicaMbitS: mbitS})
			link, frame := r.link(), make([]byte, int(bytesPerSecond(mbitS)/20))
			for b.Loop() {
				link.Send(frame)
				r.expect(link, 0)
			}
			b.ReportMetric(2*8*float64(b.N*len(frame))/b.Elapsed().Seconds()/1e6, "Mbit/s")
		})
	}
}
