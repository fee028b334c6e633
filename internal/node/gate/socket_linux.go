package gate

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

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
func LimitUnsent(conn net.Conn, bytes int) { setOption(conn, unix.TCP_NOTSENT_LOWAT, bytes) }

// hasUnsent says whether the kernel holds bytes that it has not yet sent.
func hasUnsent(conn net.Conn) bool {
	var bytes uint32
	control(conn, func(fd int) { bytes, _ = unix.IoctlGetUint32(fd, unix.SIOCOUTQNSD) }) // 0 if it is closed
	return bytes > 0
}

// setOption ignores failure: these options help, but no bound rests on them.
func setOption(socket any, option, value int) {
	control(socket, func(fd int) { _ = syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, option, value) })
}

// control calls use with a socket's descriptor, unless the socket is closed.
func control(socket any, use func(fd int)) {
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}
