package slabs_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

func TestAReaderMendsFromTheLateProducersAloneAndStoresNothing(t *testing.T) {
	for expr, want := range map[string]uint64{
		`sum by (n) (rate(x[1m]))`: 1,
		`max(x)`:                   1,
		`min(x)`:                   1 + 10, // Its old value cannot be taken out, so all are evaluated.
		`topk(2, x)`:               1,
	} {
		t.Run(expr, func(t *testing.T) {
			f := newFleet(t, panel(expr))
			f.WhileWaiting = func() {}
			f.Push(querytest.Series(t, f.Now()-step-1000, time.Second, `x{instance="h0",n="0"} 1e6`)...)
			for range 2 {
				before := f.summaries().Counts()
				evaluated := f.expectRight(expr)
				if mended := f.summaries().Counts().Mended - before.Mended; mended != want || evaluated != 0 {
					t.Errorf("%d producers were mended, want %d, and %d were evaluated for good", mended, want, evaluated)
				}
			}
		})
	}
}

func TestAMendPassesOverAProducerOnlyIfAllThatItChangesIsWithheld(t *testing.T) {
	const expr = `sum by (n) (x{n=~"1|2"})`
	f := newFleet(t, panel(expr))
	f.pushLate(1, 3*step+1000)
	at := f.Now() - 3*step
	for _, c := range []struct {
		withheld []labels.Labels
		from     int64
		spared   bool
	}{
		{[]labels.Labels{labels.EmptyLabels()}, at, true},
		{[]labels.Labels{labels.FromStrings("instance", "h1")}, at, true},
		{[]labels.Labels{labels.FromStrings("n", "1"), labels.FromStrings("n", "2")}, at, true},
		{[]labels.Labels{labels.FromStrings("n", "1")}, at, false},
		{[]labels.Labels{labels.FromStrings("instance", "h2")}, at, false},
		{[]labels.Labels{labels.EmptyLabels()}, at + step, false},
	} {
		req := requestFor(expr, at)
		for _, group := range c.withheld {
			var pattern []labels.Label
			group.Range(func(l labels.Label) { pattern = append(pattern, l) })
			req.Withheld.Add(pattern, engine.Grid{Start: c.from, End: f.Now(), Step: step})
		}
		var x slabs.ReadResponse
		x.Reset()
		before := f.summaries().Counts().Mended
		err := f.summaries().Read(req, f.Shards[0].Position(), &x)
		mended := f.summaries().Counts().Mended > before
		if err != nil || !x.Whole() || mended == c.spared || (x.Spared != batch.Forever) != c.spared {
			t.Errorf("without %v from %d: mended is %t, and spared %d: %v", c.withheld, c.from-at, mended, x.Spared, err)
		}
	}
}

func TestAReaderLeavesALargeMendToTheWriter(t *testing.T) {
	const expr = `sum(rate(y[1h]))`
	f := newFleet(t, panel(expr))
	var text strings.Builder
	for i := range 12_000 {
		fmt.Fprintf(&text, "y{instance=\"h1\",n=\"%d\"} 1 2\n", i)
	}
	f.Push(querytest.Series(t, f.Now()-step, time.Second, `y{instance="h2"} 1 2`)...)
	f.Backfill()
	f.Push(querytest.Series(t, f.Now()-3*step, time.Second, text.String())...)
	if x := read(t, f.summaries(), expr, f.Now(), f.Shards[0].Position()); x.Whole() || f.summaries().Counts().Mended > 0 {
		t.Fatalf("the reader has mended %d producers", f.summaries().Counts().Mended)
	}
	f.ServeReaders()
	var answers []querytest.Numbers
	for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
		a, err := f.Ask(expr, querytest.At(f.Now()-step), querytest.From(source), querytest.MinCoverage(0))
		if err != nil {
			t.Fatal(err)
		}
		answers = append(answers, querytest.Flatten(a.Value))
	}
	if len(answers[0]) == 0 || !maps.Equal(answers[0], answers[1]) {
		t.Errorf("it is %v from summaries, and %v from samples", answers[0], answers[1])
	}
}
