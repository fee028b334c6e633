package proxy

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
)

var agent, replica = pool.Agent(1), pool.Replica(1)

// A rig is a proxy in front of a replica that echoes every frame.
type rig struct {
	*Proxy
	testing.TB
	agentKey ed25519.PrivateKey
	crash    context.CancelFunc // ends the replica
	paused   *sync.RWMutex      // while it is locked, the replica finishes no handshake
}

func anyKey(transport.Key) bool { return true }

func newRig(t testing.TB, network workload.Network) *rig { return newTappedRig(t, network, nil) }

func newTappedRig(t testing.TB, network workload.Network, tap func(Frame, func(Frame))) *rig {
	keyrings := map[pool.Party]pool.Keyring{}
	for _, party := range []pool.Party{agent, replica} {
		secret, err := pool.NewSecret(rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		keyrings[party] = pool.Keyring{secret}
	}
	keys := NewKeys(new(pool.Roster), keyrings)
	keys.replicas = []ed25519.PrivateKey{keyrings[replica][0].Link}
	ports, err := launch.FreePorts(2)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	l, err := net.Listen("tcp", ports.Addresses[1])
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	paused := new(sync.RWMutex)
	key := func() ed25519.PrivateKey {
		paused.RLock()
		defer paused.RUnlock()
		return keys.replicas[0]
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = transport.Serve(ctx, l, transport.NewLobby(64), key, anyKey,
			func(transport.Key) transport.Limits { return linkLimits }, func(link *transport.Link) {
				for frame, err := link.Receive(); err == nil; frame, err = link.Receive() {
					link.Send(frame)
				}
			})
	})
	crash := func() { cancel(); serving.Wait() }
	p, err := Start(Config{Fronts: ports.Addresses[:1], Backends: ports.Addresses[1:], Network: network, Tap: tap,
		Agents: 400, WiresFile: filepath.Join(t.TempDir(), "wires")}, keys)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return &rig{p, t, keyrings[agent][0].Link, crash, paused}
}

func (r *rig) dial() (*transport.Link, error) {
	return transport.Dial(r.Context(), r.config.Fronts[0], r.agentKey, transport.KeyOf(r.keys.Load().replicas[0]), linkLimits)
}

func (r *rig) link() *transport.Link {
	link, err := r.dial()
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(link.Close)
	return link
}

func (r *rig) expect(link *transport.Link, want byte) {
	if frame, err := link.Receive(); err != nil || frame[0] != want {
		r.Fatalf("got %v (%v), not frame %d", frame, err, want)
	}
}

// The caller may have been restarted by the time that a paused replica takes its link.
func TestALinkDatesFromItsCallersHandshake(t *testing.T) {
	linked := make(chan time.Time, 1)
	r := newTappedRig(t, workload.Network{}, func(f Frame, _ func(Frame)) { linked <- f.Linked })
	r.paused.Lock()
	r.link().Send([]byte{1})
	time.Sleep(200 * time.Millisecond)
	resumed := time.Now()
	r.paused.Unlock()
	if at := <-linked; at.After(resumed) {
		t.Errorf("the link is dated %v after the replica resumed", at.Sub(resumed))
	}
}

func TestJitterAndLapsesNeverReorderALink(t *testing.T) {
	r := newRig(t, workload.Network{AgentRTTMS: 2, JitterMS: 10})
	r.Set(&Conditions{Lapses: []Lapse{{0.1, 20 * time.Millisecond}}})
	link := r.link()
	for i := range byte(200) {
		link.Send([]byte{i})
	}
	for i := range byte(200) {
		r.expect(link, i)
	}
	r.Close()
	if got := r.Traffic(); got != (Traffic{Messages: 400, Bytes: 400 * (prefixBytes + 1)}) {
		t.Errorf("it counted %+v", got)
	}
}

func TestNothingPassesUntilTheFaultEndsAndThenNothingIsLost(t *testing.T) {
	for name, c := range map[string]*Conditions{
		"the agent is cut off":    {Cut: map[pool.Party]bool{agent: true}},
		"the replica is cut off":  {Cut: map[pool.Party]bool{replica: true}},
		"the agent is a day late": {Late: map[pool.Party]time.Duration{agent: 24 * time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, workload.Network{})
			before := r.link()
			r.Set(c)
			during := r.link()
			before.Send([]byte{1})
			during.Send([]byte{2})
			time.Sleep(50 * time.Millisecond)
			if got := r.Traffic().Messages; got > 0 {
				t.Errorf("%d frames passed", got)
			}
			r.Set(new(Conditions))
			r.expect(before, 1)
			r.expect(during, 2)
		})
	}
}

func TestTamperingIsBeneathTLS(t *testing.T) {
	r := newRig(t, workload.Network{})
	r.Set(&Conditions{Tampered: map[pool.Party]bool{agent: true}})
	link := r.link()
	link.Send([]byte{1})
	if _, err := link.Receive(); err == nil || !strings.Contains(err.Error(), "bad record MAC") {
		t.Errorf("TLS should have noticed, but the link says %v", err)
	}
}

func TestADeadReplicaIsNotHiddenByItsProxy(t *testing.T) {
	r := newRig(t, workload.Network{AgentRTTMS: 2})
	link := r.link()
	link.Send([]byte{1})
	r.expect(link, 1)
	r.crash()
	if _, err := link.Receive(); err == nil {
		t.Error("the link outlived the replica")
	}
	if _, err := r.dial(); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("dialling it should fail at once, but gives %v", err)
	}
}

// BenchmarkRoundTrip shows what the proxy adds to the delay that it is asked for.
func BenchmarkRoundTrip(b *testing.B) {
	for name, ms := range map[string]float64{"0ms": 0, "40ms": 40} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, workload.Network{AgentRTTMS: ms})
			link := r.link()
			link.Send([]byte{0})
			r.expect(link, 0)
			var excess []time.Duration
			for b.Loop() {
				start := time.Now()
				link.Send([]byte{1})
				r.expect(link, 1)
				excess = append(excess, time.Since(start)-r.config.Network.AgentRTT())
			}
			slices.Sort(excess)
			b.ReportMetric(float64(excess[len(excess)/2].Microseconds()), "median-excess-µs")
		})
	}
}
