// Package guard decides when a member of the log may start its NATS server.
//
// Raft assumes that a member never forgets. One that returns with an empty, old
// or damaged disk can elect a peer that lags, and acknowledged entries are then
// replaced. So a member starts only on one of two grounds:
//
//   - A barrier: its peers have committed in every Raft group without it. They
//     then hold all that it ever confirmed, and what it forgot no longer matters.
//     A disk that is in any doubt is set aside and rebuilt from them.
//   - Witnesses, when no barrier can pass: its files are the originals, pass
//     their checksums, and no member of a majority has seen it at a higher count
//     than the one on its disk.
//
// Members count up once a second and tell each other, over a port of their own.
// They pass on the newest layout too, so one that was away learns who its peers
// are now before it asks them. A new member is simply one with an empty disk.
// The limits of this are in journal/log.md.
package guard

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"vouch/internal/log/shardlog/layout"
	"vouch/internal/log/shardlog/natsdisk"
)

// Config describes one member's guard.
type Config struct {
	Name   string
	Dir    string
	Listen string // Unused without peers.
	TLS    *tls.Config
	Logger *slog.Logger
	// Layout is where to start from, unless the disk or a peer has a newer one.
	Layout layout.Layout
	// OnLayout is told of the first layout and each newer one, in order. It must not block.
	OnLayout func(layout.Layout)
	// Addr says where a member's guard listens.
	Addr func(layout.Member) (string, error)
	// Barrier commits something in every Raft group. It is called for a peer,
	// and only between Started and the next Admit.
	Barrier func(context.Context) error
	// Force makes the first Admit pass unasked, with the disk as it is.
	Force bool
}

// Guard speaks for one member, from before its NATS server starts until Close.
// Admit and Tick must not overlap.
type Guard struct {
	cfg     Config
	client  *http.Client
	server  *http.Server
	serving sync.WaitGroup

	saving sync.Mutex // Held through a write of the ledger, so that a slow disk does not block mu.

	mu      sync.Mutex // Guards the fields below.
	ledger  ledger
	running bool
	holed   bool
}

// DataDir is where, inside a member's directory, its NATS server keeps its files.
func DataDir(dir string) string { return filepath.Join(dir, "data") }

// FoundingFile is where a member notes which founding, or restore, its log follows on from.
func FoundingFile(dir string) string { return filepath.Join(DataDir(dir), "founding") }

// Open inspects the member's disk and starts to answer its peers.
func Open(cfg Config) (*Guard, error) {
	if err := os.MkdirAll(cfg.Dir, 0o750); err != nil {
		return nil, fmt.Errorf("cannot create the log's directory: %w", err)
	}
	l, err := readLedger(cfg.Dir)
	if err != nil {
		return nil, err
	}
	members := cfg.Layout.Names()
	// Once the cluster has changed, the list that a member is started with is only a way to find it.
	changed := max(l.Layout.Version, cfg.Layout.Version) > 0 && min(len(l.Members), len(members)) > 1
	if l.Name != "" && (l.Name != cfg.Name || !changed && !slices.Equal(l.Members, members)) {
		return nil, fmt.Errorf("%s belongs to %q of %q, not to %q of %q; restore those names, or use an empty directory",
			cfg.Dir, l.Name, l.Members, cfg.Name, members)
	}
	l.Name = cfg.Name
	if cfg.Layout.Version >= l.Layout.Version {
		l.Layout, l.Members = cfg.Layout, members
	}
	if l.Seen == nil {
		l.Seen = map[string]uint64{}
	}
	g := &Guard{cfg: cfg, ledger: l}
	cfg.OnLayout(l.Layout)
	if err := g.inspect(); err != nil {
		return nil, err
	}
	if err := g.listen(); err != nil {
		return nil, err
	}
	return g, nil
}

// Close stops answering peers.
func (g *Guard) Close() {
	g.server.Close()
	g.serving.Wait()
	g.client.CloseIdleConnections()
}

// inspect checks the files of the stopped server. It fails if this process lacks the means to look, which says
// nothing about them: taken for damage on most members at once, that would hold them all back for good.
func (g *Guard) inspect() error {
	g.saving.Lock() // Or a write under way would bring the former condition back.
	defer g.saving.Unlock()
	data := DataDir(g.cfg.Dir)
	isCut, raftErr := natsdisk.CheckRaft(data, g.ledger.Marks)
	streamErr := natsdisk.CheckStreams(data, g.alone())
	for _, lack := range []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		if err := errors.Join(raftErr, streamErr); errors.Is(err, lack) {
			return fmt.Errorf("cannot check the log's files: %w", err)
		}
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	if raftErr != nil {
		g.cfg.Logger.Error("the log's disk is damaged", "err", raftErr)
		g.ledger.Disk = damaged
	} else if isCut && g.ledger.Disk == sound {
		g.ledger.Disk = cut
	}
	if streamErr != nil {
		g.cfg.Logger.Error("a replica of the log is damaged", "err", streamErr)
		g.holed = true
	}
	return nil
}

