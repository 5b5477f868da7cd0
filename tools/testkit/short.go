package testkit

import (
	"flag"
	"os"
	"slices"
	"testing"
)

// RunShorter is a TestMain that adds some flags under -short, such as one for fewer seeds. Flags that were given win.
func RunShorter(m *testing.M, flags ...string) {
	flag.Parse()
	if testing.Short() {
		_ = flag.CommandLine.Parse(slices.Concat(flags, os.Args[1:])) // It exits on an error.
	}
	m.Run()
}
