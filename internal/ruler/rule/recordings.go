package rule

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
)

// Definition is that of a recording rule.
func (r *Rule) Definition() pinned.Definition {
	return pinned.Definition{Name: r.Name, Expr: r.Expr, Labels: r.Labels, Interval: r.Group.Interval, Offset: r.Group.Offset, Retention: r.Retention, Within: r.Within}
}

// Definitions returns those of the recording rules, in their order.
func (s *Set) Definitions() []pinned.Definition { return DefinitionsOf(s.Files) }

// DefinitionsOf is Definitions without the cost of a set. A rule in the shadow records nothing beside a live one that can have the same series.
func DefinitionsOf(files map[string]File) (all []pinned.Definition) {
	var inShadow []bool
	live := map[string][]pinned.Definition{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for _, g := range files[name].Groups {
			for _, spec := range g.Rules {
				if spec.Records {
					all, inShadow = append(all, (&Rule{Spec: &spec, Group: &g}).Definition()), append(inShadow, files[name].Shadow)
				}
			}
		}
	}
	if !slices.Contains(inShadow, true) {
		return all
	}
	for i, d := range all {
		if !inShadow[i] {
			live[d.Name] = append(live[d.Name], d)
		}
	}
	kept := all[:0]
	for i, d := range all {
		if !inShadow[i] || !slices.ContainsFunc(live[d.Name], func(rival pinned.Definition) bool { return rulebook.MayShareSeries(&d, &rival) }) {
			kept = append(kept, d)
		}
	}
	return kept
}

// RecordsAs reports whether two recording rules have the same steps at the same times.
func (r *Rule) RecordsAs(other *Rule) bool {
	a, b := r.Definition(), other.Definition()
	return a.ID() == b.ID() && a.Offset == b.Offset
}

// IsOverruled reports whether a recording rule is in the shadow, and live rules have other results in its place.
func (s *Set) IsOverruled(r *Rule) (is bool) {
	if !s.Files[r.File].Shadow {
		return false
	}
	d := r.Definition()
	for _, other := range s.Recording[r.Name] {
		if rival := other.Definition(); !s.Files[other.File].Shadow && rulebook.MayShareSeries(&d, &rival) {
			if r.RecordsAs(other) {
				return false
			}
			is = true
		}
	}
	return is
}

// Recorders returns what DefinitionsOf needs of some files, so that the rest can be freed.
func Recorders(files map[string]File) map[string]File {
	records := func(g Group) bool { return slices.ContainsFunc(g.Rules, func(s Spec) bool { return s.Records }) }
	kept := map[string]File{}
	for name, f := range files {
		if slices.ContainsFunc(f.Groups, records) {
			kept[name] = File{Groups: f.Groups, Shadow: f.Shadow}
		}
	}
	return kept
}

// Retention is the longest that the rules of a recorded name ask for, or 0.
func (s *Set) Retention(name string) (longest int64) {
	for _, r := range s.Recording[name] {
		longest = max(longest, r.Retention)
	}
	return longest
}

// Readers returns a test of whether a query may read one of some names, itself or through the recording rules. The names need not be recorded.
func (s *Set) Readers(names []string) (reads func(text string) bool) {
	read := nameSet{}
	for found := names; len(found) > 0; {
		for _, name := range found {
			read[name] = true
		}
		found = nil
		for name, rules := range s.Recording {
			if !read[name] && slices.ContainsFunc(rules, func(r *Rule) bool { return read.maySee(r.Expr) }) {
				found = append(found, name)
			}
		}
	}
	return read.maySee
}

type nameSet map[string]bool

// maySee reports whether a query mentions one of the names, or has a pattern that matches one. Few have to be parsed for that.
func (names nameSet) maySee(text string) bool {
	if len(names) == 0 {
		return false
	}
	for word := range strings.FieldsFuncSeq(text, endsWord) {
		if names[word] {
			return true
		}
	}
	if !strings.Contains(text, model.MetricNameLabel) && !strings.Contains(text, `{"`) {
		return false
	}
	expr, err := engine.Parse(text)
	return err != nil || slices.ContainsFunc(parser.ExtractSelectors(expr), names.matched)
}

func (names nameSet) matched(matchers []*labels.Matcher) bool {
	return !engine.TakesAnyName(matchers) && slices.ContainsFunc(slices.Collect(maps.Keys(names)), func(name string) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(name) })
	})
}

func endsWord(c rune) bool {
	return !(c == '_' || c == ':' || '0' <= c && c <= '9' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z')
}
