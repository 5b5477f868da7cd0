package cluster

import "syscall"

// tether keeps a terminal's Ctrl-C from the child, so that children can be stopped in order,
// and has the kernel kill it if this process is killed first.
func tether() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
