package stream

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/clock"
	"vouch/internal/collector/spool"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// A Cluster takes batches and hands out plans. See uplink.Uplink.
type Cluster interface {
	Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error)
	Plan(ctx context.Context, producer string) ([]byte, error)
	ProducersPerServer() int
	Clock() *clock.Clock
}

// A Sample is a histogram, or a float if H is nil.
type Sample struct {
	Labels    labels.Labels
	T         int64
	F         float64
	H         *histogram.FloatHistogram
	Exemplars []exemplar.Exemplar // in order of time
	Stamped   bool                // T is the target's own
}

// A Scrape is what one scrape found for one producer.
type Scrape struct {
	Samples  []Sample
	Metadata []batch.Metadata
	// At and Interval are the scrape's time and its target's interval. Both are 0 if they are not known.
	At, Interval int64
	First        bool // of its loop. A reload that replaces a loop gives the target another turn
	Lacking      []Lack
	Machine      batch.Machine
	// Failed and Recovered are the failures that have begun and that are over, by the times of their stale
	// markers. The shard could not otherwise tell those from the markers of series that have ended.
	Failed, Recovered []int64
}

// A Lack is a series that a scrape did not have, where a stale marker would not say all.
type Lack struct {
	Labels labels.Labels
	Why    batch.NoteKind
}

// A Set runs a stream for each producer that is being scraped or has batches in the spool.
// It is safe for concurrent use.
type Set struct {
	// SignOff, if set before Stop, has it sign the producers off.
	SignOff bool
	// Admit, if set before the first scrape, sees each one's results, one at a time. If it reports false, they are dropped.
	Admit func(map[string]*Scrape) bool
	// UnknownTarget has every stream say so; see batch.UnknownTarget. It is cleared only after that target's scrape is committed.
	UnknownTarget atomic.Bool

	cluster Cluster
	spool   *spool.Spool
	logger  *slog.Logger
	// place, from 0 to 1, says how early after each boundary batches are cut. It is the same for all the streams,
	// so that they share requests, and differs between processes, so that a fleet's requests are spread.
	place float64

	ctx      context.Context // ends when the streams must stop waiting for the cluster
	cancel   context.CancelFunc
	stopping chan struct{} // closed, under mu, when they are to finish
	wg       sync.WaitGroup
	restated atomic.Uint64 // the highest epoch that has been opened, or nearly

	mu      sync.Mutex // guards inboxes and what is in them
	inboxes map[string]*inbox
}

// An inbox is where scrapes meet a stream.
type inbox struct {
	scrapes []Scrape
	holds   map[*Hold]bool
	wake    chan struct{}

	judged         int64 // when the stream last had a verdict on a sealed batch
	failsElsewhere bool  // that verdict did
	ambiguous      bool  // likewise
	restates       bool  // its stream was started only to sign off once more
	stays          bool  // it is not to sign off
}

