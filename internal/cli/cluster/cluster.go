package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/client"
	"vouch/internal/wire/access"
)

// A Cluster is running processes. One that dies is reported, and not restarted.
type Cluster struct {
	Manifest

	dir      string
	log      *slog.Logger
	lock     fileutil.Releaser
	children []*child
	died     chan *child // has room for all
	stopping atomic.Bool
	waiters  sync.WaitGroup
}

// Start starts a cluster, or resumes the one in cfg.Dir, and returns once it answers. The caller
// must Stop it.
func Start(ctx context.Context, cfg Config, log *slog.Logger) (_ *Cluster, err error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(cfg.hostBinary()); err != nil && cfg.Hosts > 0 {
		return nil, fmt.Errorf("--hosts needs %s; build it with: go build -o bin/ ./cmd/... ", cfg.hostBinary())
	}
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(cfg.Dir, 0o755); err != nil {
		return nil, fmt.Errorf("cannot use --dir: %w", err)
	}
	lock, _, err := fileutil.Flock(filepath.Join(cfg.Dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w); stop the `vouch up` that runs there, or choose another --dir", cfg.Dir, err)
	}
	m := cfg.manifest()
	c := &Cluster{Manifest: m, dir: cfg.Dir, log: log, lock: lock, died: make(chan *child, len(m.Processes))}
	if err := c.start(ctx, cfg); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, cfg Config) error {
	if err := checkFree(cfg.Ports()); err != nil {
		return err
	}
	if err := cfg.claim(); err != nil {
		return err
	}
	client, err := c.secure()
	if err != nil {
		return err
	}
	starting, ctx := errgroup.WithContext(ctx)
	first, admin := c.Query[0], c.FolderOf(access.ForRole(access.Admin)) // The other goroutine changes the manifest.
	starting.Go(func() error { return c.foundIfNew(ctx, first, admin) })
	starting.Go(func() error { return c.startInStages(ctx, client) })
	return starting.Wait()
}

func (c *Cluster) foundIfNew(ctx context.Context, server, credentials string) error {
	mark := filepath.Join(c.dir, newFile)
	if _, err := os.Stat(mark); err != nil {
		return nil
	}
	admin, err := access.Load(credentials)
	if err == nil {
		_, err = client.New(server, admin).Init(ctx, func(error) {})
	}
	if err != nil {
		return fmt.Errorf("cannot found the cluster: %w", err)
	}
	return os.Remove(mark)
}

func (c *Cluster) startInStages(ctx context.Context, client *http.Client) error {
	for _, stage := range []struct {
		role string
		urls *[]string
	}{{Server, &c.Query}, {Gateway, &c.Push}, {Host, new([]string)}} {
		if err := c.spawnAll(stage.role); err != nil {
			return err
		}
		for _, url := range slices.Clone(*stage.urls) {
			if err := c.await(ctx, client, url); err != nil {
				return err
			}
		}
	}
	return nil
}

// Announce writes cluster.json. Other programs wait for that file, so every URL in it must be listening by then.
func (c *Cluster) Announce() error { return c.Manifest.write(c.dir) }

// checkFree gives the processes of a cluster that was just killed a moment to let go. One that was syncing
// to a busy disk can take seconds.
func checkFree(ports []int) error {
	deadline := time.Now().Add(5 * time.Second)
	for len(ports) > 0 {
		l, err := net.Listen("tcp", loopback(ports[0]))
		switch {
		case err == nil:
			l.Close()
			ports = ports[1:]
		case time.Now().After(deadline):
			return fmt.Errorf("port %d is not free (%w); stop what uses it, or choose another --port", ports[0], errors.Unwrap(err))
		default:
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

func (c *Cluster) spawnAll(role string) error {
	for i, p := range c.Processes {
		if p.Role != role {
			continue
		}
		child, err := spawn(p)
		if err != nil {
			return err
		}
		c.Processes[i], c.children = child.Process, append(c.children, child)
		c.waiters.Go(func() {
			child.cmd.Wait() // The outcome is in ProcessState.
			close(child.done)
			if !c.stopping.Load() {
				c.died <- child
			}
		})
	}
	return nil
}

// await returns once the process at url is ready. Replaying a long log takes as long as it takes,
// so there is no limit, only a word now and then.
func (c *Cluster) await(ctx context.Context, client *http.Client, url string) error {
	poll := time.NewTicker(50 * time.Millisecond)
	remind := time.NewTicker(15 * time.Second)
	defer poll.Stop()
	defer remind.Stop()
	for slices.Contains(slices.Concat(c.Query, c.Push), url) {
		unready := askReady(ctx, client, url)
		if unready == nil {
			break
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case child := <-c.died:
			if child.wasRemoved() && len(c.Query) > 1 {
				c.log.Info("leaving out a server that was removed from the cluster", "name", child.Name)
				c.leaveOut(child.Name)
				continue
			}
			return fmt.Errorf("%s ended while the cluster was starting (%s). %s ends with: %s",
				child.Name, child.cmd.ProcessState, child.logPath(), child.lastWords())
		case <-remind.C:
			c.log.Info("still waiting for a process to be ready", "url", url, "why", unready, "logs", c.dir)
		case <-poll.C:
		}
	}
	return nil
}

// askReady says why a process is not ready, if that is so.
func askReady(ctx context.Context, client *http.Client, url string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/-/ready", nil)
	if err != nil {
		return err
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	var failure struct{ Error string }
	_ = json.NewDecoder(resp.Body).Decode(&failure) // The status will do.
	return errors.New(cmp.Or(failure.Error, resp.Status))
}

// Watch reports the processes that die, until ctx ends.
func (c *Cluster) Watch(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case child := <-c.died:
			c.log.Warn("a process died; run its argv from cluster.json to bring it back",
				"name", child.Name, "pid", child.Pid, "how", child.cmd.ProcessState.String(), "log", child.logPath())
		}
	}
}

// Stop ends the processes that Start started: senders first, so that they can hand over what
// they hold.
func (c *Cluster) Stop() {
	c.stopping.Store(true)
	for _, role := range []string{Host, Gateway, Server} {
		var stopped sync.WaitGroup
		for _, child := range c.children {
			if child.Role == role {
				stopped.Go(func() {
					if child.stop(20 * time.Second) {
						c.log.Warn("a process did not stop in time, and was killed", "name", child.Name, "pid", child.Pid)
					}
				})
			}
		}
		stopped.Wait()
	}
	c.waiters.Wait()
	c.lock.Release()
}
