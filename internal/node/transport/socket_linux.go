package transport

import (
	"net"
	"syscall"
	"time"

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

// resendSoon shortens TCP's wait before it sends a lost packet again. Most messages fit in a packet
// or two, so nothing follows them that would reveal a loss, and among hundreds of agents some packet
// is lost in every round. Linux has had these options since 6.15. No bound rests on them.
func resendSoon(conn net.Conn) {
	if raw := rawSocket(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(resendMargin.Microseconds()))
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US, int(resendMargin.Microseconds()/2))
		})
	}
}

func stateOf(conn net.Conn) (s tcpState) {
	if raw := rawSocket(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) { // a closed socket has nothing in flight
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				s = tcpState{inFlight: info.Unacked > 0, unsent: info.Notsent_bytes > 0, backingOff: info.Retransmits > 0}
				s.resent = info.Total_retrans
				s.roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
			}
		})
	}
	return s
}
