package gate

import (
	"math"
	"net"
	"syscall"
)

const tcpNotSentLowWater = 25 // TCP_NOTSENT_LOWAT, which package syscall lacks

func descriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024 // the usual default
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// DeferAccept has the kernel keep a new connection until its first bytes have
// come. One that says nothing then costs no descriptor for several seconds, and
// one that does can be judged at once.
func DeferAccept(l net.Listener) {
	setOption(l, syscall.TCP_DEFER_ACCEPT, int(headerTimeout.Seconds()))
}

// LimitUnsent makes a write wait while this many bytes are still to be sent.
func LimitUnsent(conn net.Conn, bytes int) { setOption(conn, tcpNotSentLowWater, bytes) }

// setOption ignores failure: these options help, but no bound rests on them.
func setOption(socket any, option, value int) {
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, option, value) })
		}
	}
}
