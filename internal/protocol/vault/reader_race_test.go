package vault

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
)

func TestAReaderServesManyCallersInAnyOrder(t *testing.T) {
	s := newStage(t, 3, 4)
	var writes []Ref
	var want []map[string][]byte
	for i := range 40 {
		writes = append(writes, s.put(fmt.Sprint("plan/", i%7), fmt.Appendf(nil, "%3000d", i)))
		want = append(want, must(s.agents[0].archive().At(writes[i])))
	}
	r := &Reader{Archive: s.agents[0].archive()}
	var callers sync.WaitGroup
	for seed := range uint64(4) {
		callers.Go(func() {
			for _, i := range rand.New(rand.NewPCG(seed, 1)).Perm(len(writes)) {
				got, err := r.At(writes[i])
				if !reflect.DeepEqual(got, want[i]) {
					t.Errorf("the map after write %d differs: %v", i, err)
				}
				for _, value := range got {
					clear(value)
				}
			}
		})
	}
	callers.Wait()
}
