package memnet

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func connected(t *testing.T) (dialled, accepted net.Conn) {
	n := new(Network)
	l := must(n.Listen("127.0.0.1:0"))
	defer l.Close()
	return must(n.Dial(t.Context(), l.Addr().String())), must(l.Accept())
}

func TestAllThatIsWrittenBeforeACloseArrivesInOrderAndLater(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		writer, reader := connected(t)
		sent, began := make([]byte, 3*bufferBytes+1), time.Now()
		rand.Read(sent)
		go func() {
			must(writer.Write(sent))
			writer.Close()
		}()
		if got := must(io.ReadAll(reader)); !bytes.Equal(got, sent) || time.Since(began) < delay {
			t.Errorf("%d of %d bytes came, after %v", len(got), len(sent), time.Since(began))
		}
	})
}

func TestDeadlinesEndAReadAndAWriteThatNobodyAnswers(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c, _ := connected(t)
		c.SetDeadline(time.Now().Add(time.Hour))
		if n, err := c.Write(make([]byte, 2*bufferBytes)); n != bufferBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("it wrote %d bytes: %v", n, err)
		}
		c.SetDeadline(time.Time{})
		time.AfterFunc(time.Hour, func() { c.SetReadDeadline(time.Now()) })
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("a read that was under way ended with", err)
		}
	})
}

func TestAPortHasOneListenerAndRefusesOnceThatHasClosed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		n := new(Network)
		address := n.Addresses(1)[0]
		l := must(n.Listen(address))
		if _, err := n.Listen(address); !errors.Is(err, syscall.EADDRINUSE) {
			t.Error("a second listener:", err)
		}
		neverAccepted := must(n.Dial(t.Context(), address))
		l.Close()
		if _, err := neverAccepted.Read(make([]byte, 1)); err != io.EOF {
			t.Error("a connection that was waiting:", err)
		}
		if _, err := n.Dial(t.Context(), address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Error("a later dial:", err)
		}
		must(n.Listen(address))
	})
}
