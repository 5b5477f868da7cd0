package query_test

import (
	"testing"

	"vouch/tools/testkit"
)

// The reload comes at 105 s. The old series' markers are dated at their next turn, and sent 1.1 intervals after it.
func TestATargetThatGainsALabelIsInEveryCleanAnswer(t *testing.T) {
	scrapes := arrivals(t, []stint{
		{series: upOfA + "1" + xOfA + "1", from: 10_000, to: 100_000, every: 10_000},
		{series: "up{instance='a',job='j',team='t'} 1\nx{instance='a',job='j',team='t'} 1", from: 115_000, to: 200_000, every: 10_000},
	})
	s := newScene(t).playBetween(scrapes, 0, 121)
	s.send(&sender{}, 110, upOfA+"stale"+xOfA+"stale")
	s.playBetween(scrapes, 121, 200)
	s.want(`sum(x)`, 109, "1")
	s.want(`sum(x)`, 115, "1")
	testkit.KnownIssue(t, "a-new-label-leaves-a-hole", s.cleanUnless(`sum(x)`, 112, 1))
}
