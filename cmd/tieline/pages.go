package main

// pageAgents asks for huge pages under the usual heap of some agents. A lone one has too little to repay the memory.
func pageAgents(agents int) {
	const bytesPerAgent = 16 << 20
	if agents > 1 {
		preferHugePages(agents * bytesPerAgent)
	}
}

// pageReplica does the same for the replica of so many agents.
func pageReplica(agents int) {
	const bytesPerAgent = 600_000
	preferHugePages(agents * bytesPerAgent)
}
