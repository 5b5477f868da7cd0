package yamlfile

import (
	"runtime"
	"strings"
	"testing"
)

func TestATreeIsNearItsEstimate(t *testing.T) {
	const rule = "- alert: Slow\n  expr: sum by (a, b) (rate(job:x:rate5m{a=\"b-c\"}[5m])) > 1\n  for: 5m\n  labels:\n    severity: page\n"
	for _, c := range [][3]string{
		{"", rule, ""}, {"[", "a,", "]"}, {"{", "a,", "}"}, {"[", `"a":1,`, "]"}, {"[", "? a,", "]"}, {"[", "[[]],", "]"},
		{"", "-\n", ""}, {"", "a:\n", ""}, {"", "?\n", ""}, {"", "- - - -\n", ""}, {"", "a:\u0085", ""},
	} {
		content := []byte(c[0] + strings.Repeat(c[1], 20_000) + c[2])
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		roots, err := Documents(content)
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(roots)
		if held, estimate := int64(after.HeapAlloc-before.HeapAlloc), TreeBytes(content); err != nil || held > 2*estimate || estimate > 2*held {
			t.Errorf("%q holds %d bytes, for an estimate of %d (%v)", c, held, estimate, err)
		}
	}
}
