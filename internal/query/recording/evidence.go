package recording

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/wire/batch"
)

// Evidence is what the results on some steps lack. Unless the steps are pinned, it is worked out from the rosters for each
// request and never kept, so it is right whatever has become of an absence.
type Evidence struct {
	Withheld []coverage.Withheld // they lack too many producers
	Frozen   []coverage.Withheld // the part of that which is the same in every reading, as it is pinned
	Picked   []coverage.Withheld // the part of it that passes on a withheld total, and so is withheld under any aggregation too
	Lacking  []coverage.Withheld // they are, or are computed from, steps that are lost
	Notes    []tile.Noted
	RawFrom  int64 // the oldest time of the samples that they need
	Required int   // the most producers behind a pinned step
}

// A judging is that of a span of a rule's steps, through a lens.
type judging struct {
	shelfKey
	tile.Span
	hasShort bool // some of them are withheld for their expired samples
}

// NoteAbsence says that a producer of a rule lacks samples in a span, and counts against coverage in another.
func (e *Evidence) NoteAbsence(r *rulebook.Rule, producer string, lacks, counts batch.Span) {
	reach := r.Query.Reach
	steps := rulebook.Lag{Near: -reach.Ahead, Far: reach.Back, Until: reach.Until}.Readers(tile.Span{From: lacks.From, To: lacks.To}.Within(tile.Always))
	id := rulebook.Hash(xxhash.Sum64String(producer), uint64(lacks.From), uint64(lacks.To), uint64(counts.From), uint64(counts.To))
	e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Cause, Hash: id}, From: steps.From, To: steps.To})
}

// evidenceOn may return that on more steps than a part has. complete says that none of its producers lacks anything.
func (s *Session) evidenceOn(ctx context.Context, p *part, lens Lens, complete bool) (*Evidence, error) {
	r := p.rule
	changesAll := lens.CountsDoubted || lens.Reading.At != 0 // Such a reading may change any step, and the rule itself.
	hasTerms := r.Term != 0 || r.Query == nil || r.Query.HasTerms
	if !hasTerms && !changesAll && p.short == nil && (complete || lens == Lens{}) {
		return nil, nil
	}
	key := judging{shelfKey{version: r.Version, lens: lens}, p.wanted.Span, p.short != nil}
	if known := s.knownEvidence(key); known != nil {
		return known, nil
	}
	e, err := s.judge(ctx, p, lens)
	if err != nil {
		return nil, err
	}
	if changesAll {
		e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Cause, Hash: 1}, From: -tile.Forever, To: tile.Forever})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.evidence == nil {
		s.evidence = map[judging]*Evidence{}
		s.widest = map[shelfKey]tile.Span{}
	}
	s.evidence[key] = e
	if widest := s.widest[key.shelfKey]; key.To-key.From >= widest.To-widest.From && !key.hasShort {
		s.widest[key.shelfKey] = key.Span
	}
	return e, nil
}

// knownEvidence keeps layers of rules from multiplying the work.
func (s *Session) knownEvidence(key judging) *Evidence {
	s.mu.Lock()
	defer s.mu.Unlock()
	if widest := s.widest[key.shelfKey]; key.Within(widest) == key.Span && !key.hasShort {
		key.Span = widest
	}
	return s.evidence[key]
}

func (s *Session) judge(ctx context.Context, p *part, lens Lens) (*Evidence, error) {
	r := p.rule
	e := &Evidence{RawFrom: tile.Forever}
	for _, b := range p.pinned {
		e.addPinned(r, b, lens)
	}
	if term := s.State.Terms[r.Term]; term != nil {
		for _, steps := range term.Missed {
			e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Absent, Absent: missedHistory}, From: steps.From, To: steps.To})
		}
	}
	if err := s.addCarried(ctx, e, p, lens); err != nil {
		return nil, err
	}
	for _, steps := range p.lacking {
		e.Lacking = append(e.Lacking, coverage.Withheld{Pattern: r.Pattern(nil), From: steps.From, To: steps.To})
		e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Lacking, Text: r.Name, Since: steps.From, Until: steps.To}, From: steps.From, To: steps.To})
	}
	for _, steps := range p.short {
		e.addShort(r, steps)
	}
	for _, steps := range p.evaluated {
		own, err := s.Source.Judge(ctx, r, engine.Grid{Start: steps.From, End: steps.To, Step: r.Interval}, lens)
		if err != nil {
			return nil, err
		}
		e.Withheld, e.Frozen = r.AppendPatterns(e.Withheld, own.Withheld), r.AppendPatterns(e.Frozen, own.Frozen)
		e.Picked, e.Lacking = r.AppendPatterns(e.Picked, own.Picked), r.AppendPatterns(e.Lacking, own.Lacking)
		e.Notes = append(e.Notes, own.Notes...)
		e.RawFrom = min(e.RawFrom, own.RawFrom)
		e.Required = max(e.Required, own.Required)
	}
	e.Notes = tile.JoinNotes(e.Notes, r.Interval)
	return e, nil
}

// MissedHistory is the producer that is named at the steps of an archive which lack samples that came later. Answers show this name.
const MissedHistory = "history that came after it was archived"

var missedHistory = certificate.Absent{ID: MissedHistory, State: "gap"}

func (e *Evidence) addPinned(r *rulebook.Rule, b pinnedBlock, lens Lens) {
	withheld := b.Withheld(lens.MinCoverage)
	e.Withheld = append(e.Withheld, withheld...)
	e.Frozen = append(e.Frozen, withheld...)
	e.Required = max(e.Required, b.Required)
	for _, a := range b.Absent {
		e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Absent, Absent: a.Absent}, From: max(a.From, b.From), To: min(a.To, b.To)})
	}
	hasSeries := len(b.Sent) > 0 || slices.ContainsFunc(b.row, func(t *tile.Tile) bool { return len(t.Series) > 0 })
	if r.Retention > 0 && (hasSeries || !r.Sent) {
		e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Pinned, Text: r.Name}, From: b.From, To: b.To})
	}
	if _, differs := b.readings[lens.Reading.Lasting().Kind]; differs {
		e.Notes = append(e.Notes, tile.Noted{Note: carriedCause, From: b.From, To: b.To})
	}
	if b.redone > 0 { // That was some time after the revision, so its readers may have been evaluated in between.
		e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Cause, Hash: rulebook.Hash(uint64(r.Term), uint64(b.From), uint64(b.redone))}, From: b.From, To: b.To})
	}
}

// Basis returns that of the steps.
func (e *Evidence) Basis() tile.Basis {
	b, _ := tile.BasisOf(e.Notes)
	return b
}