// Started says that the member's NATS server is up, and can pass barriers.
func (g *Guard) Started() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running = true
}

// FirstBoot says whether, as far as this member has heard, the cluster has never been ready for appends.
func (g *Guard) FirstBoot() bool { return !g.report().Formed }

// Holed says whether the member has a hole that no rebuild has mended yet.
func (g *Guard) Holed() bool { return g.report().Holed }

// Formed must return before the member's first append. From then on, empty disks
// are no longer taken for a first boot.
func (g *Guard) Formed(ctx context.Context, marks natsdisk.Marks) error {
	if err := g.save(func(l *ledger) { l.Formed, l.Marks = true, marks }); err != nil {
		return err
	}
	return g.announce(ctx)
}

// Advice is what a running member should do about holes in its replicas and its peers'.
type Advice struct {
	StepDown bool // As a leader, it would pass the hole on to whoever catches up.
	Rebuild  bool // It can be spared now: stop the server and call Admit.
	Calm     bool // No member is missing or has a hole.
}

// Tick raises the member's count, records how far its Raft logs reach, and tells
// its peers. Once holed has been true, it stays so until the member is rebuilt.
func (g *Guard) Tick(ctx context.Context, marks natsdisk.Marks, holed bool) (Advice, error) {
	err := g.save(func(l *ledger) { l.Count, l.Marks = l.Count+1, marks })
	g.mu.Lock()
	g.holed = g.holed || holed
	g.mu.Unlock()
	v := g.exchange(ctx, pathReport)
	return Advice{StepDown: v.self.Holed && v.hasWholePeer(), Rebuild: v.self.Holed && v.mayRebuild(), Calm: v.calm()}, err
}

// save writes a changed ledger, and only then lets peers hear of the change.
func (g *Guard) save(change func(*ledger)) error {
	g.saving.Lock()
	defer g.saving.Unlock()
	g.mu.Lock()
	next := g.ledger
	next.Seen = maps.Clone(next.Seen)
	g.mu.Unlock()

	change(&next)
	next.Seen[next.Name] = max(next.Seen[next.Name], next.Count)
	if err := next.write(g.cfg.Dir); err != nil {
		return fmt.Errorf("cannot write the guard's ledger: %w", err)
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	next.adopt(g.ledger.Layout) // What was heard during the write.
	next.learn(g.ledger.Formed, g.ledger.Seen)
	g.ledger = next
	return nil
}

func (l *ledger) learn(formed bool, seen map[string]uint64) {
	l.Formed = l.Formed || formed
	for _, name := range l.Members {
		l.Seen[name] = max(l.Seen[name], seen[name])
	}
}

func (g *Guard) report() report {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.ledger
	r := report{Name: l.Name, Members: l.Layout.Voters(), Layout: l.Layout, Disk: l.Disk, Holed: g.holed, Running: g.running, Formed: l.Formed, Seen: maps.Clone(l.Seen)}
	founding, _ := os.ReadFile(FoundingFile(g.cfg.Dir)) // There is none before the first start.
	r.Founding = string(founding)
	if isWhole(r) && l.Seen[l.Name] > l.Count {
		r.Disk = old
	}
	return r
}

// hear takes in a peer's report.
func (g *Guard) hear(r report) error {
	if !r.Layout.Knows(g.cfg.Name) && r.Layout.Version >= g.layout().Version {
		return fmt.Errorf("%q has the members %q, without %q; give all the same list, or let it join", r.Name, r.Layout.Names(), g.cfg.Name)
	}
	if g.layout().Member(r.Name) != nil {
		g.Adopt(r.Layout)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	ours := g.ledger.Layout
	if r.Name == g.cfg.Name || !ours.Knows(r.Name) || r.Layout.Version == ours.Version && !slices.Equal(r.Layout.Names(), ours.Names()) {
		return fmt.Errorf("%q has the members %q, but %q has %q; give all the same list, or let the new one join", r.Name, r.Layout.Names(), g.cfg.Name, ours.Names())
	}
	g.ledger.learn(r.Formed, r.Seen)
	return nil
}

// Adopt takes a committed layout, if it is newer. It reaches the disk with the next tick.
func (g *Guard) Adopt(next layout.Layout) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ledger.adopt(next) {
		g.cfg.OnLayout(next)
	}
}

func (l *ledger) adopt(next layout.Layout) bool {
	if next.Version <= l.Layout.Version {
		return false
	}
	l.Layout, l.Members = next, next.Names()
	return true
}

func (g *Guard) layout() layout.Layout {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.ledger.Layout
}

func (g *Guard) alone() bool { return len(g.cfg.Layout.Members) == 1 }
