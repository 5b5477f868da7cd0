package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
)

// An ID is a hash of content.
type ID = [16]byte

func hash(format string, args ...any) ID {
	sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return ID(sum[:])
}

// A Merge says how the results of a producer-local expression combine across producers.
type Merge struct {
	Kind     summary.Kind
	Grouping []string `json:",omitempty"` // sorted
	Without  bool     `json:",omitempty"`
	Items    []string `json:",omitempty"` // the labels that tell apart what a Distinct counts
}

// Group returns the labels of the group that a result falls in.
func (m Merge) Group(l labels.Labels) labels.Labels {
	switch {
	case m.Kind == summary.Value:
		return l
	case m.Without:
		return engine.DropName(l).MatchLabels(false, m.Grouping...)
	}
	return l.MatchLabels(true, m.Grouping...)
}

// Item names what a result stands for in a distinct count.
// The hash is cryptographic, so that no sender can make its value pass for another.
func (m Merge) Item(l labels.Labels) uint64 {
	sum := sha256.Sum256(l.BytesWithLabels(nil, m.Items...))
	return binary.LittleEndian.Uint64(sum[:])
}

// A Filter drops the results that an alert's threshold would drop anyway, before they are shipped.
type Filter struct {
	Op        parser.ItemType // 0 keeps everything
	Threshold float64
}

// A Part is the piece of a query that producers evaluate, on no grid yet.
type Part struct {
	Key    ID // names everything below
	Shape  ID // names what the part shares with others that differ in Values or Filter
	Text   string
	Merge  Merge
	Filter Filter

	lifted, values []string
	expr           parser.Expr // Text, less the lifted matchers
}

// newPart takes ownership of expr.
func newPart(expr parser.Expr, merge Merge, filter Filter) *Part {
	selectors := selectorsOf(expr)
	for _, s := range selectors {
		s.LabelMatchers = simplify(s.LabelMatchers)
		s.Offset = s.OriginalOffset
	}
	parser.Inspect(expr, shieldInfinity)
	p := &Part{Text: engine.Print(expr), Merge: merge, Filter: filter, expr: expr}
	p.lifted, p.values = lift(selectors)
	p.Key = hash("%q %d %q %t %q %v", p.Text, merge.Kind, merge.Grouping, merge.Without, merge.Items, filter)
	p.Shape = hash("%q %d %q %t %q %q", expr, merge.Kind, merge.Grouping, merge.Without, merge.Items, p.lifted)
	return p
}

// shieldInfinity keeps `Inf ^ x` from being printed as `+Inf ^ x`, which reads as `+(Inf ^ x)`.
func shieldInfinity(node parser.Node, _ []parser.Node) error {
	if b, ok := node.(*parser.BinaryExpr); ok && b.Op == parser.POW {
		if n, ok := b.LHS.(*parser.NumberLiteral); ok && math.IsInf(n.Val, 0) {
			b.LHS = &parser.ParenExpr{Expr: n}
		}
	}
	return nil
}

// String says what producers do for the part.
func (p *Part) String() string {
	switch {
	case p.Filter.Op != 0:
		return fmt.Sprintf("each producer ships the series of %s that are %s %g", p.Text, p.Filter.Op, p.Filter.Threshold)
	case p.Merge.Kind == summary.Value:
		return "each producer ships the series of " + p.Text
	}
	return fmt.Sprintf("each producer ships its %s of %s", p.Merge, p.Text)
}

// String names what is kept, such as "exact sum by (depot)".
func (m Merge) String() string {
	switch {
	case m.Kind == summary.Value:
		return "series"
	case m.Without:
		return kindNames[m.Kind] + " without (" + strings.Join(m.Grouping, ", ") + ")"
	case len(m.Grouping) > 0:
		return kindNames[m.Kind] + " by (" + strings.Join(m.Grouping, ", ") + ")"
	}
	return kindNames[m.Kind]
}

var kindNames = map[summary.Kind]string{summary.Sum: "exact sum", summary.Count: "count", summary.Min: "minimum",
	summary.Max: "maximum", summary.Moments: "exact moments", summary.Quantile: "quantile sketch",
	summary.Ranks: "rank sketch", summary.Distinct: "HyperLogLog"}

// A Definition is what the views of one panel or rule have in common.
type Definition struct {
	ID     ID
	Shape  ID          // names what it shares with those on other grids
	Expr   parser.Expr // to be run on the series that carry a view's values for Lifted
	Lifted []string
	Merge  Merge

	Step       int64 // it is evaluated at the multiples of this
	Reach, Lag int64 // at t, it reads samples in (t-Reach, t-Lag]
	StepWork   int64 // for each series, as engine.StepWork
	Selectors  [][]*labels.Matcher
	NeedsAll   bool // it is empty wherever any of those is
}

// Long reports whether its windows are so long, or its steps so far apart, that stored aggregates are cheaper than samples.
func (d *Definition) Long() bool {
	return d.Reach-d.Lag >= engine.LongWindow || d.Step >= engine.LongStep
}

