package coverage

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// These labels tell groups apart that have the same results. They are not UTF-8, so no series has them.
const (
	// sideLabel is on the groups of an operand that is joined to other producers' series. Those say nothing of its
	// own: kube-state-metrics may be complete for a workload of which every pod is dark.
	sideLabel = "\xfeside"
	// hiderLabel is the same for the left of an `or`, in the groups of other producers' series that it hides.
	hiderLabel = "\xfehider"
	// blindLabel is on a group that stands for several which cannot be told apart. It may lack nobody, since
	// that producer may be all that one of them has.
	blindLabel = "\xfeblind"
)

// unmarked returns the pattern of a group's results.
func unmarked(p Pattern) (results Pattern) {
	for i, l := range p {
		if l.Name != sideLabel && l.Name != hiderLabel && l.Name != blindLabel {
			results = append(slices.Grow(results, len(p)-i), l)
		}
	}
	return results
}

// A hop is one operator on the way from a selector up to its operand's results.
type hop struct {
	next  *hop // nil at the operand
	up    transform
	plain bool     // see upward
	sets  string   // the label that label_replace or label_join writes,
	reads []string // and those that it reads
	adds  bool     // results get labels from other series
	hides bool     // it is the left of an `or on`, so a series is a result itself, and hides others
	join  *join    // nil unless it matters which series of another operand match, and that can be known

	regexSize int // of label_replace
}

// A join is a binary operator with `on` or `ignoring`, as one of its operands sees it.
type join struct {
	key      transform // from a result to the labels on which the operands matched
	other    *hop      // the other operand's
	partners []source  // its selectors
	on       []string  // the matching labels, or nil with `ignoring`
	toOne    bool      // a series has one partner at a step, or takes no labels from them
	within   bool      // a series matches only those of its own producer
	personal bool      // it matches on a label such as pod, so a total by that is of few producers
}

func newHop(parent, child parser.Expr, next *hop) *hop {
	h := &hop{next: next}
	h.up, h.plain = upward(parent, child)
	switch n := parent.(type) {
	case *parser.Call:
		switch h.adds = function.Selects.In(n); n.Func.Name {
		case "label_replace":
			h.sets, h.reads, h.regexSize = text(n.Args[1]), texts(n.Args[3:4]), engine.PatternSize(text(n.Args[4]))
		case "label_join":
			h.sets, h.reads = text(n.Args[1]), texts(n.Args[3:])
		}
	case *parser.BinaryExpr:
		m := n.VectorMatching
		h.adds = m != nil && len(m.Include) > 0 && (child == n.LHS) == (m.Card == parser.CardManyToOne)
		h.hides = n.Op == parser.LOR && child == n.LHS && !h.plain
	}
	return h
}

// joinOf returns nil if an operand's own labels say all that can be known of its results.
func joinOf(b *parser.BinaryExpr, left bool, other parser.Expr) *join {
	m := b.VectorMatching
	if !needs(b, left, other) || len(m.MatchingLabels)+len(m.Include) == 0 {
		return nil
	}
	matched := project(m.On, m.MatchingLabels...)
	j := &join{key: func(p Pattern) Pattern { return matched(drop(m.Include...)(p)) }}
	j.toOne = m.Card == parser.CardOneToOne || left == (m.Card != parser.CardOneToMany) && b.Op != parser.LOR
	if m.On {
		j.on = m.MatchingLabels
		j.personal = slices.ContainsFunc(j.on, personal.MatchString)
	}
	return j
}

// needs reports whether what an operand's series do depends on series of the other, which the catalogs have.
func needs(b *parser.BinaryExpr, left bool, other parser.Expr) bool {
	feedsAlone := b.Op == parser.LOR && !left || b.Op == parser.LUNLESS && left || fills(b)
	return !feedsAlone && listed(other)
}

func fills(b *parser.BinaryExpr) bool {
	m := b.VectorMatching
	return m != nil && (m.FillValues.LHS != nil || m.FillValues.RHS != nil)
}

// listed reports whether the catalogs have a series behind each result of e. The cluster's own metrics and
// recorded series are in none.
func listed(e parser.Expr) bool {
	if s, ok := e.(*parser.VectorSelector); ok {
		name := engine.MetricName(s.LabelMatchers)
		return name != "ALERTS" && !strings.HasPrefix(name, "vouch_") && !slices.ContainsFunc(s.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == Recorded })
	}
	from := slices.DeleteFunc(slices.Clone(children(e)), func(child parser.Expr) bool { return !hasLabels(child) })
	return len(from) > 0 && !slices.ContainsFunc(from, func(child parser.Expr) bool { return !listed(child) })
}

func hasLabels(e parser.Expr) bool {
	return e.Type() == parser.ValueTypeVector || e.Type() == parser.ValueTypeMatrix
}

