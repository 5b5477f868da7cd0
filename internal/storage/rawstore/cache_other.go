//go:build !linux

package rawstore

const uncached = 0

func (*stored) willRead(_, _ int64) {}
