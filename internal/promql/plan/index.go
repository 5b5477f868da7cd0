package plan

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
)

// An Index finds the views that a producer's series can feed. The work grows with the
// definitions that may select them, not with the views.
type Index struct {
	definitions map[ID]*indexed
	selectors   Sieve[*indexedSelector]
}

type indexed struct {
	*Definition
	byValues map[string][]*View
}

type indexedSelector struct {
	*indexed
	matchers []*labels.Matcher
}

// NewIndex returns an empty index.
func NewIndex() *Index {
	return &Index{definitions: map[ID]*indexed{}}
}

// Add puts a view in the index.
func (ix *Index) Add(s *View) {
	def := ix.definitions[s.Def.ID]
	if def == nil {
		def = &indexed{s.Def, map[string][]*View{}}
		ix.definitions[def.ID] = def
		for _, matchers := range def.Selectors {
			ix.selectors.Add(matchers, &indexedSelector{def, matchers})
		}
	}
	var key []byte
	for _, v := range s.Values {
		key = appendValue(key, v)
	}
	def.byValues[string(key)] = append(def.byValues[string(key)], s)
}

// appendValue ends each value with a byte that UTF-8 never uses.
func appendValue(key []byte, v string) []byte { return append(append(key, v...), 0xff) }

// A Match is a view with the series that feed it, as ascending positions in a producer's list.
type Match struct {
	View   *View
	Series []int32
}

// Match returns every view that one of the series feeds.
func (ix *Index) Match(series []labels.Labels) (matches []Match) {
	var key []byte
	positions := map[*View]int{}
	for i := range int32(len(series)) {
		for sel := range ix.selectors.Candidates(series[i].Get) {
			key = key[:0]
			for _, name := range sel.Lifted {
				key = appendValue(key, series[i].Get(name))
			}
			wanted := sel.byValues[string(key)]
			if len(wanted) == 0 || !engine.Matches(sel.matchers, series[i]) {
				continue
			}
			for _, s := range wanted {
				at, ok := positions[s]
				if !ok {
					at = len(matches)
					positions[s] = len(matches)
					matches = append(matches, Match{View: s})
				}
				if m := &matches[at]; !ok || m.Series[len(m.Series)-1] != i {
					m.Series = append(m.Series, i)
				}
			}
		}
	}
	return matches
}
