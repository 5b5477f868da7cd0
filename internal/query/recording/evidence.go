package recording

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/wire/batch"
)

// Evidence is what the results on some steps lack. Unless the steps are pinned, it is worked out from the rosters for each
// request and never kept, so it is right whatever has become of an absence.
type Evidence struct {
	Withheld []coverage.Withheld // they lack too many producers
	Frozen   []coverage.Withheld // the part of that which is the same in every reading, as it is pinned or of a cycle
	Lacking  []coverage.Withheld // they are, or are computed from, steps that are lost
	Notes    []Noted
	RawFrom  int64 // the oldest time of the samples that they need
	Required int   // the most producers behind a pinned step
}

// A judging is that of a span of a rule's steps, through a lens.
type judging struct {
	shelfKey
	span
}

// NoteAbsence says that a producer of a rule lacks samples in a span, and counts against coverage in another.
func (e *Evidence) NoteAbsence(r *Rule, producer string, lacks, counts batch.Span) {
	reach := r.Query.reach
	steps := lag{near: -reach.ahead, far: reach.back, until: reach.until}.readers(span{lacks.From, lacks.To}.within(always))
	id := hash(xxhash.Sum64String(producer), uint64(lacks.From), uint64(lacks.To), uint64(counts.From), uint64(counts.To))
	e.Notes = append(e.Notes, Noted{Note{Kind: cause, hash: id}, steps.from, steps.to})
}

// evidenceOn may return that on more steps than a part has. complete says that none of its producers lacks anything.
func (s *Session) evidenceOn(ctx context.Context, p *part, lens Lens, complete bool) (*Evidence, error) {
	r := p.rule
	changesAll := lens.CountsDoubted || lens.Reading.At != 0 // Such a reading may change any step, and the rule itself.
	if hasTerms := r.Term != 0 || r.Query == nil || r.Query.hasTerms; !hasTerms && !changesAll && (complete || lens == Lens{}) {
		return nil, nil
	}
	key := judging{shelfKey{version: r.version, lens: lens}, p.wanted.span}
	if known := s.knownEvidence(key); known != nil {
		return known, nil
	}
	e, err := s.judge(ctx, p, lens)
	if err != nil {
		return nil, err
	}
	if changesAll {
		e.Notes = append(e.Notes, Noted{Note{Kind: cause, hash: 1}, -forever, forever})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.evidence == nil {
		s.evidence, s.widest = map[judging]*Evidence{}, map[shelfKey]span{}
	}
	s.evidence[key] = e
	if widest := s.widest[key.shelfKey]; key.to-key.from >= widest.to-widest.from {
		s.widest[key.shelfKey] = key.span
	}
	return e, nil
}

// knownEvidence keeps layers of rules from multiplying the work.
func (s *Session) knownEvidence(key judging) *Evidence {
	s.mu.Lock()
	defer s.mu.Unlock()
	if widest := s.widest[key.shelfKey]; key.within(widest) == key.span {
		key.span = widest
	}
	return s.evidence[key]
}

func (s *Session) judge(ctx context.Context, p *part, lens Lens) (*Evidence, error) {
	r, e := p.rule, &Evidence{RawFrom: forever}
	for _, b := range p.pinned {
		e.addPinned(r, b, lens.MinCoverage)
	}
	for _, steps := range p.lacking {
		e.Lacking = append(e.Lacking, coverage.Withheld{Pattern: r.pattern(nil), From: steps.from, To: steps.to})
		e.Notes = append(e.Notes, Noted{Note{Kind: Lacking, Text: r.Name, Since: steps.from, Until: steps.to}, steps.from, steps.to})
	}
	for _, steps := range p.evaluated {
		own, err := s.Source.Judge(ctx, r, engine.Grid{Start: steps.from, End: steps.to, Step: r.Interval}, lens)
		if err != nil {
			return nil, err
		}
		if r.ReadsItself() {
			own.Frozen = own.Withheld
		}
		e.Withheld, e.Frozen = r.appendPatterns(e.Withheld, own.Withheld), r.appendPatterns(e.Frozen, own.Frozen)
		e.Lacking, e.Notes = r.appendPatterns(e.Lacking, own.Lacking), append(e.Notes, own.Notes...)
		e.RawFrom, e.Required = min(e.RawFrom, own.RawFrom), max(e.Required, own.Required)
	}
	e.Notes = joinNotes(e.Notes, r.Interval)
	return e, nil
}

func (e *Evidence) addPinned(r *Rule, b pinnedBlock, minCoverage float64) {
	withheld := b.Withheld(minCoverage)
	e.Withheld, e.Frozen = append(e.Withheld, withheld...), append(e.Frozen, withheld...)
	e.Required = max(e.Required, b.Required)
	for _, a := range b.Absent {
		e.Notes = append(e.Notes, Noted{Note{Kind: Absent, Absent: a.Absent}, max(a.From, b.from), min(a.To, b.to)})
	}
	hasSeries := slices.ContainsFunc(b.row, func(t *tile) bool { return len(t.series) > 0 })
	if r.Retention > 0 && (hasSeries || !r.Sent) {
		e.Notes = append(e.Notes, Noted{Note{Kind: Pinned, Text: r.Name}, b.from, b.to})
	}
	if b.redone > 0 { // That was some time after the revision, so its readers may have been evaluated in between.
		e.Notes = append(e.Notes, Noted{Note{Kind: cause, hash: hash(uint64(r.Term), uint64(b.from), uint64(b.redone))}, b.from, b.to})
	}
}

// pattern returns what is known of the rule's series, given what is of its query's results.
func (r *Rule) pattern(of coverage.Pattern) coverage.Pattern {
	p := slices.DeleteFunc(slices.Clone(of), func(l labels.Label) bool { return l.Name == model.MetricNameLabel || r.Labels.Has(l.Name) })
	p = append(p, patternOf(r.Labels)...)
	slices.SortFunc(p, func(a, b labels.Label) int { return cmp.Compare(a.Name, b.Name) })
	return p
}

func (r *Rule) appendPatterns(dst, withheld []coverage.Withheld) []coverage.Withheld {
	for _, w := range withheld {
		w.Pattern, w.Bare = r.pattern(w.Pattern), false
		dst = append(dst, w)
	}
	return dst
}

func patternOf(l labels.Labels) (p coverage.Pattern) {
	l.Range(func(l labels.Label) { p = append(p, l) })
	return p
}
