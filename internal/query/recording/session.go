package recording

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A State is the recording rules at a position of the alerts' log. It never changes.
type State struct {
	Position uint64
	Book     func() *rulebook.Book
	Terms    pinned.Terms
	Load     pinned.Loader
}

// A Lens is what a request assumes of the samples that are missing. With the zero value it takes the saved ones as they are.
type Lens struct {
	Reading     reading.Reading
	MinCoverage float64
	// Gaps has ranges leave out the steps that are withheld.
	Gaps bool
	// CountsDoubted takes the sent series that may be copies of a rule's results not to be.
	CountsDoubted bool
}

// A Source is the saved samples at one cut. It is safe for concurrent use.
type Source interface {
	// Evaluate gives the value of a rule's query, which reads other rules through the same session.
	Evaluate(ctx context.Context, r *rulebook.Rule, g engine.Grid, lens Lens) (*Result, error)
	// Judge says what that value lacks, without evaluating anything.
	Judge(ctx context.Context, r *rulebook.Rule, g engine.Grid, lens Lens) (*Evidence, error)
	// Imported returns what has been imported under a rule's name at some times.
	Imported(ctx context.Context, r *rulebook.Rule, times tile.Span) ([]Imported, error)
	// Saved gives the value of a query on saved samples alone, which a rule needs.
	Saved(ctx context.Context, r *rulebook.Rule, expr string, g engine.Grid) (promql.Matrix, error)
	// Newest returns each shard's position now, which may be after the cut.
	Newest() []uint64
	// Revised says what has become of a rule's inputs after a position of each shard: the earliest time for which some have come, and the times at which some have gone.
	Revised(r *rulebook.Rule, after []uint64) (added int64, deleted batch.Span)
	// Earliest returns a time before which there is no sample at all.
	Earliest() int64
}

// A Result is the value of a rule's query on some steps.
type Result struct {
	Series promql.Matrix
	Notes  []tile.Noted
	// Unsettled says that it can change without a revision, since some producer was not waited for.
	Unsettled bool
}

// A Failure is an error of Evaluate that asking again for the same steps cannot mend.
type Failure struct {
	error
	overLimit bool
}

// Fail makes a Failure of an error.
func Fail(err error) error { return Failure{error: err} }

// FailOverLimit makes one of steps that need more than a query may have. It is remembered like any, so that the rule holds up no
// request that merely takes it in. But it is no fact about the results, so no other rule is computed from it, and it is never pinned.
func FailOverLimit(err error) error { return Failure{error: err, overLimit: true} }

func (f Failure) Unwrap() error { return f.error }

// ErrFilling means that a session has evaluated as much as one may. The next goes on from there.
var ErrFilling = errors.New("the history of its recording rules is still being evaluated")

// A Session reads rules at one cut, for one request. It is safe for concurrent use.
type Session struct {
	State  *State
	Cache  *Cache
	Source Source

	Cut       []uint64 // a position for each shard
	Taken     int64    // the time of the cut
	Watermark int64    // no later step is evaluated
	Horizon   int64    // samples before this may have expired; 0 if none have
	Recent    int64    // summaries have the rules' steps from here on
	// Private has it share no step with other sessions, and Urgent has it wait for none.
	Private, Urgent bool
	Pinning         *rulebook.Rule          // whose steps are all to be evaluated, if any
	Deadline        time.Time               // for evaluating history
	Charge          func(bytes int64) error // for memory that the cache does not account for

	once sync.Once
	use  int64
	made atomic.Int64 // bytes

	shortReaders sync.Map // what readersOfShort has found, by rule

	mu       sync.Mutex
	held     map[shelfKey]*held
	evidence map[judging]*Evidence
	widest   map[shelfKey]tile.Span // that it has, of each rule
}

// held is a shelf as one session sees it: the steps that are right at its cut.
type held struct {
	rule  *rulebook.Rule
	lens  Lens
	shelf *shelf // nil if nothing is shared

	mu       sync.Mutex // is held while steps are evaluated. Readers come before the rules that they read
	row      tile.Row
	looked   bool
	diverged bool // the row has steps that the shelf may not
	fork     fork // if it is of a cycle
}

func (s *Session) shelf(key shelfKey) *shelf {
	s.once.Do(func() { s.use = s.Cache.uses.Add(1) })
	return s.Cache.shelf(key, s.use)
}

func (s *Session) heldOf(r *rulebook.Rule, varied bool, lens Lens) *held {
	if !varied {
		lens = Lens{}
	}
	key := shelfKey{version: r.Version, varied: varied, lens: lens}
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.held[key]
	if h == nil {
		if s.held == nil {
			s.held = map[shelfKey]*held{}
		}
		h = &held{rule: r, lens: lens}
		isOneOff := lens.Reading.At != 0 || lens.CountsDoubted
		if !s.Private && !isOneOff && !r.Volatile() {
			h.shelf = s.shelf(key)
		}
		s.held[key] = h
	}
	return h
}

