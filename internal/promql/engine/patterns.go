package engine

import (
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

// PatternBytes is what a parsed matcher's compiled pattern takes, once for all who keep it. It is 0 for any other matcher.
func PatternBytes(m *labels.Matcher) int64 {
	if !isPattern(m) {
		return 0
	}
	_, bytes := patterns.Find(patternKey{m.Type, m.Name, m.Value})
	return bytes
}
