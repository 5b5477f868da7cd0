package rulebook

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
)

// fewSelections is how many of a rule or a recorded name are told apart. Beyond that all of it counts, which names more and never less.
const fewSelections = 8

// inputBytes is what a selector takes beside its matchers, once it is ready to be tried on rosters.
const inputBytes = 64

// Inputs returns the selectors of all the saved samples behind the query, in an order that depends on nothing else.
// If narrowed, they leave out what feeds only results that the query does not select. It pays for each as it goes, and stops if that fails.
func (q *Query) Inputs(narrowed bool, pay func(bytes int64) error) ([][]*labels.Matcher, error) {
	f := newInputFinder(narrowed, pay)
	f.visit(q, nil)
	if f.unpaid != nil {
		return nil, f.unpaid
	}
	for name, keys := range f.sent {
		if len(keys) > fewSelections {
			for _, key := range keys {
				delete(f.found, key)
			}
			f.found[name] = []*labels.Matcher{Equal(model.MetricNameLabel, name)}
		}
	}
	var all [][]*labels.Matcher
	for _, key := range slices.Sorted(maps.Keys(f.found)) {
		all = append(all, f.found[key])
	}
	return merge(all), nil
}

// RawInputs is Inputs for one selector, without those on recorded names. Its query has paid for as much.
func (u *Use) RawInputs() [][]*labels.Matcher {
	f := newInputFinder(true, func(int64) error { return nil })
	for _, r := range u.Rules {
		f.follow(r, selectionOf(r.onResults(u.Matchers)))
	}
	for _, key := range slices.Concat(slices.Collect(maps.Values(f.sent))...) {
		delete(f.found, key)
	}
	return slices.Collect(maps.Values(f.found))
}

// Selector returns the text of one.
func Selector(matchers []*labels.Matcher) string {
	return engine.Print(&parser.VectorSelector{LabelMatchers: matchers})
}

func newInputFinder(narrowed bool, pay func(int64) error) *inputFinder {
	return &inputFinder{narrowed: narrowed, pay: pay, found: map[string][]*labels.Matcher{}, seen: map[*Rule][]string{}, sent: map[string][]string{}}
}

type inputFinder struct {
	narrowed bool
	pay      func(bytes int64) error
	unpaid   error
	found    map[string][]*labels.Matcher
	seen     map[*Rule][]string  // the selections of each that have been followed
	sent     map[string][]string // the keys of the selectors on each recorded name
}

// An input is one of a query's selectors, with what it selects of each of its rules.
type input struct {
	selection
	recorded string // its metric's name, if rules have that
	rules    []*Rule
	ofRules  []selection
}

// A selection is matchers of which none is repeated, and their text.
type selection struct {
	matchers []*labels.Matcher
	key      string
}

func selectionOf(matchers []*labels.Matcher) selection {
	kept, key := distinct(matchers)
	return selection{kept, key}
}

// ownInputs returns the query's selectors, if only some of its results are wanted. Mostly all are, and books share their rules.
// So after an edit, a query over a thousand rules goes through the expressions of only the new ones.
func (q *Query) ownInputs(wanted []*labels.Matcher) []input {
	if len(wanted) > 0 {
		return q.findOwnInputs(wanted)
	}
	q.listing.Do(func() { q.listed = q.findOwnInputs(nil) })
	return q.listed
}

func (q *Query) findOwnInputs(wanted []*labels.Matcher) (all []input) {
	passed := map[*parser.VectorSelector][]*labels.Matcher{}
	for _, m := range wanted {
		if selectors, ok := origins(q.Expr, m.Name); ok {
			for _, s := range selectors {
				passed[s] = append(passed[s], m)
			}
		}
	}
	EachSelector(q.Expr, engine.Grid{}, func(s Site) {
		u := q.Uses[len(all)]
		if u == nil {
			all = append(all, input{selection: selectionOf(slices.Concat(s.Matchers, passed[s.Selector]))})
			return
		}
		in := input{selection: selectionOf(slices.Concat(u.Matchers, passed[s.Selector])), rules: u.Rules}
		in.recorded = engine.MetricName(in.matchers)
		for _, r := range u.Rules {
			in.ofRules = append(in.ofRules, selectionOf(r.onResults(in.matchers)))
		}
		all = append(all, in)
	})
	return all
}

// visit follows a query of whose results only some are wanted.
func (f *inputFinder) visit(q *Query, wanted []*labels.Matcher) {
	for _, in := range q.ownInputs(wanted) {
		if f.unpaid == nil && f.found[in.key] == nil {
			f.unpaid = f.pay(int64(inputBytes + 16*len(in.matchers) + 2*len(in.key)))
		}
		if f.unpaid != nil {
			return
		}
		if in.recorded != "" && f.found[in.key] == nil {
			f.sent[in.recorded] = append(f.sent[in.recorded], in.key)
		}
		f.found[in.key] = in.matchers
		for i, r := range in.rules {
			f.follow(r, in.ofRules[i])
		}
	}
}

func (f *inputFinder) follow(r *Rule, wanted selection) {
	seen := f.seen[r]
	if !f.narrowed || len(seen) >= fewSelections {
		wanted = selection{}
	}
	if r.Query != nil && !r.Sent && !slices.Contains(seen, wanted.key) {
		f.seen[r] = append(seen, wanted.key)
		f.visit(r.Query, wanted.matchers)
	}
}

// onResults returns the matchers that choose among the results of a rule's expression. The others have chosen the rule.
func (r *Rule) onResults(matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return schema.IsMetadataLabel(m.Name) || r.Labels.Has(m.Name) })
}

// distinct drops the matchers that are repeated, and returns the text of the rest too.
func distinct(matchers []*labels.Matcher) (kept []*labels.Matcher, key string) {
	var texts []string
	seen := map[string]bool{}
	for _, m := range matchers {
		if text := m.String(); !seen[text] {
			seen[text] = true
			kept = append(kept, m)
			texts = append(texts, text)
		}
	}
	return kept, strings.Join(texts, ",")
}
