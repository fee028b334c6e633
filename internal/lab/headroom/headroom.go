// Package headroom is imported, for its effect alone, by tests that keep little and make much garbage.
// Go would collect theirs after every 4 MB, and spend up to half of their processor time on that.
package headroom

import "runtime"

// Ballast is never touched, so it takes no memory. The collector counts it as kept, and allows as much more garbage.
var Ballast = make([]byte, 64<<20)

// A test keeps a profile of its memory unasked, and each collection walks all of that. To get one, give -memprofilerate too.
func init() { runtime.MemProfileRate = 0 }
