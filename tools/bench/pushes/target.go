package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"vouch/internal/cli/cluster"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/access"
)

// A target is a cluster of one binary.
type target struct {
	cluster.Manifest
	binary, dir string
	client      *http.Client
	programs    []*exec.Cmd // `vouch up`, and then any collectors
}

// A cost has seconds of CPU time.
type cost struct {
	servers, gateway, own float64
	samples               float64
	took, ack             time.Duration
}

func (t *target) start(ctx context.Context, port int, secure bool) (err error) {
	if t.dir, err = os.MkdirTemp("", "pushes"); err != nil {
		return err
	}
	data := filepath.Join(t.dir, "data")
	if err := t.launch("up", "--dir", data, fmt.Sprint("--port=", port), fmt.Sprint("--secure=", secure)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for len(t.Push) == 0 {
		if !pause.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%s has not started on port %d: %w", t.binary, port, err)
		}
		t.Manifest, err = cluster.ReadManifest(data)
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 1024}
	t.client = &http.Client{Transport: transport}
	if secure {
		credentials, err := access.Load(filepath.Join(t.Credentials, "write"))
		if err != nil {
			return err
		}
		t.client.Transport = credentials.Transport(transport)
		transport.TLSClientConfig.VerifyConnection = nil // That asks for a server. The gateway's certificate is still checked.
	}
	return nil
}

func (t *target) launch(args ...string) error {
	program := exec.Command(t.binary, args...)
	err := program.Start()
	if err == nil {
		t.programs = append(t.programs, program)
	}
	return err
}

func (t *target) stop() {
	for _, program := range slices.Backward(t.programs) {
		program.Process.Signal(os.Interrupt)
		program.Wait()
	}
	os.RemoveAll(t.dir)
}

// during returns what the processes spend while some work runs.
func (t *target) during(work func()) cost {
	began, before := time.Now(), t.spent()
	work()
	after := t.spent()
	return cost{servers: after.servers - before.servers, gateway: after.gateway - before.gateway, own: after.own - before.own, took: time.Since(began)}
}

func (t *target) spent() (c cost) {
	for _, p := range t.Processes {
		if p.Role == "server" {
			c.servers += secondsOf(p.Pid)
		} else {
			c.gateway += secondsOf(p.Pid)
		}
	}
	for _, collector := range t.programs[1:] {
		c.own += secondsOf(collector.Process.Pid)
	}
	return c
}

func secondsOf(pid int) float64 {
	process, _ := procfs.NewProc(pid)
	stat, _ := process.Stat() // One that has died makes its cost negative.
	return stat.CPUTime()
}

// expect checks that the samples have arrived, by a query whose answer is one number.
func (t *target) expect(ctx context.Context, query string, want int) error {
	output, err := exec.CommandContext(ctx, t.binary, "query", query, "--server", t.Query[0], "--min-coverage=0", "--json").CombinedOutput()
	if err != nil || !bytes.Contains(output, fmt.Appendf(nil, `"%d"`, want)) {
		return fmt.Errorf("%s is not %d: %.1000s", query, want, output)
	}
	return nil
}