// Name is the definition's ID, as people see it.
func (d *Definition) Name() string { return hex.EncodeToString(d.ID[:6]) }

// Project guesses the labels that a series' result has, for estimates of size.
func (d *Definition) Project(l labels.Labels) labels.Labels {
	parser.Inspect(d.Expr, func(n parser.Node, _ []parser.Node) error {
		if a, ok := n.(*parser.AggregateExpr); ok && a.Op != parser.TOPK && a.Op != parser.BOTTOMK {
			l = l.MatchLabels(!a.Without, a.Grouping...)
		} else if c, ok := n.(*parser.Call); ok && c.Func.Name == "histogram_quantile" {
			l = l.MatchLabels(false, labels.BucketLabel)
		}
		return nil
	})
	return l
}

// A View is a definition with a value for each lifted label: the unit that is computed and stored.
type View struct {
	ID     ID
	Input  ID // names what it shares with views that differ only in their grid or threshold
	Def    *Definition
	Values []string
	Filter Filter
	Text   string

	selectors atomic.Pointer[[][]*labels.Matcher]
}

func needsAll(e parser.Expr) bool {
	all := true
	parser.Inspect(e, func(n parser.Node, _ []parser.Node) error {
		if b, ok := n.(*parser.BinaryExpr); ok && (b.Op == parser.LOR || b.Op == parser.LUNLESS) {
			all = false
		}
		return nil
	})
	return all
}

// On puts the part on a grid. The slice joins a definition from shared, or adds its own.
func (p *Part) On(step int64, shared map[ID]*Definition) *View {
	id := hash("%x %d", p.Shape, step)
	def := shared[id]
	if def == nil {
		def = &Definition{ID: id, Shape: p.Shape, Expr: p.expr, Lifted: p.lifted, Merge: p.Merge, Step: step,
			Selectors: parser.ExtractSelectors(p.expr)}
		def.Reach, def.Lag = Window(p.expr)
		def.StepWork = engine.StepWork(p.expr)
		def.NeedsAll = needsAll(p.expr)
		shared[id] = def
	}
	return &View{ID: hash("%x %d", p.Key, step), Input: hash("%x %q", p.Shape, p.values), Def: def, Values: p.values, Filter: p.Filter, Text: p.Text}
}

// Selectors returns the view's selectors with the lifted matchers put back. Every shard shares them.
func (s *View) Selectors() [][]*labels.Matcher {
	if known := s.selectors.Load(); known != nil {
		return *known
	}
	all := make([][]*labels.Matcher, len(s.Def.Selectors))
	for i, rest := range s.Def.Selectors {
		all[i] = slices.Clone(rest)
		for j, name := range s.Def.Lifted {
			all[i] = append(all[i], labels.MustNewMatcher(labels.MatchEqual, name, s.Values[j]))
		}
		all[i] = slices.Clip(all[i])
	}
	s.selectors.Store(&all)
	return all
}

// Excludes reports whether it is sure that no series with all of these labels feeds the slice.
func (s *View) Excludes(common labels.Labels) bool {
	for i, name := range s.Def.Lifted {
		if v := common.Get(name); v != "" && v != s.Values[i] {
			return true
		}
	}
	return false
}

// Window says that at t, expr reads the samples in (t-reach, t-lag].
func Window(expr parser.Expr) (reach, lag int64) {
	from, to := engine.Span(expr, engine.Grid{}, engine.Lookback)
	return 1 - from, -to
}

func selectorsOf(expr parser.Expr) (all []*parser.VectorSelector) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if s, ok := n.(*parser.VectorSelector); ok {
			all = append(all, s)
		}
		return nil
	})
	return all
}

// simplify undoes the ways in which a dashboard variable dresses up "everything" and "this one".
func simplify(matchers []*labels.Matcher) (plain []*labels.Matcher) {
	for _, m := range matchers {
		if m.Type == labels.MatchRegexp {
			if m.Value == ".*" {
				continue
			}
			if set := m.SetMatches(); len(set) == 1 {
				m = labels.MustNewMatcher(labels.MatchEqual, m.Name, set[0])
			}
		}
		plain = append(plain, m)
	}
	return plain
}

// lift removes the equality matchers that all the selectors have, and returns them.
func lift(selectors []*parser.VectorSelector) (names, values []string) {
	candidates := slices.SortedFunc(slices.Values(selectors[0].LabelMatchers), func(a, b *labels.Matcher) int {
		return strings.Compare(a.Name, b.Name)
	})
	for _, m := range candidates {
		same := sameAs(m)
		lacks := func(s *parser.VectorSelector) bool { return !slices.ContainsFunc(s.LabelMatchers, same) }
		if m.Type != labels.MatchEqual || m.Name == model.MetricNameLabel || slices.ContainsFunc(selectors, lacks) {
			continue
		}
		names = append(names, m.Name)
		values = append(values, strings.Clone(m.Value)) // Or it would keep the query's text alive.
		for _, s := range selectors {
			s.LabelMatchers = slices.DeleteFunc(s.LabelMatchers, same)
		}
	}
	return names, values
}
