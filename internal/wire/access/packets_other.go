//go:build !linux

package access

func cork(uintptr)   {}
func uncork(uintptr) {}
