package worlds

import "testing"

// In each, one sender's scrape fails while the other falls silent.
func TestAFailureStaysNamedBesideASenderThatFallsSilent(t *testing.T) {
	for _, name := range []string{
		"replica:fe replica:dd,phase=3",
		"collector:df collector:od,phase=7,joins=1",
		"replica:fpd replica:uuo,phase=3 count=1",
		"replica:do replica:fl,phase=7 wide=4 spread=1",
		"import:orf,lag=0 collector:ofo,phase=7,every=5",
	} {
		if err := firstFailure(t, name); err != nil {
			t.Error(err)
		}
	}
}
