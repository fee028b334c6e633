package main

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under so much of the heap, which many systems give only on request. A party wakes
// for a moment at a time, so it spends much on page faults and on walking page tables, above all in a virtual machine.
//
// Go has no setting for that. So the heap is grown by memory that is never touched, and the advice outlasts its release.
// It grows in pieces, since Go clears the whole of an allocation if any of that has been used before.
func preferHugePages(bytes int) {
	const pieceBytes = 4 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // a refusal costs only time
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
