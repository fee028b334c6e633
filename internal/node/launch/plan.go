package launch

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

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
// agents and then any standbys, as Groups divides them. Logs go to dir/logs.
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
	groups := slices.Concat(memberGroups(r.Agents, agentsPerProcess, alone), memberGroups(r.Standbys, agentsPerProcess, alone))
	for _, group := range groups {
		buses := 0
		for _, m := range group {
			buses = max(buses, len(m.Territory.Buses))
		}
		name := group[0].Party.String()
		if len(group) > 1 {
			name = fmt.Sprintf("%s-%d", strings.Replace(name, "-", "s-", 1), group[len(group)-1].Party.ID)
		}
		add(name, "agent", group...)
		specs[len(specs)-1].Crowd = float64(len(groups)) / float64(cores)
		if os.Getenv("GOMAXPROCS") == "" {
			specs[len(specs)-1].Env = []string{fmt.Sprint("GOMAXPROCS=", min(threads, len(group)+1)+min(ExtraThreads(buses), cores-1))}
		}
	}
	return specs
}

// memberGroups is Groups for one copy of each of some regions.
func memberGroups(members []*pool.Member, perProcess int, alone []int) (groups [][]*pool.Member) {
	var regions []int
	byRegion := map[int]*pool.Member{}
	for _, m := range members {
		regions, byRegion[m.Party.ID] = append(regions, m.Party.ID), m
	}
	for _, regions := range Groups(regions, perProcess, alone...) {
		var group []*pool.Member
		for _, region := range regions {
			group = append(group, byRegion[region])
		}
		groups = append(groups, group)
	}
	return groups
}
