package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"vouch/tools/faults/load"
	"vouch/tools/faults/record"
)

// floodCommand is how a scenario has its child send one flood.
const floodCommand = "flood"

// floods come from a process of their own. Thousands of busy goroutines would keep those that time the
// cluster's answers from running, for seconds.
var floods = map[string]func(context.Context, *load.Load){
	"queries":    func(ctx context.Context, l *load.Load) { l.FloodQueries(ctx, 24*time.Second) },
	"dashboards": func(ctx context.Context, l *load.Load) { l.OpenDashboards(ctx, 1600) },
	"writes":     func(ctx context.Context, l *load.Load) { l.FloodWrites(ctx, 1000, 100, 50, 20*time.Second) },
	"storm":      func(ctx context.Context, l *load.Load) { l.FloodWrites(ctx, 3000, 10, 2000, 20*time.Second) },
}

// startFlood starts one of the floods, and returns what waits for its end.
func (s *stage) startFlood(name string) (wait func()) {
	cmd := exec.CommandContext(s.ctx, "/proc/self/exe", floodCommand, name, s.recordPath(), strings.Join(s.load.Servers(), ","), strings.Join(s.gateways, ","))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var output strings.Builder
	cmd.Stderr = &output
	started := cmd.Start()
	return func() {
		if err := errors.Join(started, cmd.Wait()); err != nil {
			s.err = errors.Join(s.err, fmt.Errorf("the flood of %s failed: %w: %s", name, err, &output))
		}
	}
}

func flood(ctx context.Context, args []string) error {
	if len(args) != 4 || floods[args[0]] == nil {
		return errors.New("give a flood's name, the record, the servers and the gateways")
	}
	w, err := record.Open(args[1])
	if err != nil {
		return err
	}
	floods[args[0]](ctx, load.New(strings.Split(args[2], ","), strings.Split(args[3], ","), nil, w))
	return w.Close()
}
