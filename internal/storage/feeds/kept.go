package feeds

import (
	"sync"

	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/program"
	"vouch/internal/promql/recent"
)

// These are in milliseconds.
const (
	// keptIdle is how long what is kept of a producer lasts unused.
	keptIdle = 6 * 60_000
	// recentRest is how long a producer goes without recent samples, once there was no room for them.
	recentRest = 2 * 60_000
)

// A Desk says whose programs and recent samples a task uses. Binding a view copies a producer's whole program, and a new window or
// grid refills its store. So the views that anybody can add have desks of their own, and the plan's steps never pay for them.
type Desk uint8

// The desks.
const (
	ForPlan Desk = iota
	ForHeldSteps
	ForBuilds // most of whose views are never followed, and so need no recent samples
	desks
)

// A desk is one of those in a lineage.
type desk struct {
	mu   sync.Mutex // guards the rest, and is held while the samples are read
	refs []storage.SeriesRef
	kept kept
}

// kept is what saves work on one lineage of a producer's series from one task to the next. The zero value has nothing.
type kept struct {
	program  program.Program
	bound    [6]uint64          // hashes of the last few lists of units that it has had all the views of
	lookedIn int64              // the period in which it was last rid of retired views
	expected []partial.Expected // nil until its collector's partials are looked at
	usedAt   int64              // 0 unless it is in Feeds.keeping

	recent    recent.Store
	position  uint64 // that the store is true of
	restUntil int64
	bytes     int64 // for which the store counts
}

// ColumnBytes is the memory of the samples that are kept from one step to the next.
func (f *Feeds) ColumnBytes() int64 { return f.columnBytes.Load() }

func (f *Feeds) recount(k *kept) {
	if bytes := int64(k.recent.Bytes()); bytes != k.bytes {
		f.columnBytes.Add(bytes - k.bytes)
		k.bytes = bytes
	}
}

// use notes that a desk has something kept. The caller holds its lock.
func (f *Feeds) use(d *desk) {
	if d.kept.usedAt == 0 {
		f.keeping.Store(d, nil)
	}
	d.kept.usedAt = max(1, f.Clock())
}

// drop frees that. The caller holds the lock too.
func (f *Feeds) drop(d *desk) {
	f.columnBytes.Add(-d.kept.bytes)
	d.kept = kept{}
	f.keeping.Delete(d)
}

// dropAll frees what is kept of a lineage that has ended. The sweep frees the desks that are in use.
func (f *Feeds) dropAll(l *lineage) {
	for i := range l.desks {
		if d := &l.desks[i]; d.mu.TryLock() {
			f.drop(d)
			d.mu.Unlock()
		}
	}
}

// sweepKept frees what no task has used lately: its producer or lineage has ended, or another replica computes.
func (f *Feeds) sweepKept(clock int64) {
	for key := range f.keeping.Range {
		d := key.(*desk)
		if !d.mu.TryLock() {
			continue
		}
		if k := &d.kept; k.usedAt < clock-keptIdle {
			f.drop(d)
		} else if k.recent.Earliest() < clock-keptIdle {
			k.recent.Empty()
			f.recount(k)
		}
		d.mu.Unlock()
	}
}

// offerRecent gives a pass the lineage's recent samples, as they are at the task's position, if it can use them.
func (e *Evaluator) offerRecent(pass *program.Pass) {
	k := &e.desk.kept
	t := e.task
	if !t.Follows || e.lineage.private || t.Position < k.position || e.Clock() < k.restUntil {
		return
	}
	if k.recent.Version() != 0 {
		late, known := e.changeLog.of([]Feeder{{Producer: e.producer.index}}, Search{After: k.position, Last: t.Position, Through: k.recent.Through()})
		if !known || e.cfg.Roster.Retains(k.position) != nil {
			k.recent.Empty()
		} else if len(late) > 0 {
			k.recent.Rewind(late[0].First)
		}
	}
	k.position = t.Position
	others := e.ColumnBytes() - k.bytes
	room := t.Limits.ColumnBytes
	if t.Desk != ForPlan {
		room -= room / 4
	}
	if k.bytes > 0 || others < room/10*9 { // A tenth of the room is left for the stores that exist to grow in.
		pass.Recent = &k.recent
		pass.Room = int(room - others)
	}
}

// settleRecent comes after that pass.
func (e *Evaluator) settleRecent() {
	k := &e.desk.kept
	if k.recent.HasFailed() {
		k.recent.Empty()
		k.restUntil = e.Clock() + recentRest
	}
	e.recount(k)
}
