// Frames measures how much one member's heaviest frames grow a real process, in a running pool of
// forty regions. It takes that member's keys and its place. It needs Linux.
//
//	go build -o tieline ./cmd/tieline && go run ./bench/frames ./tieline
//
// The victim is started afresh for each frame, or the heap that earlier frames left would hide
// the growth. The exit status is 1 if any frame, or a stream of them, grows it by more than 100 MB.
package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

const (
	replicas = 3
	targetMB = 100
	// settle is ample time for a process to start, or to deal with a frame.
	settle = 1500 * time.Millisecond
)

var generous = transport.Limits{MaxFrameBytes: limits.MaxFrameBytes, MaxQueueBytes: 4 * limits.MaxFrameBytes}

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}

// A cluster is the pool's folder and its processes.
type cluster struct {
	dir     string
	pool    *pool.Pool
	specs   map[string]launch.Spec
	running map[string]*launch.Process
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: frames TIELINE")
	}
	worstMB := run(os.Args[1])
	if fmt.Printf("\nthe most that a process grew: %.0f MB, of %d allowed\n", worstMB, targetMB); worstMB > targetMB {
		os.Exit(1)
	}
}

func run(binary string) (worstMB float64) {
	regions := must(synth.Generate(synth.Options{Seed: 1, Intervals: 1})).Base()
	widest := slices.MaxFunc(regions, func(a, b *grid.Region) int { return len(a.Buses) - len(b.Buses) })
	c := found(binary, regions, widest.ID)
	defer os.RemoveAll(c.dir)
	defer func() {
		for name := range c.running {
			c.stop(name)
		}
	}()
	fmt.Printf("%-10s %-10s %-34s %9s %9s  %s\n", "from", "to", "frame", "sent, MB", "grew, MB", "barred")
	worstMB = c.fillEveryShare()
	for i, pair := range [][2]pool.Party{{pool.Agent(widest.ID), pool.Replica(2)}, {pool.Replica(1), pool.Agent(widest.ID)}, {pool.Replica(1), pool.Replica(2)}} {
		from, to := pair[0], pair[1]
		c.stop(from.String())
		turn := uint64(1 + (10+i)*replicas) // one of its own for each victim, or its headers would convict it
		b := &attack.Ballast{Roster: c.pool.Current(), From: from, Secret: c.party(from).Keys[0], Region: widest, Interval: 1, Turn: turn}
		for _, v := range volleys(c.pool, b, to) {
			grewMB := c.measure(from, to, v.frames)
			fmt.Printf("%-10s %-10s %-34s %9.1f %9.0f  %t\n", from, to, v.name, float64(len(slices.Concat(v.frames...)))/1e6, grewMB, c.hasNamed(to, from))
			worstMB = max(worstMB, grewMB)
		}
		c.start(from.String())
	}
	return worstMB
}

// fillEveryShare has a leader send all its heavy frames in its own turn, with rounds for a later turn
// among them, and beside frames that stay unfinished in the other lanes. A link of ours cannot send while it
// withholds its acknowledgements, so the most that the victim would then queue is added to the figure.
func (c *cluster) fillEveryShare() (grewMB float64) {
	const turn = 1 + 5*replicas
	from, to, third, roster := pool.Replica(1), pool.Replica(2), pool.Replica(3), c.pool.Current()
	c.stop(from.String())
	c.stop(third.String()) // so that the turn cannot end
	defer c.start(from.String())
	defer c.start(third.String())
	begun := &signed.NewView{}
	for _, p := range []pool.Party{from, third} {
		begun.Changes = append(begun.Changes, signed.SignViewChange(roster, turn-1, p.ID, c.party(p).Keys[0]))
	}
	b := &attack.Ballast{Roster: roster, From: from, Secret: c.party(from).Keys[0], Interval: 1}
	frames := [][]byte{message.Encode(begun)}
	for i := range uint64(10) {
		b.Turn = turn + i%2*replicas
		for _, m := range b.For(to) {
			frames = append(frames, message.Encode(m))
		}
	}
	unfinished := [][]byte{message.Encode(b.For(to)[4]), make([]byte, limits.FetchBytes)}
	unfinished[1][0] = frames[1][0]
	grewMB = c.measure(from, to, frames, unfinished...) + outbox.SpareBytes/1e6
	fmt.Printf("%-10s %-10s %-34s %9s %9.0f  %t\n", from, to, "every share at once, as the leader", "", grewMB, c.hasNamed(to, from))
	return grewMB
}

// A volley is what one fresh process is sent.
type volley struct {
	name   string
	frames [][]byte
}

