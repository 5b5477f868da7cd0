package rule

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// maxRemembered bounds the bytes of expansions that are kept.
const maxRemembered = 64 << 20

// Recordings are the recording rules, by name. They are safe for concurrent use.
type Recordings struct {
	byName   map[string][]*Rule
	quoted   []string // names that are not words
	retained []string // names that have a retention of their own
	sent     Sent     // see With

	labelsSet func() map[string]map[string]bool // see findLabelsSet

	mu         sync.RWMutex // guards the rest
	expansions map[string]string
	shadows    map[string]shadows
	bytes      int
}

func newRecordings(rules []*Rule) *Recordings {
	v := &Recordings{byName: map[string][]*Rule{}, expansions: map[string]string{}, shadows: map[string]shadows{}}
	v.labelsSet = sync.OnceValue(v.findLabelsSet)
	for _, r := range rules {
		if r.Records {
			if r.Retention > 0 && v.Retention(r.Name) == 0 {
				v.retained = append(v.retained, r.Name)
			}
			v.byName[r.Name] = append(v.byName[r.Name], r)
			if strings.ContainsFunc(r.Name, endsWord) {
				v.quoted = append(v.quoted, r.Name)
			}
		}
	}
	return v
}

// Names returns the recorded names, sorted.
func (v *Recordings) Names() []string { return slices.Sorted(maps.Keys(v.byName)) }

// Has reports whether a name is recorded.
func (v *Recordings) Has(name string) bool { return v.byName[name] != nil }

// selected returns those of a name's rules whose own name and labels the matchers do not rule out.
func (v *Recordings) selected(name string, matchers []*labels.Matcher) []*Rule {
	return slices.DeleteFunc(slices.Clone(v.byName[name]), func(r *Rule) bool {
		return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
			return m.Name == engine.SentOnly || m.Name == model.MetricNameLabel && !m.Matches(r.Name) || r.Labels.Has(m.Name) && !m.Matches(r.Labels.Get(m.Name))
		})
	})
}

