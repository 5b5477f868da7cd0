package query_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/roster"
	"vouch/internal/wire/batch"
)

// A boundsRig is a cluster with one healthy host, and a sender that stretches what it may choose.
type boundsRig struct {
	*querytest.Rig
	t *testing.T
}

func newBoundsRig(t *testing.T, shards int) boundsRig {
	return boundsRig{querytest.New(t, shards, 1_800_000_000_000), t}
}

// one returns a push of a sample, taken now, of a series with some further labels.
func (r boundsRig) one(producer, metric string, pairs ...string) *batch.Batch {
	b := &batch.Batch{Producer: producer}
	b.Samples.Add(labels.FromStrings(append(pairs, "__name__", metric, "instance", producer)...), []promql.FPoint{{T: r.Now(), F: 1}}, nil)
	return b
}

// limited lists the producers that an answer about now names for a limit.
func (r boundsRig) limited(expr string) (ids []string) {
	r.t.Helper()
	asked := r.Now()
	r.Advance(15 * time.Second)
	a, err := r.Ask(expr, querytest.At(asked), querytest.MinCoverage(0))
	if err != nil {
		r.t.Fatal(err)
	}
	for _, p := range a.Certificate.Producers.Absent {
		if p.State == "limited" {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// reopens checks that a restart changes nothing that later records depend on.
func (r boundsRig) reopens() {
	r.t.Helper()
	before := r.Shards[0].Checkpoint()
	r.Restart()
	if !bytes.Equal(before, r.Shards[0].Checkpoint()) {
		r.t.Error("the roster differs after a restart")
	}
}

func TestASeriesThatAnExportLeftOutMayComeBackAfterItsStreamWasEvicted(t *testing.T) {
	r := newBoundsRig(t, 1)
	export := func(stream batch.Stream, metrics ...string) {
		b := &batch.Batch{Producer: "a", Stream: stream}
		for _, m := range metrics {
			b.Samples.Add(labels.FromStrings("__name__", m, "instance", "a"), []promql.FPoint{{T: r.Now(), F: 1}}, nil)
		}
		r.Send(b)
	}
	for _, metrics := range [][]string{{"x", "y"}, {"x", "y"}, {"x", "y"}, {"x"}} {
		r.Advance(10 * time.Second)
		export(1, metrics...)
	}
	r.Advance(time.Second)
	for i := range 70 {
		export(batch.Stream(2+i), fmt.Sprint("other", i))
	}
	if v := r.Send(r.one("a", "y")); v.Outcome != batch.Saved || v.Refused > 0 {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestAHistogramOverItsBoundsIsRefusedAndNamed(t *testing.T) {
	f := func(schema, offset int32, buckets int, taken bool) {
		t.Helper()
		r, b := newBoundsRig(t, 1), &batch.Batch{Producer: "a"}
		h := &histogram.FloatHistogram{Schema: schema, NegativeSpans: []histogram.Span{{Offset: offset, Length: uint32(buckets)}}, NegativeBuckets: make([]float64, buckets)}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), nil, []promql.HPoint{{T: r.Now(), H: h}})
		if v, named := r.Send(b), r.limited("count(x)"); (v.Refused == 0) != taken || (named == nil) != taken {
			t.Errorf("%d buckets from %d in schema %d: %+v, and %q are named", buckets, offset, schema, v, named)
		}
	}
	f(0, -1074, 2100, true)
	f(-4, -67, 133, true)
	f(8, 1024<<8, 2, true)
	f(0, 2e9, 1, false)
	f(8, -2e9, 1, false)
	f(8, 0, 100_000, false)
}

func TestManyLostSpansAreJoined(t *testing.T) {
	r := newBoundsRig(t, 1)
	b := r.one("a", "x")
	b.Kind, b.Epoch, b.Seq, b.Seal = batch.Sequenced, r.Send(&batch.Batch{Producer: "a", Kind: batch.Open}).Epoch, 1, r.Now()
	for i := range int64(1000) {
		b.Lost = append(b.Lost, batch.Span{From: r.Now() - 10*i - 9, To: r.Now() - 10*i - 5})
	}
	r.Send(b)
	if all := r.Shards[0].Roster().Catalog("a").Absences(); len(all) != 1 || all[0].Span != (batch.Span{From: b.Lost[999].From, To: b.Lost[0].To}) {
		t.Errorf("it has %d absences, the first for %v", len(all), all[0].Span)
	}
}

func TestASeriesWithTooManyLabelsIsNamedByAnyOfThem(t *testing.T) {
	for _, n := range []int{300, 5000} {
		r := newBoundsRig(t, 1)
		var pairs []string
		for i := range n {
			pairs = append(pairs, fmt.Sprintf("l%04d", i), "v")
		}
		if v := r.Send(r.one("a", "x", pairs...)); v.Refused != 1 {
			t.Fatalf("%d labels: %+v", n, v)
		}
		if size := len(r.Shards[0].Checkpoint()); size > 4<<10 {
			t.Errorf("%d labels: %d bytes are kept", n, size)
		}
		r.reopens()
		for expr, want := range map[string]bool{`x`: true, `x{l0000="v"}`: true, `x{l0299="v"}`: true, `y`: false, `x{l0000="w"}`: false} {
			r := newBoundsRig(t, 1)
			r.Send(r.one("a", "x", pairs...))
			if (r.limited(expr) != nil) != want {
				t.Errorf("%d labels: that %s names it is %v", n, expr, !want)
			}
		}
	}
}

func TestDescriptionsAreBoundedAndTheNewestStay(t *testing.T) {
	r := newBoundsRig(t, 2) // One of them is read through a mirror.
	listed := func() (all []batch.Metadata, bytes int) {
		all, err := r.Engine.Metadata(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range all {
			bytes += len(m.Metric) + len(m.Help)
		}
		return all, bytes
	}
	help := strings.Repeat("é", 10_000)
	for round := range 40 {
		b := &batch.Batch{Producer: fmt.Sprint(round % 8), Metadata: []batch.Metadata{{Metric: help}}}
		for i := range 500 {
			b.Metadata = append(b.Metadata, batch.Metadata{Metric: fmt.Sprint("m", round, "_", i), Help: help})
		}
		r.Advance(time.Second)
		r.Send(b)
		listed()
	}
	all, bytes := listed()
	if held := len(r.Shards[0].Roster().Metadata()) + len(r.Shards[1].Roster().Metadata()); bytes > 24<<20 || held != len(all) {
		t.Errorf("%d descriptions are held, and %d of %d MiB are listed", held, len(all), bytes>>20)
	}
	if !slices.ContainsFunc(all, func(m batch.Metadata) bool { return m.Metric == "m39_0" && strings.HasPrefix(help, m.Help) }) {
		t.Error("the newest is not listed")
	}
	r.reopens()
}

func TestEachDescriptionOfAMetricIsListedWhileItIsInUse(t *testing.T) {
	r := newBoundsRig(t, 2)
	f := func(services int) {
		t.Helper()
		for range 12 {
			for i := range services {
				r.Send(&batch.Batch{Producer: fmt.Sprint("h", i%4), Metadata: []batch.Metadata{{Metric: "jobs_total", Help: fmt.Sprint(i)}}})
			}
		}
		if all, err := r.Engine.Metadata(t.Context()); len(all) != services {
			t.Errorf("%d services: %v, %v", services, all, err)
		}
	}
	f(12)
	r.reopens()
	r.Jump(r.Now() + time.Hour.Milliseconds())
	f(4)
}

func TestAProducersNameIsBounded(t *testing.T) {
	r := newBoundsRig(t, 1)
	if v := r.Send(&batch.Batch{Producer: strings.Repeat("x", 1<<20), Kind: batch.Open}); v.Outcome != batch.Invalid || len(r.Shards[0].Checkpoint()) > 1<<10 {
		t.Errorf("the verdict is %.200v", v)
	}
}

func TestAFullShardNamesOneStandInForMostNewProducers(t *testing.T) {
	r := newBoundsRig(t, 1)
	r.Limits.Pressure = roster.PressureCritical
	r.Advance(time.Second)
	for i := range 3000 {
		if i == 2000 {
			r.reopens()
		}
		if v := r.Send(r.one(fmt.Sprint("pod-", i), "x")); v.Refused != 1 || !strings.Contains(v.Detail, "memory is full") {
			t.Fatalf("pod %d: %+v", i, v)
		}
	}
	if n := len(r.Shards[0].WorkingRoster().Producers()); n > 1100 {
		t.Errorf("it keeps %d producers", n)
	}
	if named := r.limited(`x{instance="pod-2999"}`); len(named) != 1 || !strings.HasSuffix(named[0], "and other producers") {
		t.Errorf("%q are named", named)
	}
	r.Limits.Pressure = roster.PressureNone
	r.Advance(10 * time.Second)
	if v := r.Send(r.one("pod-2999", "x")); v.Outcome != batch.Saved || v.Refused > 0 {
		t.Errorf("with room again: %+v", v)
	}
}

func TestTheLimitsOfAHostAreForAllItsPorts(t *testing.T) {
	r := newBoundsRig(t, 1)
	r.Limits.MaxLabelBytes = 100 << 10
	r.Advance(time.Second)
	taken := 0
	for port := range 3000 {
		if port == 50 {
			r.reopens()
		}
		taken += 1 - r.Send(r.one(fmt.Sprint("a:", port), "x", "pad", strings.Repeat("x", 10_000))).Refused
	}
	if n := len(r.Shards[0].WorkingRoster().Producers()); taken != 10 || n > 2100 {
		t.Errorf("it took %d series, and keeps %d producers", taken, n)
	}
	if v := r.Send(&batch.Batch{Producer: "a:9100", Kind: batch.Open}); v.Outcome != batch.Busy {
		t.Errorf("opening one more: %+v", v)
	}
	if v := r.Send(r.one("b:9100", "x", "pad", strings.Repeat("x", 10_000))); v.Refused > 0 {
		t.Errorf("another host: %+v", v)
	}
}

func TestAFullShardUnderChurnStopsGrowing(t *testing.T) {
	r := newBoundsRig(t, 1)
	r.Limits.Pressure = roster.PressureCritical
	heapAfter := func(from, to int) int64 {
		for turn := from; turn < to; turn++ {
			r.Advance(100 * time.Millisecond)
			b := &batch.Batch{Producer: "a"}
			for i := range 8 {
				l := labels.FromStrings("__name__", "x", "instance", "a", "pod", fmt.Sprintf("%050d", 8*turn+i))
				b.Samples.Add(l, []promql.FPoint{{T: r.Now(), F: 1}}, nil)
			}
			r.Send(b)
		}
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	if full, later := heapAfter(0, 150), heapAfter(150, 450); later-full > 2<<20 {
		t.Errorf("300 pushes have left %d KiB", (later-full)>>10)
	}
}

func TestAHostsPortsInAllShardsCountTogether(t *testing.T) {
	r := newBoundsRig(t, 4)
	r.Limits.MaxLabelBytes = 100 << 10
	var rosters []*roster.Roster
	taken := 0
	for port := range 100 {
		rosters = rosters[:0]
		for _, s := range r.Shards {
			rosters = append(rosters, s.WorkingRoster())
		}
		r.Limits.FullHosts = roster.FindFullHosts(rosters, r.Limits.MaxLabelBytes)
		r.Advance(time.Second)
		if port == 50 {
			r.reopens()
		}
		taken += 1 - r.Send(r.one(fmt.Sprint("a:", port), "x", "pad", strings.Repeat("x", 10_000))).Refused
	}
	if v := r.Send(r.one("b:9100", "x")); taken != 11 || v.Refused > 0 {
		t.Errorf("it took %d series, and of another host %+v", taken, v)
	}
}

func TestWhatIsHeldForReplicasIsBounded(t *testing.T) {
	r := newBoundsRig(t, 1)
	from := func(replica, buckets int) batch.Verdict {
		r.Jump(r.Now() + 1)
		b := &batch.Batch{Producer: "a", HAReplica: batch.HAReplica(replica)}
		h := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: uint32(buckets)}}, PositiveBuckets: make([]float64, buckets)}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), nil, []promql.HPoint{{T: r.Now(), H: h}})
		return r.Send(b)
	}
	from(1, 1)
	for range 100 {
		from(2, 30_000)
	}
	if size := len(r.Shards[0].Checkpoint()); size > 3<<19 {
		t.Errorf("%d KiB are held", size>>10)
	}
	refused := 0
	for replica := range 100 {
		refused += from(3+replica, 1).Refused
	}
	if refused < 80 {
		t.Errorf("%d of 100 more replicas were refused", refused)
	}
}

