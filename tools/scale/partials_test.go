package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sys/unix"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/tools/scale/world"
)

// BenchmarkPartials plays one of the eight shards of 5,000 hosts, with their whole plan, once with the
// collectors' partials and once without. An operation is 15 s. The times are of the processor, for one host
// and all three replicas, so they leave out only the log, the network and the garbage collector.
//
// By depot, a depot's hosts in the shard send one batch with their partials merged, as a gateway that
// never had to wait for any of them would.
//
// With workers, a host has each of its series so many times, and there are fewer hosts. All its views are sent, whether or not they pay.
func BenchmarkPartials(b *testing.B) {
	byName, byDepot := func(h world.Host) string { return h.Name }, func(h world.Host) string { return h.Depot }
	b.Run("host", func(b *testing.B) { benchmarkPartials(b, "instance", byName, 1) })
	b.Run("depot", func(b *testing.B) { benchmarkPartials(b, "depot", byDepot, 1) })
	for _, workers := range []int{2, 4, 8, 32} {
		b.Run(fmt.Sprint("workers=", workers), func(b *testing.B) { benchmarkPartials(b, "instance", byName, workers) })
	}
}

func benchmarkPartials(b *testing.B, label string, producerOf func(world.Host) string, workers int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f := world.NewFleet(1, 0.125)
	if os.Getenv("VOUCH_CORPUS") != "" {
		f.Shapes = corpusShapes(b)
	}
	r := newRace(b, f, label, producerOf, workers)
	for b.Loop() {
		r.step()
	}
	each := float64(b.N * r.hosts)
	for _, s := range r.sides {
		for name, spent := range map[string]time.Duration{"apply": s.applying, "compute": s.computing, "copy": s.copying} {
			b.ReportMetric(spent.Seconds()*1e6/each, s.name+"-"+name+"-µs")
		}
		b.ReportMetric(float64(s.bytes)/each, s.name+"-bytes")
		b.Logf("%s: %+v", s.name, s.first.Summaries().Counts())
	}
	b.ReportMetric(r.collecting.Seconds()*1e6/each, "collector-µs")
	b.ReportMetric(0, "ns/op")
}

// A race gives the same samples to two pairs of replicas, in turn.
type race struct {
	*testing.B
	now        int64
	label      string
	hosts      int
	producers  []*racer
	sides      [2]*side // without partials, and with
	collecting time.Duration
}

type racer struct {
	id             string
	hosts          []world.Host
	series         []promql.Series
	evaluator      *partial.Evaluator
	viewListFilter partial.ViewListFilter
	epoch, seq     uint64
	seal           int64
	pods           int64 // how often its pod has been replaced
	hasWorkers     bool  // its hosts are all the same one
	named          bool  // its present series
}

// A side has the replica that computes, and one that stands for the two that copy.
type side struct {
	subscription                 *slabs.Subscription
	name                         string
	first, second                *shard.Shard
	stores                       []*rawstore.DB
	applying, computing, copying time.Duration
	bytes                        int
}

func newRace(b *testing.B, f *world.Fleet, label string, producerOf func(world.Host) string, workers int) *race {
	const history = 30 * 60_000
	r := &race{B: b, label: label, now: 1_800_000_000_000}
	for i, name := range []string{"samples", "partials"} {
		s := &side{name: name}
		s.first, s.second = r.open(s), r.open(s)
		r.sides[i] = s
	}
	for _, h := range f.Hosts(world.All) {
		if batch.ShardOf(h.Name, 8*workers) != 0 {
			continue
		}
		i := slices.IndexFunc(r.producers, func(p *racer) bool { return p.id == producerOf(h) })
		if i < 0 {
			i, r.producers = len(r.producers), append(r.producers, &racer{id: producerOf(h), seal: r.now - history})
		}
		p := r.producers[i]
		for range workers {
			p.hosts, p.series = append(p.hosts, h), append(p.series, make([]promql.Series, len(world.Metrics))...)
		}
		p.hasWorkers = workers > 1
		r.hosts++
	}
	r.now -= history
	for range history / 60_000 {
		r.send(60_000)
	}
	p := planOf(f)
	for _, s := range r.sides {
		s.first.Summaries().SetPlan(p)
		s.second.Summaries().SetPlan(p)
		r.check(errors.Join(s.first.Summaries().CatchUp(), s.second.Summaries().CatchUp()))
		s.first.Summaries().Tend(false, 0)
		s.second.Summaries().Tend(true, 0)
		s.subscription = s.second.Summaries().Subscribe()
	}
	for _, h := range r.producers {
		var names []labels.Labels
		var views []*plan.View
		for _, s := range h.series {
			names = append(names, s.Metric)
		}
		for _, m := range p.Index().Match(names) {
			views = append(views, m.View)
		}
		h.evaluator = partial.NewEvaluator(views)
	}
	r.step()
	r.collecting = 0
	for _, s := range r.sides {
		s.applying, s.computing, s.copying, s.bytes = 0, 0, 0, 0
	}
	return r
}

func (r *race) check(err error) {
	if err != nil {
		r.Fatal(err)
	}
}

func (r *race) open(s *side) *shard.Shard {
	db, _, err := rawstore.Open(rawstore.Config{Dir: r.TempDir(), ProducerLabel: r.label})
	r.check(err)
	r.Cleanup(func() { db.Close() })
	s.stores = append(s.stores, db)
	return shard.New(r.label, db)
}

func planOf(f *world.Fleet) *plan.Plan { return plan.Build(1, queriesOf(f), "instance", nil) }

