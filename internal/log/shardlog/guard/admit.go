package guard

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"vouch/internal/sched/pause"
)

const (
	pollInterval = 100 * time.Millisecond
	// grace is how long a sound member waits for all peers before a majority will do.
	grace = 2 * time.Second
	// barrierTimeout leaves time for an election.
	barrierTimeout = 4 * time.Second
	// complainEvery spaces the log lines of a member that is held back.
	complainEvery = 10 * time.Second
)

// ErrRemoved says that the cluster has removed this member.
var ErrRemoved = errors.New("this server was removed from the cluster; to bring the machine back, join it under a new name with an empty folder")

// Admit returns when the member, whose NATS server must be stopped, may start it.
// The data directory may have been set aside by then.
func (g *Guard) Admit(ctx context.Context) error {
	g.mu.Lock()
	again := g.running
	g.running = false
	g.mu.Unlock()
	for again {
		err := g.inspect()
		if again = err != nil; again {
			g.cfg.Logger.Warn("held back from the log", "why", err)
			if !pause.For(ctx, time.Second) {
				return err
			}
		}
	}
	defer func() { g.cfg.Force = false }()

	rebuild, err := g.awaitGrounds(ctx)
	if err != nil {
		return err
	}
	if rebuild {
		if err := g.setAside(); err != nil {
			return fmt.Errorf("cannot set the log's old data aside: %w", err)
		}
	}
	err = g.save(func(l *ledger) {
		if rebuild || l.Disk != sound {
			l.Marks = nil
		}
		l.Disk, l.Count = sound, max(l.Count, l.Seen[l.Name])+1
	})
	if err != nil {
		return err
	}
	// Whatever disk the member had before this start must from now on be known as old.
	return g.announce(ctx)
}

func (g *Guard) awaitGrounds(ctx context.Context) (rebuild bool, err error) {
	if g.cfg.Force {
		g.cfg.Logger.Warn("joining the log by force; acknowledged entries may be lost", "disk", g.exchange(ctx, pathReport).self.Disk)
		return false, nil
	}
	if g.alone() {
		if r := g.report(); r.Disk == damaged || r.Holed {
			return false, fmt.Errorf("the log in %s is damaged and has no other copy; restore it, or force the start and lose the damaged part", g.cfg.Dir)
		}
		return false, nil
	}
	began, complained := time.Now(), time.Now().Add(grace-complainEvery)
	for {
		v := g.exchange(ctx, pathReport)
		if v.self.Layout.HasRemoved(g.cfg.Name) {
			return false, ErrRemoved
		}
		if v.self.Formed && v.barrierPossible() && g.passBarrier(ctx, v) {
			foreign := v.countPeers(func(p report) bool { return p.Running && p.Founding != "" && p.Founding != v.self.Founding }) >= v.majority()
			return foreign || v.self.Disk != sound || v.self.Holed && v.hasWholePeer(), nil
		}
		if v.mayJoin(time.Since(began) > grace) {
			return v.self.Formed && !isWhole(v.self), nil
		}
		why := fmt.Errorf("its disk is %s; of %d peers, %d answer and %d run; start the others, or force the join if their disks are lost",
			v.self.Disk, v.others(), len(v.peers), v.countPeers(isRunning))
		if time.Since(complained) > complainEvery {
			g.cfg.Logger.Warn("held back from the log", "why", why)
			complained = time.Now()
		}
		if !pause.For(ctx, pollInterval) {
			return false, fmt.Errorf("%s is held back from the log: %v: %w", g.cfg.Name, why, ctx.Err())
		}
	}
}

// passBarrier asks one of the running peers for a barrier.
func (g *Guard) passBarrier(ctx context.Context, v view) bool {
	peer := v.peers[rand.N(len(v.peers))]
	for !peer.Running {
		peer = v.peers[rand.N(len(v.peers))]
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if _, err := g.call(ctx, *v.self.Layout.Member(peer.Name), pathBarrier); err != nil {
		g.cfg.Logger.Info("the log's barrier did not pass", "peer", peer.Name, "err", err)
		return false
	}
	return true
}

// announce returns once a majority has this member's report on disk.
func (g *Guard) announce(ctx context.Context) error {
	for {
		if v := g.exchange(ctx, pathRemember); v.ownVote()+len(v.peers) >= v.majority() || g.cfg.Force {
			return nil
		}
		if !pause.For(ctx, pollInterval) {
			return fmt.Errorf("cannot reach a majority of the log's members: %w", ctx.Err())
		}
	}
}

// setAside keeps the data that a rebuild replaces, in place of what the last one kept.
func (g *Guard) setAside() error {
	data, aside := DataDir(g.cfg.Dir), filepath.Join(g.cfg.Dir, "replaced")
	g.cfg.Logger.Warn("rebuilding the log from its peers", "disk", g.report().Disk, "replaced", aside)
	if _, err := os.Stat(data); err == nil {
		if err := os.RemoveAll(aside); err != nil {
			return err
		}
		if err := os.Rename(data, aside); err != nil {
			return err
		}
	}
	g.mu.Lock()
	g.holed = false
	g.mu.Unlock()
	return syncDir(g.cfg.Dir)
}