func volleys(p *pool.Pool, b *attack.Ballast, to pool.Party) (list []volley) {
	var all [][]byte
	for _, m := range b.For(to) {
		list = append(list, volley{message.Name(m), [][]byte{message.Encode(m)}})
	}
	oversize := append(list[0].frames[0][:1:1], make([]byte, limits.MaxFrameBytes-1)...)
	list = append(list, volley{list[0].name + ", far over its limit", [][]byte{oversize}})
	for range 10 {
		for _, m := range b.For(to) {
			all = append(all, message.Encode(m))
		}
	}
	list = append(list, volley{"ten of each, back to back", all})
	if b.From.IsReplica() && to.IsReplica() { // last, since the sender is then barred
		proof := b.Confession()
		list = append(list, volley{"Proof that holds, and is stored", [][]byte{message.Encode(must(proof, proof.Verify(p)))}})
	}
	return list
}

// found starts a pool in which one region's agent has a process of its own.
func found(binary string, regions []*grid.Region, alone int) *cluster {
	c := &cluster{dir: must(os.MkdirTemp("", "frames-")), specs: map[string]launch.Spec{}, running: map[string]*launch.Process{}}
	ports := must(launch.FreePorts(2*replicas + len(regions)))
	at := ports.Addresses
	c.pool = must(folder.Init(c.dir, folder.InitOptions{
		Name: "frames", Regions: regions, Replicas: replicas, Settings: pool.Settings{DeadlineMs: 60_000, MaxAbsent: 1},
		Addresses: func(n int) (listen, public, api string) { return at[n-1], at[n-1], at[replicas+n-1] },
		AgentAPI:  func(region int) string { return at[2*replicas+region-1] },
	}))
	for _, spec := range launch.Plan(c.dir, c.pool.Current(), len(regions), alone) {
		spec.Binary = binary
		c.specs[spec.Name] = spec
		c.start(spec.Name)
	}
	time.Sleep(3 * settle)
	return c
}

func (c *cluster) start(name string) { c.running[name] = must(launch.Start(c.specs[name])) }

func (c *cluster) stop(name string) {
	c.running[name].Kill()
	delete(c.running, name)
}

func (c *cluster) party(p pool.Party) *folder.Party { return must(folder.Open(folder.Dir(c.dir, p))) }

// measure restarts a victim, sends it some frames, and returns by how much its peak has risen.
func (c *cluster) measure(from, to pool.Party, frames [][]byte, unfinished ...[]byte) (grewMB float64) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c.stop(to.String())
	c.start(to.String())
	time.Sleep(settle)
	link, hangUp := c.link(ctx, from, to)
	defer hangUp()
	go func() {
		for _, err := link.Receive(); err == nil; _, err = link.Receive() {
		}
	}()
	pid := c.running[to.String()].PID()
	const resetPeak = "5" // or the peak might be that of the start
	must(0, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte(resetPeak), 0))
	before := memoryMB(pid, "VmRSS")
	for i, frame := range unfinished { // each has begun when a more urgent lane overtakes it
		link.Post(frame, outbox.Route{Lane: outbox.Evidence - outbox.Lane(i)})
		time.Sleep(time.Millisecond)
	}
	for _, frame := range frames {
		if !link.Post(frame, outbox.Route{Lane: outbox.Bulk}) {
			log.Panic("the victim has closed the link")
		}
	}
	for before, last := -1.0, 0.0; before != last; before, last = last, readMB(pid) {
		time.Sleep(settle)
	}
	return memoryMB(pid, "VmHWM") - before
}

// hasNamed reports whether a victim has logged a proof against the sender. From then on it ignores
// that sender, and the figures would say little.
func (c *cluster) hasNamed(victim, sender pool.Party) bool {
	return regexp.MustCompile(`event\W+proved.*party\W+` + sender.String() + `\b`).Match(must(os.ReadFile(c.specs[victim.String()].Log)))
}

// link dials a replica, or waits at a replica's address for an agent to dial.
func (c *cluster) link(ctx context.Context, from, to pool.Party) (link *transport.Link, hangUp func()) {
	own, victim := c.party(from), c.pool.Current().Member(to)
	if to.IsReplica() {
		link = must(transport.Dial(ctx, victim.Address, own.Keys[0].Link, victim.Keys.Link, generous))
		return link, link.Close
	}
	ctx, cancel := context.WithCancel(ctx)
	links, ended, listener := make(chan *transport.Link, 1), make(chan error), must(net.Listen("tcp", own.Config.Listen))
	go func() {
		identity := func() ed25519.PrivateKey { return own.Keys[0].Link }
		accept := func(key transport.Key) bool { return key == victim.Keys.Link }
		ended <- transport.Serve(ctx, listener, transport.NewLobby(64), identity, accept, func(transport.Key) transport.Limits { return generous }, func(l *transport.Link) {
			if !l.IsVisit() {
				links <- l
				<-ctx.Done()
			}
		})
	}()
	return <-links, func() { cancel(); <-ended }
}

// figure reads one of the kernel's figures for a process.
func figure(pid int, file, name string) (value float64) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file)))), name+":")
	must(fmt.Sscan(rest, &value))
	return value
}

func memoryMB(pid int, name string) float64 { return figure(pid, "status", name) * 1024 / 1e6 }

// readMB is how many whole megabytes a process has read.
func readMB(pid int) float64 { return float64(int(figure(pid, "io", "rchar") / 1e6)) }
