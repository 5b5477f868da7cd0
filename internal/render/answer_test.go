package render

import "testing"

func TestCount(t *testing.T) {
	for want, got := range map[string]string{
		"1 query": Count(1, "query"), "0 queries": Count(0, "query"), "2 gateways": Count(2, "gateway"), "3 hosts": Count(3, "host"),
	} {
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
