package shard_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A watchedStore counts the samples that are read, and gives none from before its horizon.
type watchedStore struct {
	*rawstore.DB
	horizon int64
	read    int
}

func (w *watchedStore) Read(into []promql.Series, names shape.List, refs []storage.SeriesRef, after []int64, through int64) error {
	kept := make([]int64, len(after))
	for i := range after {
		kept[i] = max(after[i], w.horizon)
	}
	err := w.DB.Read(into, names, refs, kept, through)
	for _, s := range into {
		w.read += len(s.Floats)
	}
	return err
}

func openWatched(t *testing.T) (*replica, *watchedStore) {
	r := openReplica(t)
	w := &watchedStore{DB: r.db, horizon: batch.Never}
	r.Shard = shard.New(label, w)
	return r, w
}

// pointsOf is a push with the same points for each of some series.
func pointsOf(series int, points ...promql.FPoint) *batch.Batch {
	b := &batch.Batch{Producer: "a"}
	for i := range series {
		b.Samples.Add(labels.FromStrings("__name__", fmt.Sprint("x", i), label, "a"), points, nil)
	}
	return b
}

func (r *replica) takeOne(t *testing.T, now int64, b *batch.Batch) string {
	return r.apply(t, now, [][]byte{b.AppendTo(nil)}, map[string]uint64{})
}

func TestWhatABatchMakesAReplicaReadDoesNotGrowWithTheHistory(t *testing.T) {
	const series, hours = 8, 20
	r, store := openWatched(t)
	var points []promql.FPoint
	for at := int64(start - hours*3600_000); at <= start; at += 15_000 {
		points = append(points, promql.FPoint{T: at})
	}
	r.takeOne(t, start, pointsOf(series, points...))
	replay := pointsOf(series, points[0], points[len(points)-1])
	r.takeOne(t, start, replay)
	if store.read != 2*series {
		t.Errorf("a replay of %d samples read %d", 2*series, store.read)
	}
	for _, b := range []*batch.Batch{replay, pointsOf(series, promql.FPoint{T: 1}, promql.FPoint{T: start + 15_000})} {
		store.read = 0
		if err := r.Prefetch(t.Context(), b, batch.SpanOf(b.AppendTo(nil))); err != nil || store.read > 2*series {
			t.Errorf("to prefetch for %d samples read %d: %v", 2*series, store.read, err)
		}
	}
}

func TestTheRosterIsTheSameWhetherOrNotTheRetentionHasDroppedWhatIsRepeated(t *testing.T) {
	const old = start - 3*3600_000
	history := []promql.FPoint{{T: old}, {T: old + 15_000}, {T: old + 30_000, F: math.Float64frombits(value.StaleNaN)}}
	for name, again := range map[string]*batch.Batch{
		"a replay":      pointsOf(2, history[0]),
		"another value": pointsOf(2, promql.FPoint{T: old, F: 1}, promql.FPoint{T: old, F: 2}),
		"an export":     {Producer: "a", Stream: 1, Samples: pointsOf(1, promql.FPoint{T: old + 15_000, F: 1}, promql.FPoint{T: start + 300_000}).Samples},
		"a replica":     {Producer: "a", HAReplica: 2, Samples: pointsOf(2, promql.FPoint{T: old + 1000}, promql.FPoint{T: old + 16_000}).Samples},
	} {
		var checkpoints [2][]byte
		for i, horizon := range []int64{batch.Never, old + 60_000} {
			r, store := openWatched(t)
			r.takeOne(t, start, pointsOf(2, history...))
			store.RaiseWholeFrom(old + 60_001)
			store.horizon = horizon
			r.takeOne(t, start+300_000, again)
			checkpoints[i] = r.Checkpoint()
		}
		if !bytes.Equal(checkpoints[0], checkpoints[1]) {
			t.Errorf("after %s, the rosters differ", name)
		}
	}
}

func TestADeletionTakesTheSamplesThatAreHeldForAFailover(t *testing.T) {
	r := openReplica(t)
	followed, standby := pointsOf(2, promql.FPoint{T: start - 80_000}, promql.FPoint{T: start - 50_000}, promql.FPoint{T: start - 20_000}), pointsOf(2, promql.FPoint{T: start + 1000})
	followed.HAReplica, standby.HAReplica = 1, 2
	r.takeOne(t, start, followed)
	r.takeOne(t, start, standby) // Its clock is fast. A first scrape is not shown for a time that clean answers have covered.
	r.Begin(r.Position()+1, start)
	if err := r.Delete([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "x0")}, batch.Span{From: batch.Never, To: start + 1000}); err != nil || r.Publish() != nil {
		t.Fatal(err)
	}
	for now := int64(start); now < start+60_000; now += 1000 {
		r.apply(t, now, nil, nil)
	}
	if saved := r.dump(r.Position()); strings.Contains(saved, "x0") || strings.Count(saved, "x1") != 4 {
		t.Errorf("the shard has %s", saved)
	}
}

// The other replica's sample is recent, but the saved one for its scrape is old enough to have been dropped.
func TestTheRosterIsTheSameWhetherOrNotTheRetentionHasDroppedASlowSeriesScrape(t *testing.T) {
	const minute = 60_000
	followed := pointsOf(1, promql.FPoint{T: start - 305*minute}, promql.FPoint{T: start - 215*minute}, promql.FPoint{T: start - 125*minute}, promql.FPoint{T: start - 35*minute})
	standby := pointsOf(1, promql.FPoint{T: start - 85*minute})
	followed.HAReplica, standby.HAReplica = 1, 2
	var checkpoints [2][]byte
	for i, horizon := range []int64{batch.Never, start - 120*minute} {
		r, store := openWatched(t)
		r.takeOne(t, start, followed)
		store.RaiseWholeFrom(start - 120*minute + 1)
		store.horizon = horizon
		r.takeOne(t, start+1000, standby)
		checkpoints[i] = r.Checkpoint()
	}
	if !bytes.Equal(checkpoints[0], checkpoints[1]) {
		t.Error("the rosters differ")
	}
}
