package launch

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

// cores is how many this process was given, whether or not it has since kept to fewer.
var cores = runtime.GOMAXPROCS(0)

// Groups fills processes with regions, in their order. Those that are to be
// alone are then taken out into processes of their own, and no other moves.
func Groups(regions []int, perProcess int, alone ...int) (groups [][]int) {
	for chunk := range slices.Chunk(regions, perProcess) {
		var rest []int
		for _, region := range chunk {
			if slices.Contains(alone, region) {
				groups = append(groups, []int{region})
			} else {
				rest = append(rest, region)
			}
		}
		if len(rest) > 0 {
			groups = append(groups, rest)
		}
	}
	return groups
}

// ExtraThreads is how many more threads an agent can use if its region has so many buses.
func ExtraThreads(buses int) int {
	const busesEach, most = 2000, 6
	return min(buses/busesEach, most)
}

// replicaThreads is about a replica's part of the machine, since all of them work at the same moments. Only
// the long jobs of a large grid repay waking more.
func replicaThreads(r *pool.Roster) int {
	const least, busesEach = 8, 4000
	buses := 0
	for _, m := range r.Agents {
		buses += len(m.Territory.Buses)
	}
	return min(max(cores/len(r.Replicas)+buses/busesEach, least), cores)
}

// Plan lists the processes of a whole-pool folder: the replicas, then the
// agents, as Groups divides them. Logs go to dir/logs.
func Plan(dir string, r *pool.Roster, agentsPerProcess int, alone ...int) []Spec {
	var specs []Spec
	add := func(name, command string, members ...*pool.Member) {
		spec := Spec{Name: name, Args: []string{command}, Log: filepath.Join(dir, "logs", name+".log")}
		for _, m := range members {
			spec.Args = append(spec.Args, folder.Dir(dir, m.Party))
		}
		specs = append(specs, spec)
	}
	for _, m := range r.Replicas {
		add(m.Party.String(), "coordinator", m)
		if os.Getenv("GOMAXPROCS") == "" {
			specs[len(specs)-1].Env = []string{fmt.Sprint("GOMAXPROCS=", replicaThreads(r))}
		}
	}
	// Each process would take itself for alone on the machine, and its idle
	// threads would spin on cores that the others need.
	threads := max(2, 5*cores*agentsPerProcess/len(r.Agents))
	var regions []int
	for _, m := range r.Agents {
		regions = append(regions, m.Party.ID)
	}
	groups := Groups(regions, agentsPerProcess, alone...)
	for _, regions := range groups {
		var group []*pool.Member
		buses := 0
		for _, region := range regions {
			m := r.Member(pool.Agent(region))
			group, buses = append(group, m), max(buses, len(m.Territory.Buses))
		}
		name := group[0].Party.String()
		if len(group) > 1 {
			name = fmt.Sprintf("agents-%d-%d", group[0].Party.ID, group[len(group)-1].Party.ID)
		}
		add(name, "agent", group...)
		specs[len(specs)-1].Crowd = float64(len(groups)) / float64(cores)
		if os.Getenv("GOMAXPROCS") == "" {
			specs[len(specs)-1].Env = []string{fmt.Sprint("GOMAXPROCS=", min(threads, len(group)+1)+min(ExtraThreads(buses), cores-1))}
		}
	}
	return specs
}
