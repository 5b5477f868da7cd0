//go:build race

package program_test

// The race detector turns off some ways of avoiding allocation.
const underRace = true