// Intervals returns those of the rules that a selector on a recorded name may see, in order.
func (v *Recordings) Intervals(matchers []*labels.Matcher) (all []int64) {
	for _, r := range v.selected(engine.MetricName(matchers), matchers) {
		all = append(all, r.Group.Interval)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Interval returns the time between the steps of a recorded name's archive, and whether some of its rules have fewer steps.
// Before format 5 it is that of the first rule.
func (v *Recordings) Interval(name string, mended bool) (step int64, mixed bool) {
	if !mended {
		return v.byName[name][0].Group.Interval, false
	}
	intervals := v.Intervals([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name)})
	return CommonStep(intervals), len(intervals) > 1
}

// Retained returns the names that have a retention of their own. The caller must not change them.
func (v *Recordings) Retained() []string { return v.retained }

// Retention is the longest that a name's rules ask for, or 0.
func (v *Recordings) Retention(name string) (longest int64) {
	for _, r := range v.byName[name] {
		longest = max(longest, r.Retention)
	}
	return longest
}

// Used returns a name, and the recorded names that its rules select, themselves or through each other.
func (v *Recordings) Used(name string) []string {
	names := []string{name}
	for i := 0; i < len(names); i++ {
		for _, r := range v.byName[names[i]] {
			expr, _ := engine.Parse(r.Expr) // Edits are checked.
			for _, matchers := range parser.ExtractSelectors(expr) {
				if used := engine.MetricName(matchers); v.Has(used) && !slices.Contains(names, used) {
					names = append(names, used)
				}
			}
		}
	}
	return names
}

// Readers returns a test of whether a query may read one of some names, itself or through these rules. The names need not be recorded.
func (v *Recordings) Readers(names []string) (reads func(text string) bool) {
	for {
		read, found := recordingsOf(names), len(names)
		names = slices.Clip(names)
		for name, rules := range v.byName {
			if !read.Has(name) && slices.ContainsFunc(rules, func(r *Rule) bool { return read.maySee(r.Expr) }) {
				names = append(names, name)
			}
		}
		if len(names) == found {
			return read.maySee
		}
	}
}

// maySee reports whether a query mentions one of the names, or has a pattern that sees one.
func (v *Recordings) maySee(text string) bool {
	if mentioned := v.mentioned(text); mentioned || len(v.byName) == 0 || !strings.Contains(text, model.MetricNameLabel) {
		return mentioned
	}
	expr, err := engine.Parse(text)
	return err != nil || slices.ContainsFunc(parser.ExtractSelectors(expr), func(matchers []*labels.Matcher) bool { return len(v.Seen(matchers)) > 0 })
}

// recordingsOf returns some that have nothing but names.
func recordingsOf(names []string) *Recordings {
	var rules []*Rule
	for _, name := range names {
		rules = append(rules, &Rule{Spec: &Spec{Name: name, Records: true}})
	}
	return newRecordings(rules)
}

// A Remainder expands all recorded names but some.
type Remainder struct{ others, excepted *Recordings }

// Except returns the recordings without some names, which need not be recorded.
func (s *Set) Except(names []string) *Remainder {
	m := &Remainder{excepted: recordingsOf(names)}
	m.others = newRecordings(slices.DeleteFunc(slices.Clone(s.Rules), func(r *Rule) bool { return m.excepted.Has(r.Name) }))
	return m
}

// Expand also reports whether the result may select one of the names that were left.
func (m *Remainder) Expand(text string) (expanded string, mentions bool, err error) {
	expanded, err = m.others.Expand(text)
	return expanded, m.excepted.mentioned(expanded), err
}

// Own returns the query for the series of one recording rule, without those of its namesakes.
func (r *Rule) Own() string {
	expr, err := engine.Parse(r.Expr)
	if err != nil {
		return r.Expr
	}
	return r.relabel(asVector(expr)).String()
}

// ExpandSound is like Expand, but where several rules record a name, it uses only those that sound accepts.
// That is given a query for just what text needs of the rule.
func (v *Recordings) ExpandSound(text string, sound func(r *Rule, query string) bool) (string, error) {
	expr, err := engine.Parse(text)
	if err != nil || !v.mentioned(text) {
		return text, nil
	}
	x := expansion{recordings: v, sound: sound}
	x.expand(&expr)
	if x.err != nil {
		return "", x.err
	}
	return expr.String(), nil
}

// Expand returns a query that means the same as text and selects no recorded name. Text that
// selects none, or is not PromQL, comes back as it is.
func (v *Recordings) Expand(text string) (string, error) {
	if !v.mentioned(text) {
		return text, nil
	}
	v.mu.RLock()
	expanded, ok := v.expansions[text]
	v.mu.RUnlock()
	if ok {
		return expanded, nil
	}
	expr, err := engine.Parse(text)
	if err != nil {
		return text, nil
	}
	x := expansion{recordings: v}
	x.expand(&expr)
	if x.err != nil {
		return "", x.err
	}
	expanded = text
	if x.count > 0 {
		expanded = expr.String()
		if _, err := engine.ParseCost(expanded); err != nil {
			return "", fmt.Errorf("once its recorded names are replaced by their rules, %w", err)
		}
	}
	v.remember(text, expanded)
	return expanded, nil
}

func (v *Recordings) remember(text, expanded string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.makeRoom(len(text) + len(expanded))
	v.expansions[text] = expanded
}

// makeRoom is called with the lock held.
func (v *Recordings) makeRoom(bytes int) {
	if v.bytes > maxRemembered {
		v.expansions, v.shadows, v.bytes = map[string]string{}, map[string]shadows{}, 0
	}
	v.bytes += bytes
}

// mentioned spares the queries that have nothing to do with recordings a second parse.
func (v *Recordings) mentioned(text string) bool {
	if len(v.byName) == 0 || v.sent != nil {
		return v.sent != nil
	}
	for word := range strings.FieldsFuncSeq(text, endsWord) {
		if v.Has(word) {
			return true
		}
	}
	return slices.ContainsFunc(v.quoted, func(name string) bool { return strings.Contains(text, name) })
}

func endsWord(c rune) bool {
	return !(c == '_' || c == ':' || '0' <= c && c <= '9' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z')
}
