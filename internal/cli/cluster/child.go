package cluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// A child is a process that this one started.
type child struct {
	Process
	cmd  *exec.Cmd
	done chan struct{} // closed once it has ended
}

func (p Process) logPath() string { return p.Dir + ".log" }

func spawn(p Process) (*child, error) {
	if err := os.MkdirAll(p.Dir, 0o755); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(p.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, tether()
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("cannot start %s: %w", p.Name, err)
	}
	p.Pid = cmd.Process.Pid
	return &child{Process: p, cmd: cmd, done: make(chan struct{})}, nil
}

// stop asks the child to end, and kills it if it has not within timeout. Signals to a child that
// has ended already fail, harmlessly.
func (c *child) stop(timeout time.Duration) (killed bool) {
	c.cmd.Process.Signal(syscall.SIGTERM)
	c.cmd.Process.Signal(syscall.SIGCONT) // in case it was paused
	kill := time.AfterFunc(timeout, func() { c.cmd.Process.Kill() })
	<-c.done
	return !kill.Stop()
}

// wasRemoved reports whether a server has ended because it is no longer a member. It says so whether it knew at its start or learned it then.
func (c *child) wasRemoved() bool {
	return c.Role == Server && c.cmd.ProcessState.Exited() && strings.Contains(c.lastWords(), "removed from the cluster")
}

// lastWords is the last line of the child's log, which says why it ended if it chose to.
func (c *child) lastWords() string {
	log, err := os.Open(c.logPath())
	if err != nil {
		return ""
	}
	defer log.Close()
	log.Seek(-2048, io.SeekEnd) // Fails on a shorter log, which is then read whole.
	tail, _ := io.ReadAll(log)
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}
