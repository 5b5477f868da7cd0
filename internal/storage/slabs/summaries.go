package slabs

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"vouch/internal/promql/plan"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/feeds"
	"vouch/internal/wire/batch"
)

// Summaries are those of one shard. The goroutine that applies the log talks only to their Feeds. Any goroutine may call the rest.
type Summaries struct {
	*feeds.Feeds
	roster *rosterview.View

	version  atomic.Uint64 // of the plan
	copying  atomic.Bool   // another replica is the writer
	tended   atomic.Bool   // somebody keeps asking for work
	resuming atomic.Bool   // see Resuming
	help     atomic.Pointer[Help]
	counts   counts

	served     atomic.Uint64
	stepped    atomic.Pointer[Stepped]
	hidesFirst atomic.Bool // see TellsFirst
	woken      [kinds]chan struct{}
	wants      wants
	heldLook   heldLook
	builds     builds
	outbox     outbox
	doingAll   sync.Mutex

	heldServed   atomic.Uint64 // the position of the last round of held views
	roundAwaited atomic.Bool   // by a reader that has found too much to mend

	checked atomic.Uint64 // only the editor moves it, once it has pinned what does not hold there
	editor  editor        // its lock is taken before the next

	mu       sync.RWMutex // guards the rest, and each view
	views    views
	stale    []*view // they may have pinned steps
	schedule schedule
	versions versionQueue
	inUse    []plan.ID // that the writer is yet to be told of
}

// New returns empty summaries for a shard that stands at a position.
func New(cfg feeds.Config, position uint64, clock int64) *Summaries {
	s := &Summaries{Feeds: feeds.New(cfg, position, clock), roster: cfg.Roster}
	s.checked.Store(position)
	s.editor = editor{s: s, sweptAt: clock}
	s.views = views{feeds: s.Feeds, newestRead: batch.Never, budget: DefaultBudget(), byID: map[plan.ID]*view{}, held: map[*view]bool{}, loaded: map[plan.ID][]extent{}}
	s.schedule.tidiedAt = clock
	s.builds.init()
	s.wants.listed = map[span]bool{}
	s.outbox.incarnation = rand.Uint64()
	s.help.Store(new(Help))
	s.stepped.Store(new(Stepped))
	for kind := range s.woken {
		s.woken[kind] = make(chan struct{}, 1)
	}
	return s
}

// Version is that of the plan, or 0.
func (s *Summaries) Version() uint64 { return s.version.Load() }

// SetPlan starts to keep the plan's views, and drops all others. Those that it already keeps are not disturbed.
func (s *Summaries) SetPlan(p *plan.Plan) {
	s.editor.Lock() // No sweep may pass over the steps that a view inherits.
	defer s.editor.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.views.changePlan(p)
	s.version.Store(p.Version)
	s.wake(History)
}
