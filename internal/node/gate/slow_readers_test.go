package gate

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// readSlowly sends a large answer to a guest on a slow line, and fails if the guest is cut off.
func readSlowly(ctx context.Context, p *Port, name string, bytes, bytesPerSecond int) error {
	near, far := net.Pipe()
	c := p.newConn(ctx, near)
	c.name = name
	var reading sync.WaitGroup
	defer reading.Wait()
	defer c.Close()
	reading.Go(func() {
		for err := error(nil); err == nil; time.Sleep(time.Second / 10) {
			_, err = io.CopyN(io.Discard, far, int64(bytesPerSecond/10))
		}
	})
	ctx = context.WithValue(ctx, connKey{}, c)
	defer Release(ctx)
	answer, err := Work(ctx, func() ([]byte, error) {
		time.Sleep(answerGrace / 20) // so the last to get a place waits for its turn for longer than the grace
		return make([]byte, bytes), nil
	})
	if err == nil {
		_, err = c.Write(answer)
	}
	return err
}

func TestSlowReadersDoNotCutEachOtherOff(t *testing.T) {
	for _, names := range []int{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			p := NewPort(maxPlaces, nil)
			var readers sync.WaitGroup
			for i := range 100 {
				readers.Go(func() {
					if err := readSlowly(t.Context(), p, fmt.Sprint(i%names), 450_000, 30_000); err != nil {
						t.Errorf("of %d names, reader %d: %v", names, i, err)
					}
				})
			}
			readers.Wait()
		})
	}
}

func TestReadersThatTrickleCannotKeepEveryPlace(t *testing.T) {
	for name, longest := range map[string]time.Duration{"another": answerGrace, "trickler": deadlockGraces * answerGrace} {
		crowd := largeAnswers
		if name == "another" {
			crowd *= 2 // so some of them are ahead in the queue
		}
		synctest.Test(t, func(t *testing.T) {
			p := NewPort(maxPlaces, nil)
			ctx, stop := context.WithCancel(t.Context())
			var tricklers sync.WaitGroup
			for range crowd {
				tricklers.Go(func() { readSlowly(ctx, p, "trickler", 1<<20, pieceBytes/2) })
			}
			time.Sleep(2 * time.Second)
			began := time.Now()
			if err := readSlowly(ctx, p, name, 100, 1e6); err != nil || time.Since(began) > longest+time.Second {
				t.Errorf("%s waited for %v: %v", name, time.Since(began), err)
			}
			stop()
			tricklers.Wait()
		})
	}
}
