//go:build !linux

package transport

import "net"

// Elsewhere, what waits in the kernel is bounded only by the outbox's window,
// and a link that has fallen silent is dialled again at its idle timeout.

func awaitWritable(net.Conn) {}

func resendSoon(net.Conn) {}

func stateOf(net.Conn) tcpState { return tcpState{} }
