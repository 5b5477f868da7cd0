package engine

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/memory"
)

// A compiled pattern takes up to a thousand times its text. A rule's is wanted by the plan, each shard and each form of its query,
// and a panel's for every value of its variables. So a process keeps each once.
var patterns memory.Interner[patternKey, labels.Matcher]

type patternKey struct {
	kind        labels.MatchType
	name, value string
}

func isPattern(m *labels.Matcher) bool {
	return m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp
}

// sharePatterns replaces those among some matchers, which have just been parsed from a text.
func sharePatterns(matchers []*labels.Matcher, text string) {
	const smallText = 1 << 10
	for i, m := range matchers {
		if !isPattern(m) {
			continue
		} else if known, _ := patterns.Find(patternKey{m.Type, m.Name, m.Value}); known != nil {
			matchers[i] = known
			continue
		}
		if len(text) > smallText+2*len(m.Value) { // Its strings may be parts of the text, which it would keep alive.
			m = labels.MustNewMatcher(m.Type, strings.Clone(m.Name), strings.Clone(m.Value))
		}
		matchers[i] = patterns.Add(patternKey{m.Type, m.Name, m.Value}, m, memory.Weigh(m))
	}
}

// A Pattern stands for a compiled one, and does not keep it alive.
type Pattern struct {
	Key   uint64
	Bytes int64 // that it takes, once for all who keep it
}

// Patterns returns those of some parsed selectors, each once.
func Patterns(selectors [][]*labels.Matcher) (all []Pattern) {
	for _, matchers := range selectors {
		for _, m := range matchers {
			if isPattern(m) {
				key := patternKey{m.Type, m.Name, m.Value}
				_, bytes := patterns.Find(key)
				all = append(all, Pattern{maphash.Comparable(patternSeed, key), bytes})
			}
		}
	}
	slices.SortFunc(all, func(a, b Pattern) int { return cmp.Compare(a.Key, b.Key) })
	return slices.Compact(all)
}

var patternSeed = maphash.MakeSeed()
