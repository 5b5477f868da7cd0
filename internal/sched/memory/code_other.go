//go:build !linux

package memory

import "context"

// ShedCode needs Linux.
func ShedCode(context.Context) {}

// JoinPages needs Linux.
func JoinPages(context.Context, Size) {}
