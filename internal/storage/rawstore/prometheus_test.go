package rawstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/prometheus/prometheus/util/teststorage"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore/bundle"
)

// dump returns the samples of each series that has some, as text.
func dump(from storage.Queryable, span bundle.Span, matchers ...*labels.Matcher) (map[string][]string, error) {
	q, err := from.Querier(span.First, span.Last)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	all := map[string][]string{}
	var it chunkenc.Iterator
	set := q.Select(context.Background(), span.First%2 == 0, nil, matchers...)
	for set.Next() {
		name := set.At().Labels().String()
		it = set.At().Iterator(it)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			all[name] = append(all[name], describe(it, kind))
		}
		err = errors.Join(err, it.Err())
	}
	return all, errors.Join(err, set.Err())
}

func describe(it chunkenc.Iterator, kind chunkenc.ValueType) string {
	if kind == chunkenc.ValFloat {
		t, f := it.At()
		return fmt.Sprintf("%d %x", t, math.Float64bits(f))
	}
	t, h := it.AtFloatHistogram(new(histogram.FloatHistogram))
	if value.IsStaleNaN(h.Sum) { // Prometheus turns a float marker that follows a histogram into one.
		return fmt.Sprintf("%d %x", t, value.StaleNaN)
	}
	return fmt.Sprint(t, h.Schema, h.CounterResetHint == histogram.GaugeType, h)
}

type labelled struct {
	labels labels.Labels
	bundle.Sample
}

func commit(to storage.Appendable, samples []labelled, refs map[string]storage.SeriesRef) (err error) {
	app := to.Appender(context.Background())
	for _, s := range samples {
		name := s.labels.String()
		if s.H != nil {
			refs[name], err = app.AppendHistogram(refs[name], s.labels, s.T, nil, s.H.Copy())
		} else {
			refs[name], err = app.Append(refs[name], s.labels, s.T, s.F)
		}
		if err != nil && !errors.Is(err, storage.ErrDuplicateSampleForTimestamp) { // Prometheus's word for some repeats.
			return errors.Join(err, app.Rollback())
		}
	}
	return app.Commit()
}

// A fleet makes up samples. A value follows from its series and time, so repeats agree.
type fleet struct {
	*rand.Rand
	clock int64
}

func (*fleet) sample(host, n int, t int64) labelled {
	b := labels.NewBuilder(labels.FromStrings("__name__", "m"+strconv.Itoa(n%7), "n", strconv.Itoa(n), "depot", strconv.Itoa(host%2)))
	if host > 0 {
		b.Set("instance", "host-"+strconv.Itoa(host))
	}
	if host == 3 && n%40 == 39 { // What was common to a producer turns out not to be.
		b.Set("depot", []string{"", "0"}[n/40%2])
	}
	s, noise := labelled{labels: b.Labels()}, rand.New(rand.NewPCG(uint64(n), uint64(t)))
	s.T = t
	switch n % 7 {
	case 0:
		s.F = float64(t / 1000 * int64(n))
	case 1:
		s.F = float64(noise.IntN(1e6)-5e5) / math.Pow10(n%11)
	case 2:
		s.F = math.Float64frombits(noise.Uint64())
	case 3:
		s.F = []float64{0, 4096, 1 << 62, math.Copysign(0, -1), math.Inf(1), math.NaN(), 0.1}[noise.IntN(1+n/7%7)]
	case 4:
		s.H = tsdbutil.GenerateTestFloatHistogram(t / 60_000 % 50)
		s.H.PositiveSpans[1].Offset += int32(t / hour % 3)
	case 5:
		s.H = []func(int64) *histogram.FloatHistogram{tsdbutil.GenerateTestGaugeFloatHistogram, tsdbutil.GenerateTestCustomBucketsFloatHistogram}[t/hour%2](noise.Int64N(9))
	case 6:
		s.F = 1
		if t/hour%2 == 0 {
			s.H = tsdbutil.GenerateTestFloatHistogram(1)
		}
	}
	if noise.IntN(200) == 0 {
		s.F, s.H = math.Float64frombits(value.StaleNaN), nil
	}
	return s
}