// unrevised returns a rule's row without the steps that may have changed after a position of each shard.
// The retention deletes the oldest samples all the time, which must not cost a month of later steps.
func (s *Session) unrevised(r *rulebook.Rule, steps tile.Row, after []uint64) tile.Row {
	if len(steps) == 0 {
		return steps
	}
	reach := r.Query.Reach
	for _, member := range r.Cycle {
		reach = reach.Or(member.Query.Reach)
	}
	added, deleted := s.Source.Revised(r, after)
	if deleted.From < deleted.To {
		lost := tile.Span{From: reach.FirstReader(deleted.From + 1), To: min(deleted.To, tile.Forever) + reach.Back}
		if r.Carries(lost.To, s.State.Terms) {
			lost.To = tile.Forever
		} else if r.Query.ReadsRules() {
			lost.To += copyLag
		}
		steps = steps.Without(lost)
	}
	return steps.Before(reach.FirstReader(added))
}

// look takes from the shelf the steps that are right at the cut. First it drops from the shelf those that have been revised.
func (s *Session) look(h *held) {
	h.looked = true
	shelf := h.shelf
	if shelf == nil || h.diverged {
		return
	}
	shelf.mu.Lock()
	defer shelf.mu.Unlock()
	newest := s.Source.Newest() // A revision that comes after this is found now, or by the next look.
	s.Cache.set(shelf, s.unrevised(h.rule, shelf.row, shelf.checked))
	shelf.checked = newest
	h.row = shelf.row
	if !slices.Equal(newest, s.Cut) {
		h.row = s.unrevised(h.rule, h.row, s.Cut)
	}
	if s.Pinning != nil {
		h.row = withoutOverLimit(h.row)
	}
}

// keep takes new tiles, and shares the steps that only a revision to come can change.
func (s *Session) keep(h *held, made tile.Row, unsettled bool) error {
	var shared tile.Row
	if shelf := h.shelf; shelf != nil && !unsettled {
		defer s.Cache.makeRoom()
		shelf.mu.Lock()
		defer shelf.mu.Unlock()
		shared = s.unrevised(h.rule, made, s.Cut).Before(h.rule.Query.Reach.FirstReader(s.Watermark + 1))
		s.made.Add(shared.Bytes())
		inStep := shelf.row.Same(h.row) && shared.Same(made)
		s.Cache.set(shelf, shelf.row.With(shared))
		if inStep {
			h.row = shelf.row
			return nil
		}
	}
	h.row = h.row.With(made)
	h.diverged = true
	return s.Charge(max(0, made.Bytes()-shared.Bytes()))
}

// fewSteps are evaluated about as quickly as one.
const fewSteps = 4

// takeTurn waits until no other session evaluates steps of this kind, and then looks at what that has left.
func (s *Session) takeTurn(ctx context.Context, h *held, steps int) (done func(), _ error) {
	if h.shelf == nil || s.Urgent && steps <= tile.Steps {
		return func() {}, nil
	}
	turn := h.shelf.live
	timeout := (<-chan time.Time)(nil)
	if steps > fewSteps {
		turn, timeout = h.shelf.history, time.After(max(time.Second, time.Until(s.Deadline)))
	}
	select {
	case turn <- struct{}{}:
		s.look(h)
		return func() { <-turn }, nil
	case <-timeout:
		return nil, ErrFilling
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// errLacking is for a caller that wants only the steps that need no evaluating.
var errLacking = errors.New("some steps have yet to be evaluated")

// fill appends the pieces that have some of a rule's steps, and evaluates those that it lacks if it may.
func (s *Session) fill(ctx context.Context, pieces []tile.Piece, h *held, w tile.Wanted, basis tile.Basis, mayEvaluate bool) ([]tile.Piece, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.shelf.noteRead(w)
	if !h.looked {
		s.look(h)
	}
	found, lacking := h.row.Collect(pieces, w, basis)
	if len(lacking) == 0 {
		return found, nil
	} else if !mayEvaluate {
		return nil, errLacking
	}
	done, err := s.takeTurn(ctx, h, len(lacking))
	if err != nil {
		return nil, err
	}
	defer done()
	_, lacking = h.row.Collect(pieces, w, basis)
	if err := s.evaluateAll(ctx, h, lacking, basis); err != nil {
		return nil, err
	}
	found, lacking = h.row.Collect(pieces, w, basis)
	if len(lacking) > 0 {
		return nil, refusal.New(refusal.Unavailable, "%d steps of %s are lacking after they were evaluated; retry, and report this as a bug", len(lacking), h.rule.Name)
	}
	return found, nil
}
