package engine_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/tools/testkit"
)

func patternOf(t testing.TB, text string) *labels.Matcher {
	expr, err := engine.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return parser.ExtractSelectors(expr)[0][0]
}

// The oracle is the heap.
func TestAPatternIsKeptOnceAndWeighsWhatItTakes(t *testing.T) {
	list := func(count int, each string) string {
		all := make([]string, count)
		for i := range all {
			all[i] = fmt.Sprintf("%x", uint32(i+1)*2654435761) + each
		}
		return strings.Join(all, "|")
	}
	for _, pattern := range []string{
		`5..`, `.*a.*b.*`, `(?i)error|timeout`, `\pL+-\d+`, `[a-z0-9-]{1,63}([.][a-z0-9-]{1,63}){1,4}`,
		list(10, ""), list(2000, ""), list(300, `\.example\.com`), list(30, "-[a-z0-9]+-[a-z0-9]+"), list(30, strings.Repeat("x", 700)+"-.+"),
	} {
		count := max(20, 20_000/len(pattern)/4)
		texts := make([]string, count)
		for i := range texts {
			texts[i] = fmt.Sprintf(`{a=~%q}`, fmt.Sprint(i, pattern))
		}
		kept := make([]*labels.Matcher, count)
		testkit.LiveHeap() // The last round's entries go after this collection.
		took, weight := -testkit.LiveHeap(), int64(0)
		for i, text := range texts {
			kept[i] = patternOf(t, text)
			weight += engine.Patterns([][]*labels.Matcher{kept[i : i+1]})[0].Bytes
			if patternOf(t, "sum("+text+")") != kept[i] {
				t.Fatalf("%.40s is kept twice", text)
			}
		}
		took += testkit.LiveHeap()
		runtime.KeepAlive(kept)
		runtime.KeepAlive(texts)
		t.Logf("%.40s takes %d bytes, and weighs %d", pattern, took/int64(count), weight/int64(count))
		if took > weight*3/2 || weight > took*2 {
			t.Error("that is too far off")
		}
	}
}

func BenchmarkParsingPatterns(b *testing.B) {
	for name, isNew := range map[string]int{"known": 0, "new": 1} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i += isNew {
				patternOf(b, fmt.Sprintf(`sum by (pod) (rate(x{pod=~"cart%d-[a-z0-9]+",code=~"5.."}[5m]))`, i))
			}
		})
	}
}