func queriesOf(f *world.Fleet) (queries []plan.Query) {
	for _, d := range f.Dashboards() {
		for _, p := range d.Panels {
			queries = append(queries, plan.Query{Expr: p.Expr})
		}
	}
	for _, rule := range f.Rules() {
		queries = append(queries, plan.Query{Expr: rule.Expr, Urgent: true})
	}
	return queries
}

func (r *race) step() {
	for range 3 {
		r.send(5000)
		for _, s := range r.sides {
			s.computing += cpuOf(func() { r.compute(s) })
			s.copying += 2 * cpuOf(func() { r.copy(s) })
		}
	}
}

func (r *race) compute(s *side) {
	for work := s.first.Summaries().NewSteps(); !work.Empty(); work = s.first.Summaries().NewSteps() {
		job := work.Start()
		for job.Step(context.Background()) {
		}
		r.check(job.Err())
	}
}

func (r *race) copy(s *side) {
	for before := uint64(math.MaxUint64); before != s.second.Summaries().Counts().Copied; {
		before = s.second.Summaries().Counts().Copied
		reply, err := s.first.Summaries().Stream(nil, s.subscription.Request(), nil)
		r.check(errors.Join(err, s.subscription.Take(reply, nil)))
	}
}

// send has every host deliver its next milliseconds, in one record.
func (r *race) send(millis int64) {
	r.now += millis
	var records [2][][]byte
	for _, h := range r.producers {
		open := h.opening()
		records[0], records[1] = append(records[0], open...), append(records[1], open...)
		b := h.cut(r.now)
		records[0] = append(records[0], b.AppendTo(nil))
		if h.evaluator != nil {
			r.collecting += cpuOf(func() { b.Partials = h.evaluator.Partials(h.series, 0, batch.Never, r.now-millis, r.now) })
			h.viewListFilter.Abridge(b.Partials)
		}
		records[1] = append(records[1], b.AppendTo(nil))
	}
	for i, s := range r.sides {
		s.applying += cpuOf(func() { r.apply(s.first, records[i]) }) + 2*cpuOf(func() { r.apply(s.second, records[i]) })
		s.bytes += len(slices.Concat(records[i]...))
		r.checkpoint(s)
	}
}

func (r *race) checkpoint(s *side) {
	for _, db := range s.stores {
		if r.now%120_000 == 0 { // About as often as a server makes one.
			mark, err := db.Mark()
			r.check(err)
			r.check(errors.Join(mark.Save(rawstore.State{}), db.Compact(r.Context())))
		}
	}
}

// opening returns the batch that opens the producer's stream, the first time.
func (h *racer) opening() [][]byte {
	if h.epoch > 0 {
		return nil
	}
	h.epoch = 1
	return [][]byte{(&batch.Batch{Producer: h.id, Kind: batch.Open, Seq: 1}).AppendTo(nil)}
}

func (r *race) apply(s *shard.Shard, record [][]byte) {
	var b batch.Batch
	s.Begin(s.Position()+1, r.now)
	s.Tick(roster.DefaultLimits(), false)
	for _, encoded := range record {
		r.check(b.Decode(encoded))
		if v, _, err := s.Admit(&b); err != nil || v.Outcome != batch.Saved || v.Refused > 0 {
			r.Fatal(v, err)
		}
	}
	r.check(s.Publish())
}

// cut returns a batch of the scrapes up to a time. Like a collector's, it names its series only once.
func (h *racer) cut(now int64) *batch.Batch {
	h.seq++
	b := &batch.Batch{Producer: h.id, Kind: batch.Sequenced, Epoch: h.epoch, Seq: h.seq, Seal: now, Plan: 1, Since: batch.Never}
	ended := false
	first := h.hosts[0] // The others are scraped with it.
	for i := 0; i < len(h.series) && first.ScrapeAt(now) > first.ScrapeAt(h.seal); i++ {
		host, held := h.hosts[i/len(world.Metrics)], &h.series[i]
		s, had := host.Series(&world.Metrics[i%len(world.Metrics)]), len(held.Floats)
		if !h.named {
			before := held.Metric
			held.Metric = labels.FromStrings(append([]string{"__name__", s.Name, "instance", host.Name,
				"region", host.Region, "depot", host.Depot, "service", host.Service}, s.Labels(h.pods)...)...)
			if h.hasWorkers {
				held.Metric = labels.NewBuilder(held.Metric).Set("worker", fmt.Sprint(i/len(world.Metrics))).Labels()
			}
			if !before.IsEmpty() && !labels.Equal(before, held.Metric) {
				marker := promql.FPoint{T: first.TimeOf(first.ScrapeAt(h.seal) + 1), F: math.Float64frombits(value.StaleNaN)}
				b.Samples.Add(before, []promql.FPoint{marker}, nil)
				ended = true
			}
		}
		for scrape := first.ScrapeAt(h.seal) + 1; scrape <= first.ScrapeAt(now); scrape++ {
			held.Floats = append(held.Floats, promql.FPoint{T: first.TimeOf(scrape), F: s.Value(scrape)})
		}
		b.Samples.Add(held.Metric, held.Floats[had:], nil)
	}
	b.Samples.Digest = b.Samples.SeriesList.Digest()
	if h.named {
		b.Samples.SeriesList = nil
	}
	h.seal, h.named = now, !ended
	return b
}

func cpuOf(do func()) time.Duration {
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // Every Linux has this clock.
	do()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}
