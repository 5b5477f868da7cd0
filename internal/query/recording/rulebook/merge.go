package rulebook

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// A roster tries each of a query's selectors on each producer. Behind a thousand SLOs there are thousands, which differ only in the service.

const (
	fewSelectors = 64  // are left as they are
	mergedValues = 128 // so many still make a matcher that is a set, and runs no regular expression
)

// alike are selectors that differ only in the value which one matcher wants.
type alike struct {
	first  []*labels.Matcher
	place  int // of that matcher
	size   int
	values []string // of those that have joined
}

// merge returns fewer selectors that together match the same series. None of them may repeat a matcher.
func merge(selectors [][]*labels.Matcher) (merged [][]*labels.Matcher) {
	if len(selectors) <= fewSelectors {
		return selectors
	}
	var joined []*alike
	for i, groups := range groupsOf(selectors) {
		largest := &alike{size: 1}
		for _, g := range groups {
			if g.size > largest.size {
				largest = g
			}
		}
		if largest.first == nil {
			merged = append(merged, selectors[i])
			continue
		}
		if largest.values == nil {
			joined = append(joined, largest)
		}
		largest.values = append(largest.values, regexp.QuoteMeta(selectors[i][largest.place].Value))
	}
	for _, g := range joined {
		for values := range slices.Chunk(g.values, mergedValues) {
			anyOf, err := labels.NewMatcher(labels.MatchRegexp, g.first[g.place].Name, strings.Join(values, "|"))
			if err != nil { // Some value is not UTF-8.
				return selectors
			}
			merged = append(merged, slices.Replace(slices.Clone(g.first), g.place, g.place+1, anyOf))
		}
	}
	return merged
}

// groupsOf returns those that each selector could join.
func groupsOf(selectors [][]*labels.Matcher) [][]*alike {
	all := make([][]*alike, len(selectors))
	byText := map[string]*alike{}
	for i, matchers := range selectors {
		texts := make([]string, len(matchers))
		for place, m := range matchers {
			texts[place] = m.String()
		}
		for place, m := range matchers {
			if m.Type != labels.MatchEqual || m.Value == "" || strings.HasPrefix(m.Name, "__") {
				continue
			}
			text := strings.Join(texts[:place], ",") + "\n" + m.Name + "\n" + strings.Join(texts[place+1:], ",")
			if byText[text] == nil {
				byText[text] = &alike{first: matchers, place: place}
			}
			byText[text].size++
			all[i] = append(all[i], byText[text])
		}
	}
	return all
}
