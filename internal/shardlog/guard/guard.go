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
// The limits of this are in journal/log.md.
package guard

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"vouch/internal/shardlog/natsdisk"
)

// Config describes one member's guard.
type Config struct {
	Name   string
	Dir    string
	Listen string            // Unused without peers.
	Peers  map[string]string // The address of every other member's guard, by name.
	TLS    *tls.Config
	Logger *slog.Logger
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
	members []string // Sorted.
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

// Open inspects the member's disk and starts to answer its peers.
func Open(cfg Config) (*Guard, error) {
	if err := os.MkdirAll(cfg.Dir, 0o750); err != nil {
		return nil, fmt.Errorf("cannot create the log's directory: %w", err)
	}
	l, err := readLedger(cfg.Dir)
	if err != nil {
		return nil, err
	}
	members := append(slices.Collect(maps.Keys(cfg.Peers)), cfg.Name)
	slices.Sort(members)
	if l.Name != "" && (l.Name != cfg.Name || !slices.Equal(l.Members, members)) {
		return nil, fmt.Errorf("%s belongs to %q of %q, not to %q of %q; restore those names, or use an empty directory",
			cfg.Dir, l.Name, l.Members, cfg.Name, members)
	}
	l.Name, l.Members = cfg.Name, members
	if l.Seen == nil {
		l.Seen = map[string]uint64{}
	}
	g := &Guard{cfg: cfg, members: members, ledger: l}
	g.inspect()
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

// inspect checks the files of the stopped server.
func (g *Guard) inspect() {
	g.saving.Lock() // Or a write under way would bring the former condition back.
	defer g.saving.Unlock()
	data := DataDir(g.cfg.Dir)
	isCut, raftErr := natsdisk.CheckRaft(data, g.ledger.Marks)
	streamErr := natsdisk.CheckStreams(data)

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
}

// Started says that the member's NATS server is up, and can pass barriers.
func (g *Guard) Started() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running = true
}

// Formed must return before the member's first append. From then on, empty disks
// are no longer taken for a first boot.
func (g *Guard) Formed(ctx context.Context, marks natsdisk.Marks) error {
	if err := g.save(func(l *ledger) { l.Formed, l.Marks = true, marks }); err != nil {
		return err
	}
	return g.announce(ctx)
}

// Advice is what a running member should do about a hole in its replicas.
type Advice struct {
	StepDown bool // As a leader, it would pass the hole on to whoever catches up.
	Rebuild  bool // It can be spared now: stop the server and call Admit.
}

// Tick raises the member's count, records how far its Raft logs reach, and tells
// its peers. Once holed has been true, it stays so until the member is rebuilt.
func (g *Guard) Tick(ctx context.Context, marks natsdisk.Marks, holed bool) (Advice, error) {
	err := g.save(func(l *ledger) { l.Count, l.Marks = l.Count+1, marks })
	g.mu.Lock()
	g.holed = g.holed || holed
	g.mu.Unlock()
	v := g.exchange(ctx, pathReport)
	return Advice{StepDown: v.self.Holed && v.hasWholePeer(), Rebuild: v.self.Holed && v.mayRebuild()}, err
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
	next.learn(g.ledger.Formed, g.ledger.Seen) // What was heard during the write.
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
	r := report{Name: l.Name, Members: l.Members, Disk: l.Disk, Holed: g.holed, Running: g.running, Formed: l.Formed, Seen: maps.Clone(l.Seen)}
	if isWhole(r) && l.Seen[l.Name] > l.Count {
		r.Disk = old
	}
	return r
}

// hear takes in a peer's report.
func (g *Guard) hear(r report) error {
	if _, ok := g.cfg.Peers[r.Name]; !ok || !slices.Equal(r.Members, g.members) {
		return fmt.Errorf("%q has the members %q, but %q has %q; give all the same list", r.Name, r.Members, g.cfg.Name, g.members)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ledger.learn(r.Formed, r.Seen)
	return nil
}
