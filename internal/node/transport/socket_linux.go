package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

func rawSocket(conn net.Conn) syscall.RawConn {
	if s, ok := conn.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

// awaitWritable waits until the socket is below its limit on unsent bytes, or
// closed. A write would not wait for that: Linux goes on adding to its last
// segment, up to 64 kB, which is over a second on a thin link.
func awaitWritable(conn net.Conn) {
	if raw := rawSocket(conn); raw != nil {
		_ = raw.Write(func(fd uintptr) bool { // if it is closed, the write says so
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
			return ready > 0 || err != nil
		})
	}
}

func stateOf(conn net.Conn) (s tcpState) {
	if raw := rawSocket(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) { // a closed socket has nothing in flight
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				s = tcpState{inFlight: info.Unacked > 0, unsent: info.Notsent_bytes > 0, backingOff: info.Retransmits > 0}
			}
		})
	}
	return s
}
