package recording

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
)

// A pinnedBlock is one that has been read from its file.
type pinnedBlock struct {
	span
	*pinned.Contents     // without its series, which are in
	row, ownSteps    row // as an instant selector and a range see them
	redone           int
}

// A layout says where a rule's steps in some span come from.
type layout struct {
	pinned    []pinnedBlock
	evaluated []span
	lacking   []span
}

func (s *Session) layoutOf(ctx context.Context, r *Rule, steps span) (l layout, _ error) {
	if r == s.Pinning && !r.ReadsItself() {
		return layout{evaluated: []span{steps}}, nil
	}
	term := s.State.Terms[r.Term]
	if term == nil || term.Retention == 0 {
		if r.Query != nil && !r.Sent {
			l.evaluated = []span{steps}
		}
		return l, nil
	}
	var have []span
	first := sort.Search(len(term.Blocks), func(i int) bool { return term.Blocks[i].To >= steps.from })
	for _, file := range term.Blocks[first:] {
		if file.From > steps.to {
			break
		}
		blocks, err := s.blocksOf(ctx, file)
		if err != nil {
			return l, err
		}
		for _, b := range blocks {
			if !b.within(steps).empty() {
				l.pinned, have = append(l.pinned, b), append(have, b.span)
			}
		}
	}
	if r.Sent { // Its other steps are read as they were sent.
		return l, nil
	}
	_, rest := steps.split(have)
	possible := s.firstPossible(r, term)
	for _, free := range rest {
		if lacking := free.within(span{-forever, possible - 1}).steps(r.Interval); !lacking.empty() {
			l.lacking = append(l.lacking, lacking)
		}
		if evaluated := free.within(span{possible, forever}).steps(r.Interval); !evaluated.empty() {
			l.evaluated = append(l.evaluated, evaluated)
		}
	}
	return l, nil
}

// firstPossible returns the first step of a rule with a term that can still be evaluated as it was.
func (s *Session) firstPossible(r *Rule, term *pinned.Term) int64 {
	switch {
	case r.Query == nil:
		return forever
	case r.ReadsItself():
		return max(term.Through()+1, s.Horizon)
	case s.Horizon == 0 || r.Query.reach.raw == 0:
		return -forever
	}
	return s.Horizon + r.Query.reach.raw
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
		bytes += read.row.bytes() + noteBytes*int64(len(read.Absent)+len(read.Usual)+len(read.Strict))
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
	read := pinnedBlock{span: span{b.From, b.To}, Contents: c, row: tilesOf(c.Series, nil, g, b.Step, nil)}
	read.ownSteps = read.row
	if c.Between != nil {
		read.ownSteps = tilesOf(c.OwnSteps(b), nil, g, b.Step, nil)
	}
	c.Series, c.Between = nil, nil
	return read, nil
}

// firstWithResults returns a step before which a rule has none, so that a month's window over ten minutes of samples costs ten minutes.
func (s *Session) firstWithResults(r *Rule) int64 {
	if r.Query.makesSeries || r.volatile() || slices.ContainsFunc(r.cycle, func(member *Rule) bool { return member.Query.makesSeries }) {
		return -forever
	}
	earliest := s.Source.Earliest()
	if r.Query.hasTerms { // The samples behind a pinned step may be forgotten.
		earliest = min(earliest, s.State.Terms.First())
	}
	return r.Query.reach.firstReader(earliest)
}

// makesSeries reports whether an expression can have results where it selects nothing, as vector(1), hour() and absent(x) do.
func makesSeries(e parser.Expr) (makes bool) {
	if c, ok := e.(*parser.Call); ok && c.Type() == parser.ValueTypeVector {
		makes = len(c.Args) == 0 || slices.Contains([]string{"vector", "absent", "absent_over_time"}, c.Func.Name)
	}
	engine.EachChild(e, func(child *parser.Expr) { makes = makes || makesSeries(*child) })
	return makes
}
