//go:build !linux

package cluster

import "syscall"

// tether leaves the child in this process's group, so that at least a closed terminal ends both.
func tether() *syscall.SysProcAttr { return nil }
