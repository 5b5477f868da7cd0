package query_test

import (
	"slices"
	"testing"
)

// The reload comes at 105 s. The old series' markers are dated at their next turn, and sent 1.1 intervals after it.
func TestATargetThatGainsALabelLeavesACleanHole(t *testing.T) {
	scrapes := arrivals(t, []stint{
		{series: upOfA + "1" + xOfA + "1", from: 10_000, to: 100_000, every: 10_000},
		{series: "up{instance='a',job='j',team='t'} 1\nx{instance='a',job='j',team='t'} 1", from: 115_000, to: 200_000, every: 10_000},
	})
	s := newScene(t).playBetween(scrapes, 0, 121)
	s.send(&sender{}, 110, upOfA+"stale"+xOfA+"stale")
	s.playBetween(scrapes, 121, 200)
	s.want(`sum(x)`, 109, "1")
	s.want(`sum(x)`, 115, "1")
	s.want(`sum(x)`, 112, "0 series")
}

// A reload that adds a label sends what the removal of one target and the start of another do, where both have one instance,
// as when a pod's address passes to another team's pod. To name the hole would name each such handover.
func TestATargetThatGainsALabelIsCleanLikeARemovalAndANewTarget(t *testing.T) {
	// scrapeLoop is a Prometheus's loop for one set of labels. A loop that stops marks its series stale at the next turn.
	scrapeLoop := func(labels string, first, stop int64) []stint {
		const every = 10_000
		series := func(value string) string { return "up{" + labels + "} " + value + "\nx{" + labels + "} " + value }
		next := stop + every - (stop-first)%every
		return []stint{{series: series("1"), from: first, to: stop, every: every}, {series: series("stale"), from: next, to: next, every: 1}}
	}
	const plain, labelled = "instance='a',job='j'", "instance='a',job='j',team='t'"
	// In the first world the target is there throughout. In the second it goes at 101 s, and another starts at 115 s.
	reloaded := slices.Concat(scrapeLoop(plain, 10_000, 105_000), scrapeLoop(labelled, 115_000, 200_000))
	replaced := slices.Concat(scrapeLoop(plain, 10_000, 101_000), scrapeLoop(labelled, 115_000, 200_000))
	t.Run("afterwards", func(t *testing.T) {
		s := twins(t, reloaded, replaced)
		s.want(`sum(x)`, 109, "1")
		s.want(`sum(x)`, 112, "0 series")
		s.want(`sum(x)`, 115, "1")
	})
	t.Run("like a plain removal until the first new scrape", func(t *testing.T) {
		early := slices.DeleteFunc(arrivals(t, reloaded), func(a arrival) bool { return a.at >= 115_000 })
		s := sendTwins(t, early, arrivals(t, scrapeLoop(plain, 10_000, 105_000)))
		s.until(114)
		s.want(`sum(x)`, 112, "0 series")
	})
}
