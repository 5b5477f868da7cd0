package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/roster"
	"vouch/internal/roster/publish"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/batch"
)

// verdictWait outlasts a dead node's lease, so that a revision's first attempt can succeed.
const verdictWait = 8 * time.Second

// ErrOverloaded means that no batch was taken, because their shards are behind or are reopening.
var ErrOverloaded = errors.New("this server is taking no batches for now; retry shortly, or use another server")

// Submit puts batches through their shards' logs, each producer's in the order given, and returns
// a verdict for each. That is Busy for a batch that had to make way for other producers', and Unknown
// for one that had none in time, or whose shard took none while others did. Submit does not keep its argument.
func (s *Store) Submit(ctx context.Context, encodedBatches [][]byte) ([]batch.Verdict, error) {
	return s.SubmitWith(ctx, encodedBatches, Haste{})
}

// Haste is what a gateway may ask for.
type Haste struct {
	// Promptly is for many senders' batches. A verdict that has to wait long for other servers is Held instead.
	Promptly bool
	// Eagerly is for senders that wait with more. The gateway has gathered their batches, so they do not wait for the next group commit.
	Eagerly bool
}

// promptWait is how long prompt verdicts wait for the revisions among them, if most are such. Otherwise it is briefWait: one late sender would
// slow all the others, whose queues have one push in flight. While all servers are well, a revision takes a few milliseconds.
const promptWait, briefWait = 200 * time.Millisecond, 20 * time.Millisecond

func promptWaitFor(batches []logwriter.PendingBatch) time.Duration {
	var lead int // of the revisions over the others
	for i := range batches {
		if batches[i].After != 0 {
			lead++
		} else if batches[i].Waiting != nil {
			lead--
		}
	}
	if lead < 0 {
		return briefWait
	}
	return promptWait
}

// A submitOptions says how batches are submitted.
type submitOptions struct {
	Haste
	mayRelay bool
}

// SubmitWith is Submit for a gateway.
func (s *Store) SubmitWith(ctx context.Context, encodedBatches [][]byte, haste Haste) ([]batch.Verdict, error) {
	verdicts, err := s.submit(ctx, encodedBatches, submitOptions{Haste: haste, mayRelay: true})
	if err != nil {
		s.verdicts[batch.Busy].Add(uint64(len(encodedBatches)))
	}
	for _, v := range verdicts {
		if int(v.Outcome) < len(s.verdicts) {
			s.verdicts[v.Outcome].Add(1)
		}
	}
	return verdicts, err
}

// submit relays the batches of shards that are only mirrored here, unless they have had their one hop.
func (s *Store) submit(ctx context.Context, encodedBatches [][]byte, how submitOptions) ([]batch.Verdict, error) {
	if err := cmp.Or(s.checkClock(), s.checkRival()); err != nil {
		for _, t := range s.handles {
			t.replica.writer.Refuse()
		}
		return nil, err
	}
	room := newSubmission(len(encodedBatches), len(s.handles))
	defer room.release() // By then no write queue has any of its batches.
	var (
		r       = relay{s, how.Promptly, encodedBatches, make([]batch.Verdict, len(encodedBatches)), room.shards}
		batches = room.batches
		byShard = room.byShard
		readers = *s.readers.Load()
		distant []int
		old     []int // those with samples for moved days
		waiting sync.WaitGroup

		began       = s.cfg.Clock.Now().UnixMilli()
		held        []string // producers
		revisions   []unreleased
		mayBeHeld   = !how.Promptly && s.held.any()
		pressed     = s.IsPressed()
		prefetching errgroup.Group
	)
	prefetching.SetLimit(prefetchesOfRequest)
	whilePrefetching, stopPrefetching := context.WithTimeout(ctx, prefetchWait)
	defer stopPrefetching()
	for i, encoded := range encodedBatches {
		h, err := headerOf(encoded)
		if err != nil {
			r.verdicts[i] = invalid(err)
			continue
		}
		index := batch.ShardOf(h.Producer, len(s.handles))
		r.shards[i], r.verdicts[i].Outcome = index, batch.Unknown
		if h.Imported && s.lacksRoomForHistory(index) {
			r.verdicts[i] = invalid(errNoRoomForHistory)
			continue
		}
		if _, mirrored := readers[index].(*watcher); mirrored || !s.handles[index].kept.Load() {
			distant = append(distant, i)
			continue
		}
		if mayBeHeld {
			if applied, found := s.held.take(encoded); found {
				revisions = append(revisions, unreleased{applied, i})
				continue
			}
		}
		replica := s.handles[index].replica
		span := h.Span(encoded)
		isOld := h.MayBeOld() && len(replica.movedDays().During(publish.ComparedWith(span))) > 0
		if rereads := !isOld && replica.rereads(h.Producer, span, began); how.Promptly && (isOld || rereads || slices.Contains(held, h.Producer)) {
			r.verdicts[i].Outcome, held = batch.Held, append(held, h.Producer) // It comes again, in a request that nobody else waits for.
		} else {
			if rereads {
				prefetching.Go(func() error { replica.prefetch(whilePrefetching, encoded); return nil })
			} else if isOld {
				old = append(old, i)
			}
			batches[i] = logwriter.PendingBatch{Encoded: encoded, Producer: h.Producer, Series: replica.seriesOf(h.Producer), Kind: h.Kind, Probe: batch.IsProbe(h, encoded), Eager: how.Eagerly, Waiting: &waiting}
			batches[i].Owed = pressed && batches[i].Series > 0 && isLatePiece(h, span, began)
			byShard[index] = append(byShard[index], &batches[i])
		}
	}

	_ = prefetching.Wait() // None fails.
	if old != nil {
		defer addRefusals(r.verdicts, r.siftOld(ctx, old, batches, byShard))
	}
	taken := len(revisions)+len(old) > 0
	turnedAway := len(distant) > 0
	for index, chosen := range byShard {
		if len(chosen) > 0 {
			ok := s.handles[index].replica.writer.Enqueue(chosen)
			taken = taken || ok
			turnedAway = turnedAway || !ok
		}
	}

	// Once the time is up, await still returns the verdicts that are ready.
	ctx, cancel := context.WithTimeout(ctx, verdictWait)
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		for _, t := range s.handles {
			t.replica.writer.Withdraw(&waiting)
		}
	})()
	if how.mayRelay && len(distant) > 0 {
		taken = r.pass(ctx, distant, nil) || taken
	}
	if turnedAway && !taken {
		return nil, ErrOverloaded
	}
	waiting.Wait()
	r.awaitAll(ctx, batches, revisions, began)
	return r.verdicts, nil
}

