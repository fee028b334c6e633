// Package search visits every state that a model can reach, and checks its
// properties in each.
package search

import (
	"fmt"
	"slices"
)

// A Model is a finite state machine. S is a state, K is the same state packed
// so that states which differ only in the names of parties are equal, and M is
// a move, which is printed in a run.
type Model[S any, K comparable, M fmt.Stringer] interface {
	Start() S
	// Next calls f with each state that one move leads to. f must not keep it.
	Next(s *S, f func(*S, M))
	Pack(*S) K
	Unpack(*K) S
}

// A Result says how many states were visited, and gives a shortest run to a
// state that breaks each property. A property with no run holds.
type Result struct {
	States int
	Runs   map[string][]string
}

// All searches breadth first. It stops early only if every property has broken.
func All[S any, K comparable, M fmt.Stringer](m Model[S, K, M], properties map[string]func(*S) bool) Result {
	start := m.Start()
	queue, parent := []K{m.Pack(&start)}, []int32{-1}
	seen := map[K]struct{}{queue[0]: {}}
	runs := map[string][]string{}
	for n := 0; n < len(queue) && len(runs) < len(properties); n++ {
		s := m.Unpack(&queue[n])
		for name, holds := range properties {
			if runs[name] != nil || holds(&s) {
				continue
			}
			var path []K
			for i := int32(n); i > 0; i = parent[i] {
				path = append(path, queue[i])
			}
			runs[name] = replay(m, path)
		}
		m.Next(&s, func(t *S, _ M) {
			k := m.Pack(t)
			if _, ok := seen[k]; !ok {
				seen[k] = struct{}{}
				queue, parent = append(queue, k), append(parent, int32(n))
			}
		})
	}
	return Result{len(queue), runs}
}

// replay finds the moves along a path, which is given from its end. It works on
// states that have not been packed, so that each party keeps its name.
func replay[S any, K comparable, M fmt.Stringer](m Model[S, K, M], path []K) []string {
	s, run := m.Start(), []string{"start"}
	for _, k := range slices.Backward(path) {
		from, found := s, false
		m.Next(&from, func(t *S, move M) {
			if !found && m.Pack(t) == k {
				s, found, run = *t, true, append(run, move.String())
			}
		})
	}
	return run
}
