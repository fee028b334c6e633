//go:build race

package parallel

// lookCost is how many times as long a look takes under the race detector. Without it, each wait would burn some 20 ms.
const lookCost = 100
