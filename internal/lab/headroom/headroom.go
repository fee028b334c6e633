// Package headroom is imported, for its effect alone, by tests that keep little and make much garbage.
// Go would collect theirs after every 4 MB, and spend up to half of their processor time on that.
package headroom

// Ballast is never touched, so it takes no memory. The collector counts it as kept, and allows as much more garbage.
var Ballast = make([]byte, 64<<20)
