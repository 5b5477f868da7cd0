package recording

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"vouch/internal/promql/engine"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// A pinnedBlock is one that has been read from its file.
type pinnedBlock struct {
	tile.Span
	*pinned.Contents                           // without its series, which are in
	row, ownSteps    tile.Row                  // as an instant selector and a range see them
	readings         map[reading.Kind]tile.Row // of a cycle, where those differ
	redone           int
}

// A layout says where a rule's steps in some span come from.
type layout struct {
	pinned    []pinnedBlock
	evaluated []tile.Span
	lacking   []tile.Span
	expired   []tile.Span // they are left out, with their samples
	short     []tile.Span // they have lost some of their samples, and are withheld

	clipped *tile.Span // the query's steps whose windows are within the retention, and begin with short steps; nil if there are none
}

func (s *Session) layoutOf(ctx context.Context, r *rulebook.Rule, steps tile.Span) (l layout, err error) {
	if r == s.Pinning && !r.ReadsItself() {
		return layout{evaluated: []tile.Span{steps}}, nil
	}
	term := s.State.Terms[r.Term]
	if term == nil || term.Retention == 0 {
		if r.Query != nil && !r.Sent {
			l.evaluated = []tile.Span{steps}
		}
		return l, nil
	}
	if l.pinned, err = s.blocksIn(ctx, term, steps); err != nil || r.Sent { // The other steps of that are read as they were sent.
		return l, err
	}
	var have []tile.Span
	for _, b := range l.pinned {
		have = append(have, b.Span)
	}
	_, rest := steps.Split(have)
	possible := s.firstPossible(r, term)
	for _, free := range rest {
		if lacking := free.Within(tile.Span{From: -tile.Forever, To: possible - 1}).Steps(r.Interval); !lacking.Empty() {
			l.lacking = append(l.lacking, lacking)
		}
		if evaluated := free.Within(tile.Span{From: possible, To: tile.Forever}).Steps(r.Interval); !evaluated.Empty() {
			l.evaluated = append(l.evaluated, evaluated)
		}
	}
	return l, nil
}

// blocksIn returns those of a term, which may be nil, that have some steps.
func (s *Session) blocksIn(ctx context.Context, term *pinned.Term, steps tile.Span) (found []pinnedBlock, _ error) {
	if term == nil {
		return nil, nil
	}
	first := sort.Search(len(term.Blocks), func(i int) bool { return term.Blocks[i].To >= steps.From })
	for _, file := range term.Blocks[first:] {
		if file.From > steps.To {
			break
		}
		blocks, err := s.blocksOf(ctx, file)
		if err != nil {
			return nil, err
		}
		for _, b := range blocks {
			if !b.Within(steps).Empty() {
				found = append(found, b)
			}
		}
	}
	return found, nil
}

// firstPossible returns the first step of a rule with a term that can still be evaluated as it was.
func (s *Session) firstPossible(r *rulebook.Rule, term *pinned.Term) int64 {
	switch {
	case r.Query == nil:
		return tile.Forever
	case r.ReadsItself():
		return max(term.Through()+1, s.Horizon)
	case s.Horizon == 0 || r.Query.Reach.Raw == 0:
		return -tile.Forever
	}
	return s.Horizon + r.Query.Reach.Raw
}

// blocksOf returns those in a file, or none if it is lost.
func (s *Session) blocksOf(ctx context.Context, file pinned.Block) ([]pinnedBlock, error) {
	shelf := s.shelf(shelfKey{file: file.File})
	shelf.mu.Lock()
	all := shelf.blocks
	shelf.mu.Unlock()
	if all != nil {
		return all, nil
	}
	blocks, err := s.State.Load.Blocks(ctx, file.File)
	if err != nil {
		return nil, err
	}
	var bytes int64
	for _, b := range blocks {
		read, err := readBlock(b)
		if err != nil {
			return nil, fmt.Errorf("cannot read the pinned steps in %s: %w", file.File, err)
		}
		read.redone = file.Redone
		all = append(all, read)
		bytes += read.row.Bytes()*int64(1+len(read.readings)) + engine.Size(read.Sent) + tile.NoteBytes*int64(len(read.Absent)+len(read.Usual)+len(read.Strict))
	}
	defer s.Cache.makeRoom()
	shelf.mu.Lock()
	defer shelf.mu.Unlock()
	shelf.blocks = all
	s.Cache.resize(shelf, bytes)
	return all, s.Charge(bytes) // The cache may drop them while the request still has them.
}

func readBlock(b pinned.Block) (pinnedBlock, error) {
	c, err := pinned.Decode(b.Data)
	if err != nil {
		return pinnedBlock{}, err
	}
	g := engine.Grid{Start: b.From, End: b.To, Step: b.Step}
	read := pinnedBlock{Span: tile.Span{From: b.From, To: b.To}, Contents: c, row: tile.Cut(c.Series, nil, g, b.Step, nil)}
	read.ownSteps = read.row
	if c.Between != nil {
		read.ownSteps = tile.Cut(c.OwnSteps(b), nil, g, b.Step, nil)
	}
	for kind, series := range c.Readings {
		if read.readings == nil {
			read.readings = map[reading.Kind]tile.Row{}
		}
		read.readings[kind] = tile.Cut(series, nil, g, b.Step, nil)
	}
	c.Series, c.Between, c.Readings = nil, nil, nil
	return read, nil
}

// firstWithResults returns a step before which a rule has none, so that a month's window over ten minutes of samples costs ten minutes.
func (s *Session) firstWithResults(r *rulebook.Rule) int64 {
	if r.Query.MakesSeries || r.Volatile() || slices.ContainsFunc(r.Cycle, func(member *rulebook.Rule) bool { return member.Query.MakesSeries }) {
		return -tile.Forever
	}
	earliest := s.Source.Earliest()
	if r.Query.HasTerms { // The samples behind a pinned step may be forgotten.
		earliest = min(earliest, s.State.Terms.First())
	}
	return r.Query.Reach.FirstReader(earliest)
}
