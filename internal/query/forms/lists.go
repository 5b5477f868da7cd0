package forms

import (
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/strutil"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// compiledBytes is the memory that a byte of a list can take once it is compiled.
const compiledBytes = 40

// Lists is what is known of a query with long lists of label values. They change whenever a host
// comes or goes, so it is the general query, with `.+` in their place, that is planned.
type Lists struct {
	// all answers while the lists leave nothing out. apart, if not nil, answers for any lists, at
	// the price of a row for each value. literal is nil if the text is too long for collectors.
	all, apart, literal *variantSet

	byLabel map[string]*labels.Matcher
	strays  [][]*labels.Matcher // select what the general query does and this one does not
	held    []*list

	mu      sync.Mutex
	scopes  []*rosterview.Scope // of the strays, by shard
	cleared []clearance         // by shard
}

// A clearance is a span in which none of a shard's forgotten series was a stray, at a position.
type clearance struct {
	batch.Span
	position uint64
}

// A list is compiled once for all the panels that send it.
type list struct {
	once     sync.Once
	compiled atomic.Bool
	matcher  *labels.Matcher // nil if the list is not valid or plain, or takes series that lack the label
}

// ListCache finds the lists that some prepared query still holds.
type ListCache struct {
	mu       sync.Mutex
	byDigest map[string]weak.Pointer[list]
}

// The seeds are secret, so no client can make two texts collide.
var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// Digest stands for a long text. It is no valid query, and as a regular expression it is a literal.
func Digest(text string) string {
	return fmt.Sprintf("#%016x%016x", maphash.String(seeds[0], text), maphash.String(seeds[1], text))
}

// get returns a list, and the memory that it took if it is new.
func (c *ListCache) get(ctx context.Context, key, quoted string) (l *list, bytes int64, err error) {
	c.mu.Lock()
	l = c.byDigest[key].Value()
	if l == nil {
		maps.DeleteFunc(c.byDigest, func(_ string, p weak.Pointer[list]) bool { return p.Value() == nil })
		l = new(list)
		if c.byDigest == nil {
			c.byDigest = map[string]weak.Pointer[list]{}
		}
		c.byDigest[key] = weak.Make(l)
	}
	c.mu.Unlock()
	if !l.compiled.Load() {
		if err := meter.Charge(ctx, engine.CompileCost(len(quoted))); err != nil {
			return nil, 0, err
		}
	}
	l.once.Do(func() { l.matcher, bytes = compileList(quoted), int64(compiledBytes*len(quoted)) })
	l.compiled.Store(true)
	return l, bytes, nil
}

func compileList(quoted string) *labels.Matcher {
	regex, err := strutil.Unquote(quoted)
	if err != nil || engine.Costly(regex) {
		return nil
	}
	// Without its parentheses, a list of plain words becomes a map.
	if inner := regex[1 : len(regex)-1]; regex[0] == '(' && regex[len(regex)-1] == ')' && !strings.ContainsAny(inner, `()\[?*+{`) {
		regex = inner
	}
	m, err := labels.NewMatcher(labels.MatchRegexp, "", regex)
	if err != nil || m.Matches("") {
		return nil
	}
	return m
}

// parse is engine.Parse with the lists taken from the cache. general is "" if there are none.
// bytes is what the regular expressions that it compiled take beyond an ordinary text.
func (c *ListCache) parse(ctx context.Context, text string) (expr parser.Expr, general string, l *Lists, bytes int64, err error) {
	found := map[string]*list{}
	general = plan.ReplaceLists(text, func(quoted string) string {
		if err != nil {
			return ""
		}
		var one *list
		var size int64
		key := Digest(quoted)
		one, size, err = c.get(ctx, key, quoted)
		bytes += size
		if err != nil || one.matcher == nil {
			return ""
		}
		found[key] = one
		return key
	})
	if err != nil {
		return nil, "", nil, 0, err
	}
	cost, err := engine.ChargeParse(ctx, general)
	if err != nil {
		return nil, "", nil, 0, err
	}
	bytes += cost.Bytes - engine.CompileCost(min(len(general), plan.MaxLiteral)).Bytes
	if expr, err = engine.Parse(general); err != nil || len(found) == 0 {
		return expr, "", nil, bytes, err
	}
	for key := range found {
		general = strings.ReplaceAll(general, key, plan.AnyValue)
	}
	l = &Lists{byLabel: map[string]*labels.Matcher{}, held: slices.Collect(maps.Values(found))}
	l.restore(parser.ExtractSelectors(expr), found)
	return expr, general, l, bytes, nil
}

// restore puts the lists back in place of their digests.
func (l *Lists) restore(selectors [][]*labels.Matcher, found map[string]*list) {
	meaning := map[string]string{} // of `.+` on each label in the general query
	ambiguous := false
	for _, matchers := range selectors {
		general := slices.Clone(matchers)
		var negated []*labels.Matcher
		for i, m := range matchers {
			if m.Type != labels.MatchRegexp || found[m.Value] == nil && m.Value != plan.AnyValue {
				continue
			}
			ambiguous = ambiguous || meaning[m.Name] != "" && meaning[m.Name] != m.Value || strings.Contains(m.Name, ",")
			meaning[m.Name] = m.Value
			if found[m.Value] != nil {
				in := *found[m.Value].matcher
				out := *found[m.Value].matcher
				in.Name, out.Name, out.Type = m.Name, m.Name, labels.MatchNotRegexp
				matchers[i], general[i] = &in, labels.MustNewMatcher(labels.MatchRegexp, m.Name, plan.AnyValue)
				l.byLabel[m.Name], negated = &in, append(negated, &out)
			}
		}
		for _, m := range negated {
			l.strays = append(l.strays, append(slices.Clone(general), m))
		}
	}
	if ambiguous {
		l.byLabel = nil
	}
}

// split makes the variant sets of a query with lists, and returns them in the order to try.
func (l *Lists) split(text, general string, expr parser.Expr, producerLabel string) (variantSets []*variantSet, err error) {
	generalExpr, err := engine.Parse(general)
	if err != nil {
		return nil, err
	}
	if l.all, err = newVariantSet(plan.Query{Expr: general}, generalExpr, producerLabel); err != nil {
		return nil, err
	}
	if len(text) <= plan.MaxLiteral {
		l.literal, _ = newVariantSet(plan.Query{Expr: text}, expr, producerLabel)
	}
	if l.byLabel != nil {
		v := plan.Variant{Apart: strings.Join(slices.Sorted(maps.Keys(l.byLabel)), ",")}
		l.apart, _ = newVariantSet(plan.Query{Expr: general, Variant: v}, generalExpr, producerLabel)
	}
	return slices.DeleteFunc([]*variantSet{l.all, l.literal, l.apart}, func(f *variantSet) bool { return f == nil }), nil
}

// Picks reports whether a group that was kept apart by some labels is in their lists.
func (l *Lists) Picks(group labels.Labels, apart []string) bool {
	return !slices.ContainsFunc(apart, func(name string) bool { return !l.byLabel[name].Matches(group.Get(name)) })
}

func (l *Lists) scopesFor(shards int) []*rosterview.Scope {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.scopes) < shards {
		var selectors []rosterview.Selector
		for _, matchers := range l.strays {
			selectors = append(selectors, rosterview.NewSelector(matchers))
		}
		l.scopes = append(l.scopes, rosterview.NewScope(selectors))
		l.cleared = append(l.cleared, clearance{})
	}
	return l.scopes
}