// A submission is the memory of one call, which is used again. It would otherwise be most of a server's garbage.
type submission struct {
	batches []logwriter.PendingBatch
	shards  []int
	byShard [][]*logwriter.PendingBatch
}

var submissions = sync.Pool{New: func() any { return new(submission) }}

func newSubmission(batches, shards int) *submission {
	s := submissions.Get().(*submission)
	s.batches = slices.Grow(s.batches[:0], batches)[:batches]
	s.shards = slices.Grow(s.shards[:0], batches)[:batches]
	s.byShard = slices.Grow(s.byShard[:0], shards)[:shards]
	return s
}

func (s *submission) release() {
	clear(s.batches)
	for i, chosen := range s.byShard {
		clear(chosen)
		s.byShard[i] = chosen[:0]
	}
	submissions.Put(s)
}

// An unreleased is a revision, with its place in a request.
type unreleased struct {
	revision
	place int
}

// awaitAll fills in the verdicts of the batches that were submitted here, now or before, once they may be given.
func (r *relay) awaitAll(ctx context.Context, batches []logwriter.PendingBatch, revisions []unreleased, began int64) {
	for i := range batches {
		if k := &batches[i]; k.Waiting != nil {
			d := logwriter.AwaitDecision(ctx, k)
			r.verdicts[i] = d.Verdict
			k.After = d.After
		}
	}
	if r.promptly {
		limited, cancel := context.WithTimeout(ctx, promptWaitFor(batches))
		defer cancel()
		ctx = limited
	}
	for _, one := range revisions {
		r.awaitRelease(ctx, one, began)
	}
	latest := make([]*logwriter.PendingBatch, len(r.handles)) // by shard, of those that have been released
	for i := range batches {
		k := &batches[i]
		if k.After == 0 {
			continue
		}
		record := k.RecordInFlight
		other := latest[r.shards[i]]
		if isReleasedWithOther := other != nil && other.RecordInFlight == record && k.After <= other.After; isReleasedWithOther {
			continue
		}
		if r.awaitRelease(ctx, unreleased{revision{record.Decisions[k.Slot], record.Hold}, i}, began) {
			latest[r.shards[i]] = k
		}
	}
}

// awaitRelease fills in a revision's verdict, and reports whether that is its shard's.
func (r *relay) awaitRelease(ctx context.Context, one unreleased, began int64) bool {
	i := one.place
	switch {
	case r.handles[r.shards[i]].replica.peers.awaitRelease(ctx, one.hold, one.After, r.contacts.Lapsed):
		r.verdicts[i] = one.Verdict
		return true
	case r.promptly:
		r.verdicts[i] = batch.Verdict{Outcome: batch.Held}
		one.Verdict.HeldSince = began
		r.held.keep(r.encoded[i], one.revision)
	default:
		r.verdicts[i] = batch.Verdict{Outcome: batch.Unknown}
	}
	return false
}

// TurnedAway keeps every shard from declaring anybody absent for now, because a gateway has refused pushes.
// The stores that we relay to are told as well, and pass it no further.
func (s *Store) TurnedAway() {
	s.refusingUntil.Store(int64(now() + logwriter.RefusingFor))
	s.pauseAbsence()
}

func (s *Store) pauseAbsence() {
	for _, t := range s.handles {
		t.replica.writer.PauseAbsence()
	}
}

// Producers is about how many have lately submitted batches to this server.
func (s *Store) Producers() (n int) {
	for _, t := range s.handles {
		n += t.replica.writer.Producers()
	}
	return n
}

func headerOf(encoded []byte) (batch.Header, error) {
	if len(encoded) > logwriter.MaxBatchBytes {
		return batch.Header{}, fmt.Errorf("the batch has %d bytes and the limit is %d; split it", len(encoded), logwriter.MaxBatchBytes)
	}
	h, err := batch.HeaderOf(encoded)
	return h, cmp.Or(err, batch.CheckProducer(h.Producer))
}

func invalid(err error) batch.Verdict {
	return batch.Verdict{Outcome: batch.Invalid, Detail: err.Error()}
}

// absent reports whether this replica waits for nothing from a producer, so that refusing it cannot be held against it.
func (r *replica) absent(producer string) bool {
	core := r.core.Load()
	return core != nil && !core.Roster().IsLive(producer)
}

func (r *replica) seriesOf(producer string) int {
	if core := r.core.Load(); core != nil {
		return core.SeriesOf(producer)
	}
	return 0
}

// fullHosts adds up the shards that this server holds. A host's ports are spread over them, and each sees only its own.
func (s *Store) fullHosts() roster.FullHosts {
	var rosters []*roster.Roster
	for _, t := range s.handles {
		if core := t.replica.core.Load(); core != nil {
			rosters = append(rosters, core.WorkingRoster())
		}
	}
	return roster.FindFullHosts(rosters, s.cfg.Limits.MaxLabelBytes)
}