// batch is a few scrapes, some history, or scattered samples up to a day late.
func (f *fleet) batch() (samples []labelled) {
	host, first := f.IntN(4), int(f.clock/hour%20)*5 // Series come and go.
	f.clock += f.Int64N(hour / 10)
	switch f.IntN(3) {
	case 0:
		for scrape := range int64(3) {
			for n := range 70 {
				samples = append(samples, f.sample(host, first+n, f.clock+scrape*6000))
			}
		}
	case 1:
		from, jitter := f.clock-f.Int64N(hour), 1+f.Int64N(2)*9
		for n := range 2 {
			for i := range f.Int64N(300) {
				samples = append(samples, f.sample(host, first+int(from%7)+n, from+i*6000+f.Int64N(jitter)))
			}
		}
	case 2:
		for range 50 {
			samples = append(samples, f.sample(host, f.IntN(first+70), (f.clock-f.Int64N(24*hour))/60_000*60_000))
		}
	}
	return samples
}

func (f *fleet) selector() (matchers []*labels.Matcher) {
	values := map[string][]string{"__name__": {"m0", "m4", "m[1-3]"}, "instance": {"", "host-1", "host-[23]", "x"},
		"depot": {"0", "1", ""}, "n": {"39", "1.*", ".+"}, "none": {"", "x"}}
	names := slices.Sorted(maps.Keys(values))
	for range 1 + f.IntN(3) {
		name := names[f.IntN(len(names))]
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchType(f.IntN(4)), name, values[name][f.IntN(len(values[name]))]))
	}
	return matchers
}

// A pair is a DB, and a TSDB that has the samples that it should have.
type pair struct {
	*fixture
	fleet
	batches         [][]labelled
	kept            int // batches in the checkpoint
	prometheus      *teststorage.TestStorage
	refs, theirRefs map[string]storage.SeriesRef
	into            []promql.Series
}

func (p *pair) restartPrometheus() {
	p.prometheus = teststorage.New(p.T, func(o *tsdb.Options) {
		o.OutOfOrderTimeWindow, o.WALSegmentSize, o.StripeSize = 1000*hour, -1, 16
	})
	p.refs, p.theirRefs = map[string]storage.SeriesRef{}, map[string]storage.SeriesRef{}
	for _, b := range p.batches {
		p.must(commit(p.prometheus, b, p.theirRefs))
	}
}

func (p *pair) ingest() {
	for range 3 {
		b := p.batch()
		p.batches = append(p.batches, b)
		p.must(errors.Join(commit(p.db, b, p.refs), commit(p.prometheus, b, p.theirRefs)))
		if p.IntN(2) == 0 {
			p.spill()
		}
	}
}

// cutPower leaves the checkpoint, and spoils every file that it does not list.
func (p *pair) cutPower() {
	m, _, err := loadManifest(p.dir)
	p.must(errors.Join(err, p.db.Close()))
	for _, path := range p.segmentFiles() {
		if !slices.ContainsFunc(m.Files, func(f file) bool { return f.in(p.dir) == path }) {
			p.must(os.Truncate(path, p.Int64N(100)))
		}
	}
	p.db, _, err = Open(configFor(p.dir))
	p.must(err)
	p.batches = p.batches[:p.kept]
	p.restartPrometheus()
}

func (p *pair) compare(span bundle.Span, matchers ...*labels.Matcher) {
	got, err := dump(p.db, span, matchers...)
	want, theirs := dump(p.prometheus, span, slices.Clone(matchers)...)
	p.must(errors.Join(err, theirs))
	for name := range want {
		if !slices.Equal(got[name], want[name]) {
			p.Fatalf("%v in %v: %s has\n%q, want\n%q", matchers, span, name, got[name], want[name])
		}
	}
	if len(got) != len(want) {
		p.Fatalf("%v in %v: %d series, want %d", matchers, span, len(got), len(want))
	}
	if got, want := p.listing(p.db, matchers), p.listing(p.prometheus, matchers); got != want {
		p.Fatalf("%v: listed %s, want %s", matchers, got, want)
	}
}