// Start begins to deliver what an earlier run left in the spool. The caller must call Stop.
func Start(cluster Cluster, sp *spool.Spool, logger *slog.Logger) *Set {
	s := &Set{
		cluster: cluster, spool: sp, logger: logger, place: rand.Float64(),
		stopping: make(chan struct{}), inboxes: map[string]*inbox{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, producer := range sp.Producers() {
		s.inbox(producer)
	}
	return s
}

// Stop sends what has been committed. What is not acknowledged within grace goes to the spool, and then
// its producer does not sign off in any case. Scrapes still in flight are discarded.
func (s *Set) Stop(grace time.Duration) {
	s.mu.Lock()
	close(s.stopping)
	s.mu.Unlock()
	defer s.cancel()
	defer time.AfterFunc(grace, s.cancel).Stop()
	s.wg.Wait()
}

// Clock gives the time by which scrapes must be dated.
func (s *Set) Clock() *clock.Clock { return s.cluster.Clock() }

func (s *Set) stopped() bool {
	select {
	case <-s.stopping:
		return true
	default:
		return false
	}
}

// A Hold stands for a scrape that is in flight or to come. It keeps its producers' streams running, and
// keeps seals from passing the scrape's timestamp.
type Hold struct {
	set     *Set
	seal    int64 // the latest that it allows
	inboxes []*inbox
}

// Hold is to be called as a scrape starts, with the producers that it is expected to feed.
// Samples for any other are still saved, but may be revisions. The caller must call Commit.
func (s *Set) Hold(producers []string) *Hold { return s.Expect(producers, s.Clock().Now().UnixMilli()) }

// Expect is like Hold, for a scrape that is due at a time, or at batch.Forever if nobody knows when.
func (s *Set) Expect(producers []string, due int64) *Hold {
	h := &Hold{set: s, seal: due - holdMargin.Milliseconds()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped() {
		return h
	}
	for _, producer := range producers {
		in := s.inbox(producer)
		in.holds[h], h.inboxes = true, append(h.inboxes, in)
		pause.Nudge(in.wake)
	}
	return h
}

// Commit ends the hold and hands over the scrape's results, if any, by producer.
func (h *Hold) Commit(scrapes map[string]*Scrape) {
	s := h.set
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped() {
		return
	}
	if s.Admit != nil && !s.Admit(scrapes) {
		scrapes = nil
	}
	for producer, scrape := range scrapes {
		in := s.inbox(producer)
		in.scrapes, h.inboxes = append(in.scrapes, *scrape), append(h.inboxes, in)
	}
	for _, in := range h.inboxes {
		delete(in.holds, h)
		pause.Nudge(in.wake)
	}
}

// FailsElsewhere reports whether another sender finds a target of a producer failing, as of the
// cluster's last verdict, and when that came. The time is 0 if there has been none.
func (s *Set) FailsElsewhere(producer string) (fails bool, judged int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if in := s.inboxes[producer]; in != nil {
		return in.failsElsewhere, in.judged
	}
	return false, 0
}

// Stay keeps a producer from signing off when the others do.
func (s *Set) Stay(producer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if in := s.inboxes[producer]; in != nil {
		in.stays = true
	}
}

func (s *Set) signsOff(in *inbox) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.SignOff && !in.stays
}

// Ambiguous lists the producers by whose names another collector means another machine.
func (s *Set) Ambiguous() (producers []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for producer, in := range s.inboxes {
		if in.ambiguous {
			producers = append(producers, producer)
		}
	}
	return producers
}

// Stream tells this collector from others.
func (s *Set) Stream() batch.Stream { return s.spool.Stream() }

// restate signs off again the producers whose sign-offs a restore may have lost. After one, every new epoch is above its time.
func (s *Set) restate(epoch uint64) {
	if epoch <= s.restated.Load() {
		return
	}
	s.restated.Store(epoch)
	released := s.spool.ReleasedBefore(int64(epoch))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, producer := range released {
		if s.inboxes[producer] == nil && !s.stopped() {
			s.start(producer, true)
		}
	}
}

func (s *Set) hear(in *inbox, v batch.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	in.ambiguous = v.Ambiguous
	in.failsElsewhere, in.judged = v.FailsElsewhere, s.Clock().Now().UnixMilli()
}

// inbox starts the producer's stream if need be. The caller holds mu.
func (s *Set) inbox(producer string) *inbox {
	if s.inboxes[producer] == nil {
		s.start(producer, false)
	}
	return s.inboxes[producer]
}

func (s *Set) start(producer string, restates bool) {
	in := &inbox{holds: map[*Hold]bool{}, wake: make(chan struct{}, 1), restates: restates}
	s.inboxes[producer] = in
	s.wg.Go(newStream(s, producer, in).run)
}

// collect empties an inbox. Every sample still to come is after limit, which is less than
// math.MaxInt64 only while a scrape is in flight or to come.
func (s *Set) collect(in *inbox) (scrapes []Scrape, limit int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	limit = math.MaxInt64
	for h := range in.holds {
		limit = min(limit, h.seal)
	}
	scrapes, in.scrapes = in.scrapes, nil
	return scrapes, limit
}

// dismiss lets an idle stream end, unless a scrape has come for it.
func (s *Set) dismiss(producer string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if in := s.inboxes[producer]; len(in.scrapes) > 0 || len(in.holds) > 0 && !s.stopped() {
		return false
	}
	delete(s.inboxes, producer)
	return true
}
