package engine

import (
	"strings"
	"testing"
)

func TestAnExpressionTooDeepToWalkIsRefused(t *testing.T) {
	f := func(before, after string, most int) {
		t.Helper()
		nest := func(n int) string {
			return strings.Repeat(before, n) + `up{a=~"(x+)",b!="c"}` + strings.Repeat(after, n)
		}
		if _, err := Parse(nest(most)); err != nil {
			t.Errorf("%s%s %d times: %v", before, after, most, err)
		}
		for _, n := range []int{most + 1, 1_000_000} {
			if _, err := Parse(nest(n)); err == nil || !strings.Contains(err.Error(), "split it") {
				t.Fatalf("%s%s %d times: %v", before, after, n, err)
			}
		}
	}
	f("(", ")", maxOperations)
	f("-", "", maxOperations)
	f("", " or up", maxOperations)
	f("max_over_time(", "[1m:])", maxOperations/2)
	if _, err := ParseSelector("{" + strings.Repeat(`a="b",`, maxTokens) + "}"); err == nil {
		t.Error("a selector may have any number of matchers")
	}
}