// A trail is what has become of one series' labels on the way up.
type trail struct {
	Pattern
	whole bool // it has no other labels
	blind bool // it has some that could not be worked out
	// during has the steps at which the series that it was joined to are there. A host that has been upgraded still has the
	// info series of its last version in its catalog, and must not make good the outage of those that still run that.
	during batch.Span
}

var always = batch.Span{From: batch.Never, To: batch.Forever}

func overlap(a, b batch.Span) batch.Span {
	return batch.Span{From: max(a.From, b.From), To: min(a.To, b.To)}
}

func hull(a, b batch.Span) batch.Span {
	return batch.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// stepsWith returns those at which a source has a series whose samples are in a span.
func (s *source) stepsWith(life batch.Span) batch.Span {
	steps := always
	if !s.pinned && life.From != batch.Never {
		steps.From = life.From + s.lag
	}
	if !s.pinned && life.To != batch.Forever {
		steps.To = life.To + s.lag + s.window
	}
	return steps
}

// A follower works out which results series feed, by doing to their labels what the query does.
// It looks up the other operand of a join in the catalogs.
type follower struct {
	producerLabel string
	catalogs      func(yield func(*rosterview.Catalog) bool)
	fleet         *follower // for joins across producers; nil if this is that one

	indexes map[*hop]map[uint64][]trail // the partners by their key; nil if some are not known
	beyond  map[passage][]trail
	// credit grows with each series and shrinks with each match, so that no join takes the square of its series.
	credit  int
	crowded bool    // some series has used up more than its own credit
	effort  *effort // shared with the followers that come from it
}

// An effort is the work on one producer count. That holds a lock, and so cannot wait for the request's budget. Instead it
// stops at its allowance, and is begun again with a larger one once that much has been paid for.
type effort struct {
	meter.Cost
	allowance int64
}

// firstAllowance is about 30 ms of work.
const firstAllowance = 1 << 20

func (e *effort) overrun() bool { return e.Work > e.allowance }

// spend counts the work on one pattern, and reports whether it was allowed.
func (e *effort) spend(p Pattern, more int) bool {
	e.Work += int64(32 + 8*len(p) + more)
	return !e.overrun()
}

// keep counts the memory of one.
func (e *effort) keep(p Pattern) { e.Bytes += int64(96 + 32*len(p)) }

// A passage is the series that have the same labels at a join, on their way to some hop.
type passage struct {
	at, until *hop
	labels    uint64
}

const creditPerSeries = 256

func followFleet(r *rosterview.Completeness, producerLabel string) *follower {
	return &follower{producerLabel: producerLabel, effort: &effort{allowance: math.MaxInt64}, catalogs: func(yield func(*rosterview.Catalog) bool) {
		for _, list := range r.Lists {
			for _, c := range list.Catalogs {
				if !yield(c) {
					return
				}
			}
		}
	}}
}

// of returns a follower for one producer's series.
func (f *follower) of(c *rosterview.Catalog) *follower {
	return &follower{producerLabel: f.producerLabel, catalogs: slices.Values([]*rosterview.Catalog{c}), fleet: f, effort: f.effort}
}

// used reports whether anything has been worked out from other producers' series.
func (f *follower) used() bool { return f.indexes != nil }

// follow returns what becomes of a source's series below some hop, or at the top if that is nil.
func (f *follower) follow(s *source, l labels.Labels, until *hop) []trail {
	if f.effort.overrun() {
		return nil
	}
	f.credit += creditPerSeries
	return f.climb(trail{Pattern: patternOf(l), whole: true, during: always}, s.first, until)
}

func (f *follower) climb(t trail, h, until *hop) (ends []trail) {
	for ; h != until; h = h.next {
		if !f.effort.spend(t.Pattern, h.matching(t.Pattern)) {
			return nil
		}
		// A total over many producers bears alike on all that it is joined to, unless it takes labels from them.
		_, named := t.find(f.producerLabel)
		joined := h.join != nil && t.whole && (named || h.adds || h.join.personal) && f.index(h) != nil
		// It is a result itself. Passing the hop says as much, if that leaves it all its labels, but its partners do not.
		if h.hides && (joined || len(h.up(t.Pattern)) < len(t.Pattern)) {
			f.credit--
			if f.credit < 0 {
				return f.pay(nil)
			}
			ends = append(ends, f.climb(t, h.next, until)...)
		}
		if joined {
			if found, known := f.across(t, h, until); known {
				for _, end := range found {
					end.during = overlap(end.during, t.during)
					if h.hides && !h.join.within && until == nil {
						end.Pattern = end.with(hiderLabel, "")
					}
					ends = append(ends, end)
				}
				return ends
			}
		}
		t = h.pass(t)
	}
	return append(ends, t)
}

// matching is the work of label_replace's regular expression.
func (h *hop) matching(p Pattern) int {
	if h.regexSize == 0 {
		return 0
	}
	value, _ := p.value(h.reads[0])
	return min(h.regexSize*(1+len(value)), mostMatching)
}

// pass takes a trail through an operator without looking at any other series.
func (h *hop) pass(t trail) trail {
	if h.sets == "" {
		return trail{h.up(t.Pattern), t.whole && h.plain, t.blind || h.adds, t.during}
	} else if schema.IsMetadataLabel(h.sets) {
		return t
	}
	if t.whole {
		t.Pattern = t.spelled(h.reads).spelled([]string{h.sets})
	}
	t.Pattern = h.up(t.Pattern)
	if _, known := t.find(h.sets); !known {
		t.whole = false
		t.blind = true
	} else if t.whole {
		t.Pattern = slices.DeleteFunc(slices.Clone(t.Pattern), func(l labels.Label) bool { return l.Value == "" })
	}
	return t
}

// across takes a whole trail through a join, once for each series that matches it. With none, it feeds nothing.
func (f *follower) across(t trail, h, until *hop) (ends []trail, known bool) {
	index := f.index(h)
	own := h.up(t.Pattern)
	at := passage{h, until, own.hash()}
	if ends, done := f.beyond[at]; done {
		return f.pay(ends), true
	}
	partners := index[h.join.key(own).hash()]
	seen := map[uint64]int{}
	if len(partners) > creditPerSeries/2 && !h.join.within { // It is one of a crowd, as in `and on (job)`, and is judged with that.
		return nil, false
	}
	f.credit -= len(partners)
	f.crowded = f.crowded || len(partners) > creditPerSeries/2
	if f.credit < 0 {
		return f.pay(nil), true
	}
	for _, partner := range partners {
		both := slices.Concat(own, partner.Pattern)
		if !f.effort.spend(both, 0) {
			break
		}
		slices.SortStableFunc(both, func(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) })
		both = slices.CompactFunc(both, func(a, b labels.Label) bool { return a.Name == b.Name })
		for _, end := range f.climb(trail{Pattern: both, whole: true, blind: t.blind, during: partner.during}, h.next, until) {
			hash := end.hash()
			if i, twice := seen[hash]; twice && end.whole && !keepsApart(ends, i, end.during) {
				ends[i].during = hull(ends[i].during, end.during)
			} else {
				seen[hash], ends = len(ends), append(ends, end)
				f.effort.keep(end.Pattern)
			}
		}
	}
	if f.beyond == nil {
		f.beyond = map[passage][]trail{}
	}
	f.beyond[at] = ends
	return ends, true
}