// FallShort reports whether, at a cut, the general query may read a sample in a span that this one does not.
func (l *Lists) FallShort(ctx context.Context, shards []shard.Reader, cut []uint64, reads batch.Span) bool {
	for i, scope := range l.scopesFor(len(shards)) {
		if scope.Fill(ctx, shards[i].Roster()) != nil { // The next charge fails too.
			return true
		}
		stray, forgotten := shards[i].Roster().Overlaps(scope, cut[i], reads)
		if stray || !l.clear(ctx, i, shards[i], batch.Span{From: reads.From, To: min(reads.To, forgotten)}) {
			return true
		}
	}
	return false
}

// clear reports whether a shard's index has no stray in a span that is too old for its roster. Only
// a revision adds samples there, such as an import's, so until one comes no time is looked at twice.
func (l *Lists) clear(ctx context.Context, index int, s shard.Reader, span batch.Span) bool {
	if span.From >= span.To {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	known, rest, position := &l.cleared[index], span, s.Position()
	if s.Roster().FirstRevised(l.scopes[index], known.position) <= known.To {
		known.Span = batch.Span{}
	}
	known.position = position
	if known.From <= span.From && span.From <= known.To {
		rest.From, span.From = known.To, known.From
		if rest.From >= rest.To {
			return true
		}
	}
	querier, err := s.Latest().Querier(rest.From+1, rest.To)
	if err != nil {
		return false
	}
	defer querier.Close()
	for _, matchers := range l.strays {
		hints := &storage.SelectHints{Start: rest.From + 1, End: rest.To, Func: "series"}
		if set := querier.Select(ctx, false, hints, slices.Clone(matchers)...); set.Next() || set.Err() != nil {
			return false
		}
	}
	known.Span = span
	return true
}

// A Fit is how much of what the general query reads the lists take in.
type Fit int

// The fits.
const (
	All Fit = iota
	Most
	Few
)

// ShortFit is for lists that fall short. listed are the query's own scopes.
func (l *Lists) ShortFit(shards []shard.Reader, listed []*rosterview.Scope) Fit {
	balance := 0 // of listed series over the others
	strays := l.scopesFor(len(shards))
	for i, s := range shards {
		balance += listed[i].Size(s.Roster()).Series - strays[i].Size(s.Roster()).Series
	}
	if balance < 0 {
		return Few
	}
	return Most
}

func (l *Lists) worthPlanning(fit Fit) (sets []*variantSet) {
	if fit == All {
		return []*variantSet{l.all}
	}
	// A small share is somebody's choice, and will stay. A large one is an "All" that is out of date.
	if l.literal != nil && (fit == Few || l.apart == nil) {
		return []*variantSet{l.literal}
	}
	if l.apart != nil {
		sets = append(sets, l.apart)
	}
	if fit == Most {
		sets = append(sets, l.all) // For when the dashboard is reloaded.
	}
	return sets
}

// AreLeftOutOf is true of a variant of the general query.
func (l *Lists) AreLeftOutOf(w *Variant) bool { return l.all.has(w) }
