//go:build !linux

package wal

// fileIdentity is unknown here, so only the counts can expose a restored copy.
func fileIdentity(string) string { return "" }
