package rule

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// In a plain expansion, a selector sees either a rule's series or saved ones. The shadows say where that may not be all; see With.
type shadows struct{ replaced, unseen []string }

// mostNamed is how many recorded names a warning lists.
const mostNamed = 5

// Shadows returns the selectors that Expand replaces in a query, which thus see no saved samples, and the first
// few recorded names that other selectors match but do not see. The caller must not change them.
func (v *Recordings) Shadows(text string) (replaced, unseen []string) {
	if len(v.byName) == 0 || !v.mentioned(text) && !strings.Contains(text, model.MetricNameLabel) && !mayLackAName(text) {
		return nil, nil
	}
	v.mu.RLock()
	s, known := v.shadows[text]
	v.mu.RUnlock()
	if !known {
		s = v.findShadows(text)
		v.mu.Lock()
		defer v.mu.Unlock()
		v.makeRoom(len(text) + len(strings.Join(s.replaced, "")))
		v.shadows[text] = s
	}
	return s.replaced, s.unseen
}

// mayLackAName spares a query its second parse if each of its braces comes right after a metric's name.
func mayLackAName(text string) bool {
	for {
		before, after, found := strings.Cut(text, "{")
		if !found {
			return false
		}
		switch word := before[len(strings.TrimRightFunc(before, func(c rune) bool { return !endsWord(c) })):]; strings.ToLower(word) {
		case "", "and", "or", "unless", "atan2", "bool", "group_left", "group_right":
			return true
		}
		text = after
	}
}

func (v *Recordings) findShadows(text string) (s shadows) {
	expr, err := engine.Parse(text)
	if err != nil {
		return s
	}
	x := expansion{recordings: v}
	x.expand(&expr)
	for _, matchers := range x.replaced {
		s.replaced = append(s.replaced, (&parser.VectorSelector{LabelMatchers: matchers}).String())
	}
	slices.Sort(s.replaced)
	s.replaced = slices.Compact(s.replaced)
	var byPattern [][]*labels.Matcher
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		n, ok := node.(*parser.VectorSelector)
		if !ok || engine.MetricName(n.LabelMatchers) != "" {
			return nil
		}
		// As the second argument of info, a selector with no name means target_info.
		if slices.ContainsFunc(n.LabelMatchers, onName) || !slices.ContainsFunc(path, func(outer parser.Node) bool {
			c, ok := outer.(*parser.Call)
			return ok && c.Func.Name == "info" && len(c.Args) > 1 && selectorOf(c.Args[1]) == n
		}) {
			byPattern = append(byPattern, n.LabelMatchers)
		}
		return nil
	})
	if len(byPattern) == 0 {
		return s
	}
	for _, name := range v.Names() {
		if len(s.unseen) < mostNamed && slices.ContainsFunc(byPattern, func(matchers []*labels.Matcher) bool { return len(v.selected(name, matchers)) > 0 }) {
			s.unseen = append(s.unseen, name)
		}
	}
	return s
}
