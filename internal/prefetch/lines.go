//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines asks for each cache line of so many bytes, and for at least one.
//
//go:noescape
func lines(start unsafe.Pointer, bytes uintptr)