// compareRead reads the series of a batch as a shard does, by reference or by labels.
func (p *pair) compareRead(batch []labelled, through int64) {
	var names []labels.Labels
	var refs []storage.SeriesRef
	var after []int64
	for _, s := range batch[:min(len(batch), 80)] {
		names, refs, after = append(names, s.labels), append(refs, p.refs[s.labels.String()]), append(after, through-p.Int64N(2*hour))
	}
	p.into = append(p.into, make([]promql.Series, len(names))...)[:len(names)]
	p.must(p.db.Read(p.into, shape.Of(names...), refs, after, through))
	for i, l := range names {
		if i%8 > 0 {
			continue
		}
		want, err := dump(p.prometheus, bundle.Span{First: after[i] + 1, Last: through}, labels.MustNewMatcher(labels.MatchEqual, "n", l.Get("n")))
		p.must(err)
		var got []string
		it := promql.NewStorageSeries(p.into[i]).Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			got = append(got, describe(it, kind))
		}
		if !slices.Equal(got, want[l.String()]) {
			p.Fatalf("read of %s gave\n%q, want\n%q", l, got, want[l.String()])
		}
	}
}

func (p *pair) listing(from storage.Queryable, matchers []*labels.Matcher) string {
	q, err := from.Querier(math.MinInt64, math.MaxInt64)
	p.must(err)
	defer q.Close()
	names, _, err := q.LabelNames(p.Context(), nil, slices.Clone(matchers)...)
	p.must(err)
	depots, _, err := q.LabelValues(p.Context(), "depot", nil, slices.Clone(matchers)...)
	p.must(err)
	return fmt.Sprint(names, depots)
}

// Appends in and out of order, compactions beside them, checkpoints and power cuts, in any sequence.
func FuzzSameAsPrometheus(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		p := &pair{fixture: start(t), fleet: fleet{rand.New(rand.NewPCG(seed, 0)), 30 * hour}}
		if seed%2 == 1 {
			coldSoon(t)
		}
		p.restartPrometheus()
		for range 25 {
			switch p.IntN(8) {
			case 0, 1, 2:
				var wg sync.WaitGroup
				var err error
				wg.Go(func() { err = p.db.Compact(t.Context()) })
				p.ingest()
				wg.Wait()
				p.must(err)
			case 3, 4, 5, 6:
				p.ingest()
				mark, err := p.db.Mark()
				p.must(err)
				p.kept = len(p.batches)
				p.ingest()
				p.compact()
				p.must(mark.Save(State{}))
			case 7:
				p.cutPower()
			}
			if p.IntN(3) == 0 {
				p.forget()
			}
			from := p.clock - p.Int64N(6*hour)
			p.compare(bundle.Span{First: from, Last: from + p.Int64N(6*hour)}, p.selector()...)
			p.compareRead(p.batch(), p.clock-p.Int64N(hour))
		}
		p.cutPower()
		p.compare(bundle.Always, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
	})
}

func TestAProducerWithManySeries(t *testing.T) {
	const series = 200_000
	f := start(t)
	name := func(i int) labels.Labels { return labels.FromStrings("__name__", "big", "n", strconv.Itoa(i)) }
	for round := range 2 { // The second finds them by their labels.
		app := f.db.Appender(t.Context())
		for i := range series {
			_, err := app.Append(0, name(i), int64(round*series+i), 0)
			f.must(err)
		}
		f.must(app.Commit())
		f.save()
		f.crash()
	}
	got, err := dump(f.db, bundle.Always, labels.MustNewMatcher(labels.MatchEqual, "n", "123456"))
	if want := []string{"123456 0", "323456 0"}; err != nil || f.db.Series() != series || !slices.Equal(got[name(123456).String()], want) {
		t.Errorf("%d series, and found %v, %v", f.db.Series(), got, err)
	}
}
