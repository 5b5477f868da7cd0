package shard_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A deletion and a checkpoint make references lapse. The series then get others, which are no longer in step with their columns.
func TestSteadyScrapesReachTheirOwnSeriesThoughReferencesLapse(t *testing.T) {
	const scrapes = 60
	db, rng := openRaw(t), rand.New(rand.NewPCG(1, 2))
	defer db.Close()
	s, want := shard.New(label, db), make([]promql.Series, fleetSeries)
	var names []labels.Labels
	for i := range want {
		names = append(names, fleetLabels(0, i))
	}
	for scrape := range int64(scrapes) {
		now := start + scrape*fleetInterval
		s.Begin(s.WorkingRoster().Position()+1, now)
		pieces := slices.Repeat([]batch.Batch{{Producer: "host-0"}}, 3)
		for i, name := range names {
			point := promql.FPoint{T: now, F: float64(1 + int64(i)*(1000+scrape))}
			pieces[i/75].Samples.Add(name, []promql.FPoint{point}, nil)
			want[i].Floats = append(want[i].Floats, point)
		}
		for b, undecoded := range s.Decode([][]byte{pieces[0].AppendTo(nil), pieces[1].AppendTo(nil), pieces[2].AppendTo(nil)}) {
			if v, _, err := s.Admit(must(b, undecoded)); err != nil || v.Outcome != batch.Saved || v.Refused > 0 {
				t.Fatal(v, err)
			}
		}
		if scrape%8 != 7 {
			continue
		}
		metric := labels.MustNewMatcher(labels.MatchEqual, "__name__", names[rng.IntN(len(names))].Get("__name__"))
		must(0, s.Delete([]*labels.Matcher{metric}, batch.Span{To: now}))
		must(0, s.Publish())
		must(0, must(db.Mark()).Save(rawstore.State{}))
		for i, name := range names {
			if metric.Matches(name.Get("__name__")) {
				want[i].Floats = nil
			}
		}
	}
	must(0, s.Publish())
	got := make([]promql.Series, len(names))
	must(0, must(s.Samples(s.Position(), "host-0", shape.Of(names...), nil)).Read(got, make([]int64, len(names)), batch.Forever))
	for i := range got {
		if !slices.Equal(got[i].Floats, want[i].Floats) {
			t.Fatalf("%v has %v, want %v", names[i], got[i].Floats, want[i].Floats)
		}
	}
}
