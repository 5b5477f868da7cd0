package shard_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/roster"
	"vouch/internal/wire/batch"
)

// A place is where a sample of the one producer of these tests belongs.
type place struct {
	series string
	t      int64
}

// pushOf gives the series from first on their points.
func pushOf(first int, points ...[]promql.FPoint) *batch.Batch {
	b := &batch.Batch{Producer: "h"}
	for i, own := range points {
		b.Samples.Add(labels.FromStrings("__name__", "x", label, "h", "n", fmt.Sprint(first+i)), own, nil)
	}
	return b
}

func valueAt(value float64, times ...int64) (points []promql.FPoint) {
	for _, t := range times {
		points = append(points, promql.FPoint{T: t, F: value})
	}
	return points
}

// refusals applies one record, and counts the samples that it refuses.
func (r *replica) refusals(t *testing.T, now int64, limits roster.Limits, b *batch.Batch) int {
	t.Helper()
	var own batch.Batch
	b.Samples.Digest = b.Samples.SeriesList.Digest()
	must(0, own.Decode(b.AppendTo(nil)))
	r.Begin(r.Position()+1, now)
	r.Tick(limits, false)
	v, _, err := r.Admit(&own)
	if err != nil || v.Outcome != batch.Saved {
		t.Fatalf("a push got %+v, %v", v, err)
	}
	must(0, r.Publish())
	return v.Refused
}

func (r *replica) expire(before int64) {
	r.Begin(r.Position()+1, 0)
	r.Expire(before, before)
	must(0, r.Publish())
}

func (r *replica) readable() map[place]float64 {
	q := must(r.At(r.Position(), batch.Forever).Querier(batch.Never, batch.Forever))
	defer q.Close()
	all := map[place]float64{}
	for set := q.Select(context.Background(), true, nil, labels.MustNewMatcher(labels.MatchEqual, label, "h")); set.Next(); {
		for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
			if t, f := it.At(); f >= 0 { // It is no stale marker.
				all[place{set.At().Labels().Get("n"), t}] = f
			}
		}
	}
	return all
}

// FuzzWhatIsAcknowledgedIsReadable sends scrapes in pieces, retries, second values and imports, while the clock leaps, limits
// change, the retention drops samples and one of two replicas restarts. Both must end with just the samples that were acknowledged.
func FuzzWhatIsAcknowledgedIsReadable(f *testing.F) {
	for seed := range byte(16) {
		input := make([]byte, 300)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(input)
		f.Add(input)
	}
	const pieces, perPiece, interval = 4, 25, 2000
	f.Fuzz(func(t *testing.T, input []byte) {
		h := &hostile{bytes: input, now: start}
		one, other := openReplica(t), openReplica(t)
		limits := roster.DefaultLimits()
		want := map[place]float64{}
		send := func(piece int, at int64, value float64, imported bool) {
			points := make([][]promql.FPoint, perPiece)
			for i := range points {
				points[i] = valueAt(value, at)
			}
			b := pushOf(piece*perPiece, points...)
			b.Imported = imported
			refused := one.refusals(t, h.now, limits, b)
			if other.refusals(t, h.now, limits, b) != refused || refused%perPiece != 0 {
				t.Fatalf("at position %d, the replicas' verdicts differ, or like samples got unlike ones: %d are refused", one.Position(), refused)
			}
			for i := 0; i < perPiece && refused == 0; i++ {
				want[place{fmt.Sprint(piece*perPiece + i), at}] = value
			}
		}
		for restarts := 2; len(h.bytes) > 0; {
			h.now += interval
			for piece := range oneOf(h, pieces, pieces, pieces, 1, 2) {
				send(piece, h.now, 1, false)
			}
			switch h.below(24) {
			case 0:
				h.now += oneOf[int64](h, 10_000, 600_000, 25*3600_000)
			case 1:
				limits.Late = oneOf(h, time.Second, 5*time.Minute, 24*time.Hour)
			case 2:
				send(h.below(pieces), h.now-int64(h.below(20))*interval, oneOf[float64](h, 1, 2), false)
			case 3:
				send(pieces, h.now-int64(1+h.below(40))*60_000, 1, true)
			case 4:
				floor := h.now - 10*interval
				one.expire(floor)
				other.expire(floor)
				maps.DeleteFunc(want, func(p place, _ float64) bool { return p.t < floor })
			case 5:
				if restarts--; restarts >= 0 {
					other.restart(t)
				}
			}
		}
		for _, r := range []*replica{one, other} {
			r.refusals(t, h.now+10_000, limits, pushOf(0))
			if got := r.readable(); !maps.Equal(got, want) {
				t.Fatalf("%d samples are readable, and they are not the %d that were acknowledged", len(got), len(want))
			}
		}
		if !bytes.Equal(one.Checkpoint(), other.Checkpoint()) {
			t.Fatal("the replicas' checkpoints differ")
		}
	})
}

func TestSamplesThatAreDividedOtherwiseAreNoRetry(t *testing.T) {
	r, limits := openReplica(t), roster.DefaultLimits()
	r.refusals(t, start, limits, pushOf(0, valueAt(1, start), valueAt(1, start)))
	r.refusals(t, start, limits, pushOf(0, valueAt(1, start-3000, start-2000), valueAt(1, start-1000)))
	r.refusals(t, start, limits, pushOf(0, valueAt(1, start-3000), valueAt(1, start-2000, start-1000)))
	if got := r.readable(); len(got) != 6 {
		t.Errorf("of six samples, these are readable: %v", got)
	}
}

func TestASampleThatTheRetentionWouldHideIsRefused(t *testing.T) {
	r, limits := openReplica(t), roster.DefaultLimits()
	b := pushOf(0, valueAt(1, start-3*3600_000, start))
	r.refusals(t, start, limits, b)
	r.expire(start - 3600_000)
	limits.Keep = time.Hour
	if refused := r.refusals(t, start, limits, b); refused != 1 {
		t.Errorf("%d samples are refused", refused)
	}
}

func TestHistoryIsTakenOnceTheRetentionHasBeenRaised(t *testing.T) {
	const old, floor = start - 3*3600_000, start - 2*3600_000
	for _, imported := range []bool{false, true} {
		for _, wholeFrom := range []int64{floor, floor + 60_000} { // The limit on size leaves the second.
			r, limits := openReplica(t), roster.DefaultLimits()
			b := pushOf(0, valueAt(1, old, floor, start))
			b.Imported = imported
			r.refusals(t, start, limits, b)
			r.Begin(r.Position()+1, 0)
			r.Expire(floor, wholeFrom)
			if refused, got := r.refusals(t, start, limits, b), r.readable(); refused != 0 || len(got) != 3 {
				t.Errorf("imported %t, whole from %d: %d samples are refused, and these are readable: %v", imported, wholeFrom, refused, got)
			}
		}
	}
}

func TestASenderWhoseLaneWasReleasedKeepsItsFirstValues(t *testing.T) {
	r, limits := openReplica(t), roster.DefaultLimits()
	now := int64(start)
	send := func(replica int, at int64, value float64) int {
		b := pushOf(0, valueAt(value, at))
		b.HAReplica = batch.HAReplica(replica)
		return r.refusals(t, now, limits, b)
	}
	for standby := 2; standby <= 20; standby++ {
		for range 5 {
			send(1, now, 1)
			send(standby, now+500, 1)
			now += 2000
		}
	}
	for turn, value := range []float64{1, 2, 2, 1} {
		r.restart(t)
		if refused := send(2, start+int64(turn)*2000+500, value); refused != int(value)-1 {
			t.Errorf("of the value %v in place of 1, %d samples are refused", value, refused)
		}
	}
}
