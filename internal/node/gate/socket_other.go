//go:build !linux

package gate

import "net"

// descriptorLimit is what Go raises a process to on macOS.
func descriptorLimit() int { return 10240 }

// DeferAccept does nothing but on Linux.
func DeferAccept(net.Listener) {}

// LimitUnsent does nothing but on Linux.
func LimitUnsent(net.Conn, int) {}

func hasUnsent(net.Conn) bool { return false }
