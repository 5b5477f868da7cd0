package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/rawstore/bundle"
)

func TestIndexesFollowProducersThatComeAndChange(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(1, 0)), New("host")
	var all []labels.Labels
	for i := range 600 {
		host := rng.IntN(1 + i/5)
		depot := []string{"a", "b", ""}[(host+rng.IntN(10)/9)%3]
		l := labels.NewBuilder(labels.FromStrings("host", fmt.Sprint(host), "n", fmt.Sprint(i))).Set("depot", depot).Labels()
		c.Note([]bundle.Sample{{Ref: c.Add(l)}})
		all = append(all, l)
		m := labels.MustNewMatcher(labels.MatchEqual, "depot", depot)
		want := slices.DeleteFunc(slices.Clone(all), func(l labels.Labels) bool { return l.Get("depot") != depot })
		if got, err := c.Select(t.Context(), bundle.Always, []*labels.Matcher{m}); err != nil || len(got) != len(want) {
			t.Fatalf("after %s, %s selects %d series (%v), want %d", l, m, len(got), err, len(want))
		}
	}
}

func TestCandidatesHaveEveryMatchingSeries(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(2, 0)), New("host")
	names := []string{"host", "__name__", "depot", "pod"}
	value := func() string { return []string{"", "a", "b", "c", "d", "e", "B"}[rng.IntN(7)] }
	var all []labels.Labels
	for round := range 3000 {
		b := labels.NewBuilder(labels.EmptyLabels())
		if len(all) > 0 && rng.IntN(4) > 0 { // Most series are like another, so that labels stay common for a while.
			b.Reset(all[rng.IntN(len(all))])
		}
		b.Set(names[rng.IntN(4)], value())
		if rng.IntN(20) == 0 {
			b.Set("host", fmt.Sprint(rng.IntN(150)))
		}
		if l := b.Labels(); c.Find(l) == 0 {
			c.Note([]bundle.Sample{{Ref: c.Add(l)}})
			all = append(all, l)
		}
		if round%500 == 499 {
			snapshot, _ := c.Snapshot(0, nil)
			c = snapshot.Catalog()
		}
		var matchers []*labels.Matcher
		for range 1 + rng.IntN(3) {
			pattern := []string{value(), value() + "|" + value(), "(?i)" + value() + "|b", "[a-c]", "1|2|" + value(), ".+"}[rng.IntN(6)]
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchType(rng.IntN(4)), names[rng.IntN(4)], pattern))
		}
		want := 0
		for _, l := range all {
			if labels.Selector(matchers).Matches(l) {
				want++
			}
		}
		if got, err := c.Select(t.Context(), bundle.Always, matchers); err != nil || len(got) != want {
			t.Fatalf("%s selects %d series (%v), want %d", matchers, len(got), err, want)
		}
	}
}

func BenchmarkSelectFewOfManyHosts(b *testing.B) {
	c := New("host")
	for host := range 2500 {
		for series := range 220 {
			l := labels.FromStrings("host", fmt.Sprint(host), "service", fmt.Sprint(host%100),
				"__name__", fmt.Sprint("m", series/10), "n", fmt.Sprint(series%10), "account", fmt.Sprint((7*host+series/10)%400))
			c.Note([]bundle.Sample{{Ref: c.Add(l)}})
		}
	}
	for _, m := range []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchRegexp, "host", "1|20|300"),
		labels.MustNewMatcher(labels.MatchRegexp, "service", "1|20"),
		labels.MustNewMatcher(labels.MatchEqual, "service", "7"),
		labels.MustNewMatcher(labels.MatchEqual, "account", "7"),
		labels.MustNewMatcher(labels.MatchEqual, "n", "7"),
	} {
		b.Run(m.String(), func(b *testing.B) {
			matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m3"), m}
			for b.Loop() {
				if _, err := c.Select(b.Context(), bundle.Always, matchers); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
