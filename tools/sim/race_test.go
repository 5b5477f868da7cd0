//go:build race

package sim

// The race detector makes a seed several times slower, and has nothing to find in one goroutine.
const defaultSeeds = 40
