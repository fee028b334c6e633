// Command line is the network of a whole-pool folder, for the benchmark of catching up. It
// puts the drill's proxy at the replicas' addresses, with lines of 100 and 10 Mbit/s and round
// trips of 40 ms. Each replica must have been told to listen somewhere else.
//
// If a liar is named, that replica does its part in every interval, but fills its line to the
// last replica with forged history. On SIGTERM the command prints the megabytes of history that
// the last replica was sent by the others, and by the liar.
//
//	line POOL [LIAR]
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A plot watches the history that goes to the victim, and forges the liar's.
type plot struct {
	liar, victim        pool.Party
	honestBytes, forged atomic.Int64
	victimHolds         atomic.Uint64 // the last interval in its ledger

	// These belong to the link from the liar to the victim.
	claimed uint64 // the interval that the liar's process has been told
	batchAt time.Time
}

func main() {
	if len(os.Args) < 2 || len(os.Args) > 3 {
		log.Fatal("usage: line POOL [LIAR]")
	}
	dir := os.Args[1]
	roster := must(folder.OpenPool(dir)).Current()
	p := &plot{victim: pool.Replica(len(roster.Replicas))}
	if len(os.Args) == 3 {
		p.liar = pool.Replica(must(strconv.Atoi(os.Args[2])))
	}
	config := proxy.Config{
		Network: workload.Network{AgentRTTMS: 40, ReplicaRTTMS: 40, AgentMbitS: 10, ReplicaMbitS: 100},
		Agents:  len(roster.Agents), WiresFile: filepath.Join(dir, "wires"), Tap: p.tap,
	}
	keys := map[pool.Party]pool.Keyring{}
	for _, m := range roster.Members() {
		party := must(folder.Open(folder.Dir(dir, m.Party)))
		keys[m.Party] = party.Keys
		if m.Party.IsReplica() {
			config.Fronts, config.Backends = append(config.Fronts, m.Address), append(config.Backends, party.Config.Listen)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	network := must(proxy.Start(config, proxy.NewKeys(roster, keys)))
	<-ctx.Done()
	network.Close()
	fmt.Println(float64(p.honestBytes.Load())/1e6, float64(p.forged.Load())/1e6)
}

func (p *plot) tap(f proxy.Frame, forward func(proxy.Frame)) {
	name := message.PeekName(f.Data)
	switch {
	case name == "Learned" && f.From == p.victim && f.To == p.liar:
		p.victimHolds.Store(decode(f.Data).(*message.Learned).Committed)
		return // the victim's true answers would slow the liar down
	case name == "Records" && f.To == p.victim && f.From == p.liar:
		p.forged.Add(int64(len(f.Data)))
		f.Data = p.forge(f.Data, forward)
	case name == "Records" && f.To == p.victim:
		p.honestBytes.Add(int64(len(f.Data)))
	}
	forward(f)
}

// forge raises a price in each outcome of a batch, which only checking it can show. It tells the
// liar's own process that the victim has taken the batch, so that the next follows at once. When
// that process has nothing left to send, it is told where the victim really stands.
func (p *plot) forge(frame []byte, forward func(proxy.Frame)) []byte {
	batch := decode(frame).(*message.Records)
	holds := p.victimHolds.Load()
	if holds > p.claimed || time.Since(p.batchAt) > limits.Retry {
		p.claimed = holds
	}
	for _, o := range batch.Outcomes {
		if o.Saved() {
			o.Parts[0].Outputs.Prices[0].LMP++
		}
		p.claimed, p.batchAt = max(p.claimed, o.Last()), time.Now()
	}
	answer := &message.Learned{Committed: p.claimed}
	forward(proxy.Frame{From: p.victim, To: p.liar, Data: message.Encode(answer), Forged: true})
	return message.Encode(batch)
}

func decode(frame []byte) message.Message {
	return must(message.Decode(frame, pool.ReplicaRole, pool.ReplicaRole))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
