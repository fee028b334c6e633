// Package headroom is imported, for its effect alone, by tests that keep little and make much garbage.
// Go would collect theirs after every 4 MB, and spend up to half of their processor time on that.
package headroom

// ballast is never touched, so it takes no memory. The collector counts it as kept, and allows as much more garbage.
var ballast []byte

func init() { ballast = make([]byte, 64<<20) }
