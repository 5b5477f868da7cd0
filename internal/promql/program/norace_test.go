//go:build !race

package program_test

const underRace = false
