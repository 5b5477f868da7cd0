// Package fleet runs one machine's share of the hosts, does to them what a run's schedule says,
// and writes down what became of their samples.
package fleet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/world"
)

// A Machine is some hosts, each with a folder in Dir.
type Machine struct {
	Dir   string
	Hosts []world.Host
}

func (m Machine) dirOf(h world.Host) string   { return filepath.Join(m.Dir, h.Name) }
func (m Machine) pidFile(h world.Host) string { return m.dirOf(h) + ".pid" }

// Supervise keeps the hosts running until ctx ends, up to `together` of them in a process. Those that a
// run kills, and those that it freezes, have processes of their own. argv is followed by the indexes of a process's hosts.
func (m Machine) Supervise(ctx context.Context, argv []string, together int, spread time.Duration) error {
	if err := os.MkdirAll(m.Dir, 0o755); err != nil {
		return err
	}
	byFate := map[[2]bool][]world.Host{}
	for _, h := range m.Hosts {
		fate := [2]bool{h.Dies(), h.Restarts()}
		byFate[fate] = append(byFate[fate], h)
	}
	var groups [][]world.Host
	for _, hosts := range byFate {
		groups = slices.AppendSeq(groups, slices.Chunk(hosts, together))
	}
	all, ctx := errgroup.WithContext(ctx)
	for i, hosts := range groups {
		all.Go(func() error {
			for wait := spread * time.Duration(i) / time.Duration(len(groups)); pause.For(ctx, wait); wait = time.Second {
				if err := m.runOnce(ctx, hosts, argv); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func (m Machine) runOnce(ctx context.Context, hosts []world.Host, argv []string) error {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	for _, h := range hosts {
		cmd.Args = append(cmd.Args, strconv.Itoa(h.Index))
	}
	h := hosts[0] // A process goes by the name of its first host.
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	if err := os.WriteFile(m.pidFile(h), []byte(strconv.Itoa(cmd.Process.Pid)), 0o644); err != nil {
		cmd.Process.Kill()
	}
	err := cmd.Wait()
	os.Remove(m.pidFile(h))
	if status, _ := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != syscall.SIGKILL {
		fmt.Fprintf(os.Stderr, "%s ended unasked: %v\n", h.Name, err)
	}
	return nil
}

// pid is 0 unless the host is the first of a process that is running.
func (m Machine) pid(h world.Host) int {
	text, _ := os.ReadFile(m.pidFile(h))
	pid, _ := strconv.Atoi(string(text))
	return pid
}

func (m Machine) signal(signal syscall.Signal, chosen func(world.Host) bool) {
	for _, h := range m.Hosts {
		if pid := m.pid(h); pid > 0 && chosen(h) {
			syscall.Kill(pid, signal)
		}
	}
}
