//go:build !linux

package rawstore

const uncached = 0
