package slabs_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

func TestAReaderMendsFromTheLateProducersAloneAndTheNextFromThere(t *testing.T) {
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
			for _, want := range []uint64{want, 0} {
				before := f.summaries().Counts()
				evaluated := f.expectRight(expr)
				if mended := f.summaries().Counts().Mended - before.Mended; mended != want || evaluated != 0 {
					t.Errorf("%d producers were mended, want %d, and %d were evaluated for good", mended, want, evaluated)
				}
			}
		})
	}
}

func TestAMendPassesOverOnlyWhatIsWithheld(t *testing.T) {
	const expr = `sum by (n) (x{n=~"1|2"})`
	f := newFleet(t, panel(expr))
	at := f.Now() - 3*step
	for i, c := range []struct {
		withheld       []labels.Labels
		from           int64
		mended, spared bool
	}{
		{[]labels.Labels{labels.EmptyLabels()}, at, false, true},
		{[]labels.Labels{labels.FromStrings("instance", "h1")}, at, false, true},
		{[]labels.Labels{labels.FromStrings("n", "1"), labels.FromStrings("n", "2")}, at, false, true},
		{[]labels.Labels{labels.FromStrings("n", "1")}, at, true, false},
		{[]labels.Labels{labels.FromStrings("instance", "h2")}, at, true, false},
		{[]labels.Labels{labels.EmptyLabels()}, at + step, true, false},
	} {
		f.pushLate(1, 3*step+1000+int64(i))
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
		if err != nil || !x.Whole() || mended != c.mended || (x.Spared != batch.Forever) != c.spared {
			t.Errorf("without %v from %d: mended is %t, and spared %d: %v", c.withheld, c.from-at, mended, x.Spared, err)
		}
	}
}
