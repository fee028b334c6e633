// Vault times how long a pool of real processes takes to confirm its operators' inputs, with all the replicas up and
// with one killed, and shows a replica's memory as the vaults grow. It ends by reading every region's last write back
// on an empty disk. Run it on Linux:
//
//	go build -o /tmp/tieline ./cmd/tieline && go run ./bench/vault -binary /tmp/tieline
//
// The targets are for 400 agents on 32 quiet cores.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"tieline.dev/tieline/internal/lab/live"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

var (
	binary  = flag.String("binary", "tieline", "the program to time")
	agents  = flag.Int("agents", 400, "how many regions")
	rttMs   = flag.Float64("rtt-ms", 40, "the round trip between an agent and a replica; between replicas it is half")
	samples = flag.Int("samples", 10, "how many times each row is played")
	growth  = flag.Int("growth", 300, "how many writes each region makes between two readings of the memory")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "vault:", err)
		os.Exit(1)
	}
}

// planned is the interval that every write is for. None opens while the benchmark runs.
const planned = 1000

type bench struct {
	*live.Pool
	writes []int // by each region's place
}

func run(ctx context.Context) error {
	w, err := synth.Generate(synth.Options{Buses: *agents * 9000 / 400, Regions: *agents, Intervals: 1, Seed: 1})
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "bench-vault-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	p := live.New(live.Options{
		Binary: *binary, Dir: dir, Regions: w.Base(), Replicas: 3, AgentsPerProcess: 10,
		Settings: pool.Settings{StartMs: time.Now().Add(24 * time.Hour).UnixMilli(), PeriodMs: 300_000},
		Network:  workload.Network{AgentRTTMS: *rttMs, ReplicaRTTMS: *rttMs / 2},
	})
	defer p.Close()
	if err := p.Launch(ctx); err != nil {
		return err
	}
	b := &bench{p, make([]int, *agents)}
	fmt.Printf("%d agents, %g ms\n\n%-44s %7s %7s %7s\n", *agents, *rttMs, "seconds to a 204", "median", "longest", "target")
	if err := b.time(ctx, "all replicas up", 300*time.Millisecond); err != nil {
		return err
	}
	b.Kill(pool.Replica(3))
	if err := b.time(ctx, "a replica away", 2*time.Second); err != nil {
		return err
	}
	if err := b.Start(pool.Replica(3)); err != nil {
		return err
	}
	if err := b.grow(ctx); err != nil {
		return err
	}
	return b.readBack(ctx)
}

// loads are all of a region's, and differ with each write.
func (b *bench) loads(i int) (loads []grid.Load) {
	for _, bus := range b.Regions[i].Buses {
		loads = append(loads, grid.Load{Bus: bus.ID, MW: float64(int(bus.LoadMW)) + float64(b.writes[i])/1024})
	}
	return loads
}

// write has some regions write at once, and returns how long each waited.
func (b *bench) write(ctx context.Context, first, count int) ([]time.Duration, error) {
	waits, began := make([]time.Duration, count), time.Now()
	return waits, parallel.Each(count, count, func(k int) error {
		i := (first + k) % len(b.Regions)
		b.writes[i]++
		err := b.Operator(b.Regions[i].ID).PutInputs(ctx, planned, grid.Inputs{Loads: b.loads(i)})
		waits[k] = time.Since(began)
		return err
	})
}

func (b *bench) time(ctx context.Context, state string, target time.Duration) error {
	for _, count := range []int{*agents, 1} {
		var all []time.Duration
		for sample := range *samples {
			sleep.For(ctx, time.Duration(sample)*130*time.Millisecond) // so that they fall at different points of a beat
			waits, err := b.write(ctx, sample, count)
			if err != nil {
				return err
			}
			all = append(all, waits...)
		}
		slices.Sort(all)
		longest, verdict := all[len(all)-1], "met"
		if longest > target {
			verdict = "MISSED"
		}
		fmt.Printf("%-44s %7.3f %7.3f %7.1f %s\n", fmt.Sprintf("%d writing at once, %s", count, state),
			all[len(all)/2].Seconds(), longest.Seconds(), target.Seconds(), verdict)
	}
	return nil
}

var resident = regexp.MustCompile(`VmRSS:\s*(\d+) kB`)

func (b *bench) grow(ctx context.Context) error {
	fmt.Printf("\n%-20s %12s %12s\n", "replica 1", "vaults, MB", "memory, MB")
	for stage := range 4 {
		for range min(stage, 1) * *growth {
			if _, err := b.write(ctx, 0, *agents); err != nil {
				return err
			}
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.Process(pool.Replica(1)).PID()))
		if err != nil {
			return err
		}
		memoryKB, _ := strconv.Atoi(string(resident.FindSubmatch(status)[1]))
		var vaultBytes int64
		files, _ := filepath.Glob(filepath.Join(folder.Dir(b.Dir, pool.Replica(1)), "data", "vault-*"))
		for _, name := range files {
			if info, err := os.Stat(name); err == nil {
				vaultBytes += info.Size()
			}
		}
		label := fmt.Sprint(slices.Min(b.writes), " writes each")
		fmt.Printf("%-20s %12.1f %12.1f\n", label, float64(vaultBytes)/1e6, float64(memoryKB)*1024/1e6)
	}
	return nil
}

func (b *bench) readBack(ctx context.Context) error {
	for _, r := range b.Regions {
		b.Kill(pool.Agent(r.ID))
		for _, name := range []string{"data", "inputs"} {
			if err := os.RemoveAll(filepath.Join(folder.Dir(b.Dir, pool.Agent(r.ID)), name)); err != nil {
				return err
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	began := time.Now()
	for _, r := range b.Regions {
		if err := b.Start(pool.Agent(r.ID)); err != nil {
			return err
		}
	}
	for i, r := range b.Regions {
		if err := b.AwaitReady(ctx, pool.Agent(r.ID)); err != nil {
			return err
		}
		read, err := b.Operator(r.ID).Inputs(ctx, planned)
		if err != nil {
			return err
		}
		if read.Given == nil || !slices.Equal(read.Given.Loads, b.loads(i)) {
			return fmt.Errorf("region %d has lost its last write", r.ID)
		}
	}
	fmt.Printf("\nOn empty disks, all the agents had their last writes back in %.1f s.\n", time.Since(began).Seconds())
	return nil
}
