package query

import "testing"

func TestAClientThatStaysAtATimeMeansIt(t *testing.T) {
	var l lags
	for _, c := range []struct {
		at, asked int64
		follows   bool
	}{{10_000, 7001, false}, {22_000, 19_001, true}, {22_100, 19_001, true}, {25_000, 19_001, false}, {34_000, 31_001, true}} {
		if got := l.keepsPace(lag{Arrival: Arrival{At: c.at}, asked: c.asked}, false); got != c.follows {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
