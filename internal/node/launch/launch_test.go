package launch

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The test program stands in for tieline, in the role that this variable names.
const roleVariable = "LAUNCH_TEST_ROLE"

func TestMain(m *testing.M) {
	switch os.Getenv(roleVariable) {
	case "":
		os.Exit(m.Run())
	case "refuse":
		fmt.Println("starting\nthe port is taken")
		os.Exit(1)
	case "parent":
		if _, err := Start(role("stubborn", os.Args[1])); err != nil {
			panic(err)
		}
	case "stubborn":
		signal.Ignore(syscall.SIGTERM)
		fallthrough
	case "serve":
		l, err := net.Listen("tcp", os.Args[1])
		for err == nil {
			var conn net.Conn
			if conn, err = l.Accept(); err == nil {
				fmt.Fprintln(conn, os.Getpid())
				conn.Close()
			}
		}
		panic(err)
	}
	time.Sleep(time.Hour)
}

func role(name string, args ...string) Spec {
	return Spec{Name: name, Args: args, Env: []string{roleVariable + "=" + name}}
}

func reserve(t *testing.T, n int) []string {
	ports, err := FreePorts(n)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return ports.Addresses
}

func start(t *testing.T, spec Spec) *Process {
	p, err := Start(spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

// server is the process that answers at an address, or 0.
func server(address string) (pid int) {
	if conn, err := net.Dial("tcp", address); err == nil {
		fmt.Fscan(conn, &pid)
		conn.Close()
	}
	return pid
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("never happened:", what)
		}
	}
}

func TestChildDiesWithAKilledParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ties a child to its parent")
	}
	address := reserve(t, 1)[0]
	parent := start(t, role("parent", address))
	eventually(t, "the grandchild serves", func() bool { return server(address) != 0 })
	parent.Kill()
	eventually(t, "the grandchild dies", func() bool { return server(address) == 0 })
}

func TestStopEndsAChildThatIsPausedAndIgnoresIt(t *testing.T) {
	address := reserve(t, 1)[0]
	p := start(t, role("stubborn", address))
	eventually(t, "it serves", func() bool { return server(address) == p.PID() })
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if StopAll(50*time.Millisecond, nil, p); server(address) != 0 || p.Signal(syscall.SIGCONT) != nil {
		t.Error("it is not gone")
	}
}

func TestKilledChildIsRestartedAndNoneOutlivesSupervise(t *testing.T) {
	address := reserve(t, 1)[0]
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- Supervise(ctx, []Spec{role("serve", address)}, func(*Process) {}) }()
	last := 0
	for i := range 3 {
		if i > 0 {
			syscall.Kill(last, syscall.SIGKILL)
		}
		eventually(t, "a new child serves", func() bool {
			pid := server(address)
			if pid == 0 || pid == last {
				return false
			}
			last = pid
			return true
		})
	}
	stop()
	if err := <-done; err != nil || server(address) != 0 {
		t.Errorf("a child is left, or: %v", err)
	}
}

func TestChildThatCannotStartStopsTheRestAndSaysWhy(t *testing.T) {
	address, refuser := reserve(t, 1)[0], role("refuse")
	refuser.Log = filepath.Join(t.TempDir(), "logs", "refuse.log")
	err := Supervise(t.Context(), []Spec{role("serve", address), refuser}, func(*Process) {})
	if err == nil || !strings.HasSuffix(err.Error(), "): the port is taken") || server(address) != 0 {
		t.Errorf("a child is left, or the error is %v", err)
	}
}

func TestPortsForOutgoingConnectionsAreTriedLast(t *testing.T) {
	const low, high = 16384, 32767
	ports := candidates(fmt.Sprintf("%d\t%d\n", low, high))
	if last := ports[len(ports)-(high-low+1):]; last[0] != low || !slices.IsSorted(last) || last[len(last)-1] != high {
		t.Errorf("the last ports to be tried run from %d to %d", last[0], last[len(last)-1])
	}
	if got := len(candidates("1024 65535")); got != len(ports) {
		t.Errorf("a range that covers every port leaves %d to try", got)
	}
}

func TestReservedPortsAreNotHandedOutTwice(t *testing.T) {
	// Unreserved, this many draws would all but certainly meet.
	var all []string
	for range 100 {
		all = append(all, reserve(t, 8)...)
	}
	if slices.Sort(all); len(slices.Compact(all)) != 800 {
		t.Error("a port was handed out twice")
	}
}
