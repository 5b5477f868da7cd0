package coverage

import (
	"strings"
	"testing"
)

func TestALabelThatIsCostlyToFollowIsTakenAsUnknown(t *testing.T) {
	f := func(replacement, expr string, want bool) {
		t.Helper()
		p := replace("a", replacement, "instance", expr)(Pattern{}.with("instance", "host-17"))
		if _, known := p.find("a"); known != want {
			t.Errorf("%.20s by %.20s: known is %t", expr, replacement, known)
		}
	}
	f("$1", "host-(.*)", true)
	f(strings.Repeat("$1", 10_000), "(.*)", false)
	f("$1", strings.Repeat("(.*)", 300), false)
}