// keepsApart reports whether some steps need a trail of their own beside one with the same labels, because a
// partner was away in between. They get one only while that cannot turn the trails into a crowd.
func keepsApart(trails []trail, same int, steps batch.Span) bool {
	other := trails[same].during
	pause := max(steps.From, other.From) > min(steps.To, other.To)+endingTogether
	return pause && len(trails) < creditPerSeries/4
}

// pay returns some trails, or one that knows nothing if they cannot be afforded.
func (f *follower) pay(ends []trail) []trail {
	f.effort.spend(nil, 32*len(ends))
	f.credit -= len(ends)
	f.crowded = f.crowded || f.credit < 0 || len(ends) > creditPerSeries/2
	if f.credit < 0 {
		f.credit = 0
		return []trail{{blind: true, during: always}}
	}
	return ends
}

// index returns what the other operand's series give to the results of a join.
func (f *follower) index(h *hop) map[uint64][]trail {
	if !h.join.within && f.fleet != nil {
		return f.fleet.index(h)
	} else if index, done := f.indexes[h]; done {
		return index
	}
	index := map[uint64][]trail{}
	seen := map[uint64]int{}
	known := true
	for c := range f.catalogs {
		for i := 0; i < len(h.join.partners) && f.effort.spend(nil, c.Names().Len()/16); i++ {
			s := &h.join.partners[i]
			s.selector.Stays(c, func(l labels.Labels, life batch.Span) {
				for _, t := range f.follow(s, l, h.join.other) {
					p := h.join.other.up(t.Pattern)
					during := overlap(t.during, s.stepsWith(life))
					known = known && t.whole
					key := h.join.key(p).hash()
					if at, twice := seen[p.hash()]; twice && !keepsApart(index[key], at, during) {
						index[key][at].during = hull(index[key][at].during, during)
					} else {
						seen[p.hash()], index[key] = len(index[key]), append(index[key], trail{Pattern: p, during: during})
						f.effort.keep(p)
					}
				}
			})
		}
	}
	if !known {
		index = nil
	}
	if f.indexes == nil {
		f.indexes = map[*hop]map[uint64][]trail{}
	}
	f.indexes[h] = index
	return index
}

// spelled says outright that a series, all of whose labels are known, lacks some others.
func (p Pattern) spelled(names []string) Pattern {
	for _, name := range names {
		if _, has := p.find(name); !has && !schema.IsMetadataLabel(name) {
			p = p.with(name, "")
		}
	}
	return p
}
