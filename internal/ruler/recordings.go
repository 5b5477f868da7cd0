package ruler

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"vouch/internal/query"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/recorder"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/refusal"
)

// maxRecordings bounds the states of the recording rules that are kept for cuts.
const maxRecordings = 1024

// longestForesight is how long an edit may hold up the log, so that large queries are ready for it.
const longestForesight = 600 * time.Millisecond

// recordings are the recording rules as they are, and as they were at the cuts that clients may still have.
type recordings struct {
	newest atomic.Pointer[recorded]
	book   atomic.Pointer[rulebook.Book] // the last that was made of the newest, from which the next takes what it can
	kept   []*recorded                   // oldest first; guarded by the ruler's lock
	next   *recorded                     // the follower's; see prepareBook
}

// recorded is one state of them.
type recorded struct {
	recording.State
	at       int64  // the ledger's time
	edited   uint64 // and its last edit
	terms    pinned.Terms
	archives pinned.Archives
}

// publishRecordings is called with the lock held, after the ledger has moved.
func (r *Ruler) publishRecordings() {
	all := &r.recordings
	l := r.ledger
	old := all.newest.Load()
	sameRules := old != nil && old.edited == l.Edited()
	if sameRules && maps.Equal(old.terms, l.Terms) && maps.Equal(old.archives, l.Archives) {
		return
	}
	now := &recorded{at: l.Now, edited: l.Edited(), terms: l.Terms, archives: l.Archives}
	now.State = recording.State{Position: l.Position, Terms: l.Pinned(), Load: r.ArchiveFile}
	sameSteps := func(a, b *pinned.Term) bool { return a.Until == b.Until && a.Closed == b.Closed }
	if sameRules && maps.EqualFunc(old.Terms, now.Terms, sameSteps) {
		now.Book = old.Book
	} else if all.next != nil && all.next.edited == now.edited {
		now.Book = all.next.Book
		all.next = nil
	} else {
		now.Book = all.lazyBook(l.Files, now)
	}
	all.newest.Store(now)
	all.kept = append(all.kept, now)
	for len(all.kept) > maxRecordings || len(all.kept) > 1 && all.kept[1].at < l.Now-rosterview.CutLife.Milliseconds() {
		all.kept = slices.Delete(all.kept, 0, 1)
	}
}

// prepareBook makes the book that an edit will lead to, so that queries go on by the old one meanwhile. Only the follower may call it.
func (r *Ruler) prepareBook(position uint64, e *entry) {
	current := r.KnownRecordings().Book()
	defer runtime.KeepAlive(current)
	l := r.ledger.Clone()
	l.Apply(position, e.Time, &e.Record)
	if l.Edited() == position {
		next := &recorded{State: recording.State{Terms: l.Pinned()}, at: l.Now, edited: position}
		next.Book = r.recordings.lazyBook(l.Files, next)
		book := next.Book()
		ctx, cancel := context.WithTimeout(context.Background(), longestForesight)
		defer cancel()
		recorder.Foresee(ctx, r.cfg.Engine, book, r.cfg.Options)
		r.recordings.next = next
	}
}

// lazyBook makes a book only if it is asked for, as most are not while the log is replayed. An old one lasts only while it is in use.
func (all *recordings) lazyBook(files map[string]rule.File, of *recorded) func() *rulebook.Book {
	files = rule.Recorders(files)
	var mu sync.Mutex
	var made weak.Pointer[rulebook.Book]
	var id atomic.Uint64
	return func() *rulebook.Book {
		if last := all.book.Load(); last != nil && last.ID == id.Load() {
			return last
		}
		mu.Lock()
		defer mu.Unlock()
		book := made.Value()
		if book == nil {
			book = newBook(files, of.Terms, of.at, all.book.Load())
			made = weak.Make(book)
			id.Store(book.ID)
			if all.newest.Load().edited <= of.edited {
				all.book.Store(book)
			}
		}
		return book
	}
}

func newBook(files map[string]rule.File, terms pinned.Terms, now int64, earlier *rulebook.Book) *rulebook.Book {
	return rulebook.New(rulebook.Contents{Rules: rule.DefinitionsOf(files), Terms: terms, Edited: now, Volatile: ownseries.SeesBuiltin}, earlier)
}

// noRecordings are those of a server that has read nothing of the log.
var noRecordings = &recording.State{Book: sync.OnceValue(func() *rulebook.Book { return rulebook.New(rulebook.Contents{}, nil) })}

// KnownRecordings implements query.Derived.
func (r *Ruler) KnownRecordings() *recording.State {
	if newest := r.recordings.newest.Load(); newest != nil {
		return &newest.State
	}
	return noRecordings
}

// Assume implements query.Derived.
func (r *Ruler) Assume(of reading.Reading, outer query.Assumption) query.Assumption {
	return r.whatIf.Assume(of, outer)
}

// Recordings implements query.Derived.
func (r *Ruler) Recordings(ctx context.Context, position uint64) (*recording.State, error) {
	if _, err := r.rulesFor(ctx); err != nil {
		return nil, err
	} else if newest := r.KnownRecordings(); position == 0 || position == newest.Position {
		return newest, nil
	}
	wait, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if r.await(wait, func(l *alert.Ledger) bool { return l.Position >= position }) != nil {
		return nil, refusal.New(refusal.Unavailable, "this server has not reached that cut; retry, or ask another")
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	kept := r.recordings.kept
	for _, each := range slices.Backward(kept) {
		if each.Position <= position {
			return &each.State, nil
		}
	}
	if kept[0].edited <= position {
		return &kept[0].State, nil
	}
	return nil, refusal.New(refusal.CutExpired, "the rules have been edited since that cut, and this server no longer has them as they were; ask again without cut").ForGood().ForLag()
}

// keptFiles returns, in order, those of the pinned steps that the rules list, and then those that only some cut may still read.
func (r *Ruler) keptFiles() (listed, former []string) {
	r.mu.RLock()
	kept := slices.Clone(r.recordings.kept)
	r.mu.RUnlock()
	for i := 1; i < len(kept); i++ {
		for serial, t := range kept[i-1].terms {
			if kept[i].terms[serial] != t {
				former = append(former, pinned.Terms{serial: t}.Files()...)
			}
		}
	}
	return kept[len(kept)-1].Terms.Files(), former
}

// noRetention stands for that of a cluster that keeps its samples for ever.
const noRetention = 10 * 365 * 24 * 3600_000

// changeOf returns what an edit of a ledger's rules does to their terms.
func (r *Ruler) changeOf(l *alert.Ledger, after *rule.Set) *pinned.Change {
	usual := int64(noRetention)
	if r.cfg.Retention != nil && r.cfg.Retention() > 0 {
		usual = r.cfg.Retention().Milliseconds()
	}
	before := newBook(l.Files, l.Pinned(), l.Now, r.KnownRecordings().Book())
	return rulebook.ChangeOf(l.Terms, before, newBook(after.Files, l.Pinned(), l.Now, before), usual)
}