func TestAStandInWithholdsTheGroupsThatItMayFeed(t *testing.T) {
	r := newBoundsRig(t, 1)
	scrape := func(prefix, job string, hosts int) {
		for i := range hosts {
			r.Send(r.one(fmt.Sprint(prefix, i), "x", "job", job))
		}
	}
	scrape("old-", "grown", 20)
	scrape("other-", "steady", 20)
	r.Limits.Pressure = roster.PressureCritical
	for range 3 {
		r.Advance(5 * time.Second)
		scrape("first-", "churning", 1100)
		scrape("new-", "grown", 200)
		scrape("old-", "grown", 20)
		scrape("other-", "steady", 20)
	}
	a, err := r.Ask(`sum by (job) (x)`, querytest.At(r.Now()))
	if v, _ := a.Value.(promql.Vector); err != nil || len(v) != 1 || v[0].Metric.Get("job") != "steady" {
		t.Errorf("with 200 of a job's 220 hosts refused, it shows %v: %v", a.Value, err)
	}
}

func TestWhatIsHeldForReplicasIsBoundedForAllOfAHostsPorts(t *testing.T) {
	r := newBoundsRig(t, 1)
	h := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: 30_000}}, PositiveBuckets: make([]float64, 30_000)}
	from := func(replica batch.HAReplica, h *histogram.FloatHistogram) {
		r.Jump(r.Now() + 1)
		for port := range 100 {
			b := &batch.Batch{Producer: fmt.Sprint("a:", port), HAReplica: replica}
			b.Samples.Add(labels.FromStrings("__name__", "x", "instance", b.Producer), nil, []promql.HPoint{{T: r.Now(), H: h}})
			r.Send(b)
		}
	}
	from(1, &histogram.FloatHistogram{})
	for range 5 {
		from(2, h)
	}
	if size := len(r.Shards[0].Checkpoint()); size > 9<<20 {
		t.Errorf("%d KiB are held", size>>10)
	}
}
