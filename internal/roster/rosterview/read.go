package rosterview

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// ErrExpired means that a position is too old to be read.
var ErrExpired = errors.New("the position is no longer kept")

// A Demand is what a query asks of its producers.
type Demand struct {
	Reads     batch.Span // at least the times of the samples that it covers
	Time      int64      // that it is for, or the cut's if that is earlier
	Staleness int64      // how far behind that the watermark may be
	Taken     int64      // when the cut was, or 0
	// Served, unless it is 0, is an earlier position of the shard. Producers that were absent there are still catching up.
	Served uint64
}

// Read adds the scope's producers, as they were at a position, to a completeness report. matched is false if no
// saved sample that the query reads can be selected.
func (r *View) Read(s *Scope, position uint64, d Demand, g *Completeness) (matched bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	members := s.membersAt(r, position)
	all, clock, err := members.sharedScope.read(r, position, d.maxDelay(), &d)
	if err != nil {
		return false, err
	}
	list := s.filtered(all.list)
	g.Watermark = min(g.Watermark, clock, all.seal, all.decisions.seal, s.lateSeal(&all.decisions))
	g.Unsummarized = g.Unsummarized || all.decisions.unsummarized
	g.window = window{Span: d.Reads, first: batch.Never}
	g.Required = g.Required + all.required - list.waived
	g.Repaired = g.Repaired + all.repaired - list.waivedFixed

	r.mu.RLock()
	if position < r.oldest {
		r.mu.RUnlock()
		return false, ErrExpired
	}
	edit := listEdit{from: list}
	for _, producer := range members.onlyUnlisted {
		edit.replace(nil, g.judgeUnlisted(s, &r.published[producer], position, d))
	}
	forgotten := r.forgottenAt(position)
	g.Forgotten = max(g.Forgotten, forgotten)
	matched = s.sharedScope != nil || members.sharedScope != nil || forgotten > d.Reads.From
	r.mu.RUnlock()

	whole := edit.done()
	list, more := s.byMember(whole)
	for grade, n := range more {
		g.Required += n
		g.Graded[grade] += n + int(whole.grades[grade]-whole.unrequired[grade])
	}
	g.Lists, g.KeptBytes = append(g.Lists, list), g.KeptBytes+s.keptBytes(list)
	g.sources = append(g.sources, source{r, Publication{Position: position, Clock: clock}, whole, s.selectors})
	return matched, nil
}

// keptBytes takes the list that a read has given. A member takes 4 bytes in the scope, and 76 in a shared scope that it seldom has to itself.
func (s *Scope) keptBytes(list *ProducerList) int64 {
	const scopeBytes, memberBytes = 256, 32
	bytes := scopeBytes + memberBytes*len(list.Producers)*len(s.selectors)
	if s.filter != nil {
		bytes += s.filter.bytes
	}
	return int64(bytes)
}

// judgeUnlisted takes a producer of whose catalog the scope has no series, and returns its Absentee or nil.
func (g *Completeness) judgeUnlisted(s *Scope, p *Row, position uint64, d Demand) *Absentee {
	progress, _, whole := p.absenteeAt(position)
	if whole == nil {
		return nil
	}
	a := *whole
	a.OnlyUnlisted = true
	if slices.ContainsFunc(a.Missing, func(m Missing) bool { return m.Of == nil }) {
		a.State = Live
		a.Gone = batch.Forever
	}
	a.Missing = slices.DeleteFunc(slices.Clone(a.Missing), func(m Missing) bool { return m.Of == nil || !s.touches(a.Catalog, m.Of) })
	made := decision{leavesDelayed: d.leavesDelayed(&progress)}
	if !made.leavesDelayed && slices.ContainsFunc(a.Missing, Missing.isDelayed) {
		g.Watermark = min(g.Watermark, progress.lateSeal())
	}
	if judged := made.apply(a, &progress); judged != nil && len(judged.Missing) > 0 {
		return judged
	}
	return nil
}

// Overlaps reports whether, at a position, a producer in the scope had samples in a span, retired
// or not. Up to the time forgotten, there may be others in series that the roster has dropped.
// At a position that is no longer kept, anybody may have had some.
func (r *View) Overlaps(s *Scope, position uint64, span batch.Span) (overlaps bool, forgotten int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	members := s.membersAt(r, position)
	r.mu.RLock()
	defer r.mu.RUnlock()
	hidden := slices.ContainsFunc(s.selectors, func(sel Selector) bool { return sel.bySender }) // Those may be of any time.
	return position < r.oldest || slices.ContainsFunc(members.producers(), func(producer int32) bool {
		p := &r.published[producer]
		progress, ok := p.at(position)
		return ok && (hidden || progress.Through > span.From && p.Earliest <= span.To)
	}), r.forgottenAt(position)
}

// forgottenAt goes by the present for a position that is not kept. The caller holds the lock.
func (r *View) forgottenAt(position uint64) int64 {
	if then, kept := r.at(position); kept {
		return max(then.forgotten, r.movedThrough())
	}
	return max(r.forgotten, r.movedThrough())
}

// Lacks reports whether it is certain that, at a position, the scope had no sample in a span.
func (r *View) Lacks(s *Scope, position uint64, span batch.Span) bool {
	overlaps, forgotten := r.Overlaps(s, position, span)
	return !overlaps && forgotten <= span.From
}

// Catalog returns a producer's newest published catalog, or nil.
func (r *View) Catalog(id string) *Catalog {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if p := r.byID[id]; p != nil && p.Index < len(r.published) {
		return r.published[p.Index].Catalog
	}
	return nil
}

// IsLive reports whether a producer was waited for at the last published position.
func (r *View) IsLive(id string) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	p := r.byID[id]
	return p != nil && p.Index < len(r.published) && r.published[p.Index].Waited
}

// A Member is one row of the roster, for people.
type Member struct {
	ID            string
	Labels        labels.Labels
	State         State
	Seal, Through int64
	Series        int
	Lacking       string // the state in which a certificate would name it for what it lacks, or ""
	Catalog       *Catalog
	Interval      int64 // the shortest among its series, or 0

	lacks *Absentee // see Row.lacking; nil for one of a producer's sources
}

// Members appends the newest published state of every producer that has a series, or is being refused some.
func (r *View) Members(dst []Member) []Member {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, p := range r.published {
		now := r.publications[len(r.publications)-1]
		m := Member{p.Catalog.ID, p.Catalog.Common, p.State, p.Seal, p.Through, p.Catalog.names.Len(), "", p.Catalog, int64(p.Interval), p.lacking(now.Clock)}
		if m.lacks != nil {
			m.Lacking, _ = m.lacks.Describe()
		}
		if m.State == Absent && now.Clock > m.Through+p.Catalog.times.Down.Milliseconds() {
			m.State = Down
		}
		if m.Series > 0 || m.Lacking != "" {
			dst = append(dst, m)
		}
	}
	return dst
}

// Earliest is the time of the oldest sample that any of its producers has had, or batch.Forever. It looks at each of them.
func (r *View) Earliest() int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	earliest := r.Moved().Earliest()
	for i := range r.published {
		if p := &r.published[i]; p.Producer != nil {
			earliest = min(earliest, p.Earliest)
		}
	}
	return earliest
}

// Through returns the time of a producer's newest sample at a position, or batch.Never. The producer may be nil.
func (r *View) Through(p *Trail, position uint64) (int64, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if position < r.oldest {
		return batch.Never, ErrExpired
	}
	if p != nil && p.Index < len(r.published) {
		if then, known := r.published[p.Index].at(position); known {
			return then.Through, nil
		}
	}
	return batch.Never, nil
}
