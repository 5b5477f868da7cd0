package worlds

import "testing"

// In each, one sender's scrape fails while the other falls silent.
func TestAFailureStaysNamedBesideASenderThatFallsSilent(t *testing.T) {
	for _, name := range []string{
		"replica:fe replica:dd,phase=3",
		"collector:df collector:od,phase=7,joins=1",
		"replica:fpd replica:uuo,phase=3 count=1",
	} {
		_, _, failures := judge(t, name)
		for _, f := range failures {
			t.Errorf("%s: %s: %s", name, f.Kind, f.Detail)
		}
	}
}
