package importer

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

var (
	mixes    = flag.Uint64("mixes", 40, "how many random mixes of pushes, imports, deletions, drops and moves to play")
	firstMix = flag.Uint64("first-mix", 0, "the seed of the first")
)

const (
	mixTurns = 120
	mixBegan = querytest.Epoch + 24*3600_000 - 80*step // Its last third is of the next day.
)

var mixMetrics = []string{"up", "a_total", "b", "c_total"}

// A scraper reads the target at a phase of its own. Its counters are those of some time later or earlier than it dates them.
type scraper struct {
	replica     string
	phase, skew int64
	lacks       map[string]batch.Span // the times for which remote write has left a metric out, or all under ""
	fails       batch.Span
}

func (s scraper) timeOf(turn int) int64 { return mixBegan + int64(turn)*step + s.phase }

func isIn(span batch.Span, t int64) bool { return span.From < t && t <= span.To }

// sample reports false if the scrape of a time has none of a metric.
func (s scraper) sample(metric string, t int64) (promql.FPoint, bool) {
	switch failed := isIn(s.fails, t); {
	case metric == "up" && failed:
		return promql.FPoint{T: t}, true
	case metric == "up":
		return promql.FPoint{T: t, F: 1}, true
	case failed:
		return promql.FPoint{T: t, F: math.Float64frombits(value.StaleNaN)}, !isIn(s.fails, t-step)
	case metric == "b":
		return promql.FPoint{T: t, F: float64(t / step * 5 % 7)}, true
	}
	return promql.FPoint{T: t, F: float64(1e6 + t + s.skew - mixBegan)}, true
}

// A sent is an acknowledged value.
type sent struct {
	promql.FPoint
	imported, excused bool // the second if it has been refused, or the scrape that stood for it may have been deleted
}

// A mix is one target's story. Its model is a list of all that was acknowledged, less what was deleted.
type mix struct {
	*querytest.Rig
	t       *testing.T
	random  *rand.Rand
	metrics []string
	live    []scraper
	acked   map[string][]sent
	deleted []batch.Span

	turn, imports    int
	skews            int64 // says which phases have which
	dropped          string
	phases           []int64 // of the imports so far
	skewed, hasMoved bool
	hasBacklog       bool
}

func (m *mix) nameOf(metric string) labels.Labels {
	return labels.FromStrings("__name__", metric, "instance", "h", "job", "node")
}

func (m *mix) someTime() batch.Span {
	from := m.random.Int64N(mixTurns - 20)
	return batch.Span{From: mixBegan + from*step - 1, To: mixBegan + (from+4+m.random.Int64N(50))*step - 1}
}

func (m *mix) someMetric() string { return m.metrics[len(m.metrics)-1-m.random.IntN(3)] }

func (m *mix) log(format string, args ...any) {
	for i, arg := range args {
		if span, ok := arg.(batch.Span); ok {
			args[i] = fmt.Sprintf("(%d s, %d s]", (span.From+1-mixBegan)/1000, (span.To+1-mixBegan)/1000)
		}
	}
	m.t.Logf("%d s: "+format, append([]any{(m.Now() - mixBegan) / 1000}, args...)...)
}

func newMix(t *testing.T, seed uint64) *mix {
	m := &mix{Rig: querytest.New(t, 1, mixBegan), t: t, random: rand.New(rand.NewPCG(seed, 0)), metrics: mixMetrics, acked: map[string][]sent{}}
	m.skews = m.random.Int64N(5)
	kinds := [][]string{{""}, {""}, {"a"}, {"a", "b"}}
	kind := m.random.IntN(len(kinds))
	if kind == 0 {
		m.metrics = mixMetrics[1:]
	}
	lacks := map[string]batch.Span{}
	for range m.random.IntN(3) {
		lacks[m.someMetric()] = []batch.Span{m.someTime(), {From: batch.Never, To: m.someTime().To}, {From: batch.Never, To: batch.Forever}}[m.random.IntN(3)]
	}
	if m.random.IntN(2) == 0 {
		lacks[""] = []batch.Span{m.someTime(), {From: batch.Never, To: m.someTime().From}}[m.random.IntN(2)]
	}
	for n, replica := range kinds[kind] {
		s := scraper{replica: replica, phase: int64(n) * (1000 + m.random.Int64N(13_000)), lacks: lacks}
		if kind > 0 && m.random.IntN(5) == 0 {
			s.fails = m.someTime()
		}
		m.live = append(m.live, s)
		m.log("the sender %q of %v has the phase %d, and fails in %v", replica, m.metrics, s.phase, s.fails)
	}
	for _, metric := range append([]string{""}, m.metrics...) {
		if span, some := lacks[metric]; some {
			m.log("remote write lacks %q in %v", metric, span)
		}
	}
	return m
}

// push sends what a scraper has of a time, or else what its remote write has left out of that.
func (m *mix) push(s scraper, t int64, leftOut bool) {
	b := batch.Batch{Producer: "h", HAReplica: batch.HAReplicaOf([]byte(s.replica)), Sender: s.replica}
	for _, metric := range m.metrics {
		if p, has := s.sample(metric, t); has && (isIn(s.lacks[""], t) || isIn(s.lacks[metric], t)) == leftOut {
			b.Samples.Add(m.nameOf(metric), []promql.FPoint{p}, nil)
			if metric != m.dropped && !math.IsNaN(p.F) {
				m.acked[metric] = append(m.acked[metric], sent{FPoint: p, excused: slices.ContainsFunc(m.deleted, func(d batch.Span) bool { return isIn(d, t) })})
			}
		}
	}
	if len(b.Samples.Times) == 0 {
		return
	} else if v := m.Send(&b); v.Outcome != batch.Saved || v.Refused > 0 {
		m.t.Fatalf("a push has the verdict %+v", v)
	}
}

// scrape lets the live senders go on for some turns.
func (m *mix) scrape(turns int) {
	for range turns {
		for _, s := range m.live {
			m.Advance(time.Duration(s.timeOf(m.turn)+200-m.Now()) * time.Millisecond)
			m.push(s, s.timeOf(m.turn), false)
		}
		m.turn++
	}
}

func (m *mix) age(d time.Duration) {
	m.log("%s pass", d)
	m.turn += int(d.Milliseconds() / step)
	m.Jump(m.live[0].timeOf(m.turn))
	m.scrape(10)
}

func (m *mix) sendBacklog() {
	m.log("the senders bring what they have left out")
	m.hasBacklog = true
	for _, s := range m.live {
		for turn := 0; turn < min(m.turn, mixTurns); turn++ {
			m.push(s, s.timeOf(turn), true)
		}
	}
}

func (m *mix) drop() {
	var quotas []quota.Quota
	if m.dropped != "" {
		m.dropped = ""
	} else {
		m.dropped = m.someMetric()
		quotas = []quota.Quota{{Kind: quota.Drop, Selector: m.dropped}}
	}
	m.log("%q is dropped", m.dropped)
	m.Limits.Quotas = quota.Encode(quota.Basis{Changed: m.Now(), Known: m.Now()}, quotas)
	m.Advance(2 * time.Second)
}

func (m *mix) delete() {
	span, metrics, selector := m.someTime(), m.metrics, `{instance="h"}`
	if m.random.IntN(2) == 0 {
		selector = m.someMetric()
		metrics = []string{selector}
	}
	span.To = min(span.To, m.Now()-2*step)
	if span.From >= span.To {
		return
	}
	m.log("%s is deleted in %v", selector, span)
	m.Delete(selector, span)
	m.deleted = append(m.deleted, span)
	for _, metric := range metrics {
		m.acked[metric] = slices.DeleteFunc(m.acked[metric], func(s sent) bool { return isIn(span, s.T) })
		for n, s := range m.acked[metric] {
			m.acked[metric][n].excused = s.excused || isIn(batch.Span{From: span.From - step, To: span.To + step}, s.T)
		}
	}
}

// runImport brings the history of the first live sender, or of another scraper, as the command does.
func (m *mix) runImport() {
	s, job := m.live[0], Job{From: mixBegan, To: min(m.Now(), mixBegan+mixTurns*step)}
	if m.random.IntN(2) == 0 {
		second := m.random.Int64N(14)
		s = scraper{phase: 500 + 1000*second, skew: []int64{0, 0, 0, 20_000, -20_000}[(second+m.skews)%5]}
	}
	if span := m.someTime(); m.random.IntN(2) == 0 && span.From+4*step < job.To {
		job.From, job.To = span.From+1, min(job.To, span.To)
	}
	metrics := m.metrics
	if m.random.IntN(4) == 0 {
		metrics = []string{m.someMetric()}
		job.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metrics[0])}
	}
	m.log("%v of the phase %d and the skew %d are imported for %v", metrics, s.phase, s.skew, batch.Span{From: job.From - 1, To: job.To})
	var source memorySource
	for _, metric := range m.metrics {
		series := promql.Series{Metric: m.nameOf(metric)}
		for turn := 0; turn <= mixTurns && s.timeOf(turn) <= m.Now(); turn++ {
			if p, has := s.sample(metric, s.timeOf(turn)); has {
				series.Floats = append(series.Floats, p)
			}
		}
		source = append(source, series)
	}
	m.skewed = m.skewed || s.skew != 0
	mayOverlap := m.hasMoved || slices.ContainsFunc(m.phases, func(phase int64) bool { return phase != s.phase })
	m.phases = append(m.phases, s.phase)
	check(m.t, newReader(source, job, querytest.Label).each(m.t.Context(), job.From, job.To, func(sl *slice) error {
		if sl.producers["h"] == nil {
			return nil
		}
		return sl.producers["h"].inBatches(func(encoded []byte, _ int) error {
			var b, asSent batch.Batch
			check(m.t, b.Decode(encoded))
			check(m.t, asSent.Decode(encoded))
			v := m.Send(&b)
			v.Refused -= m.droppedOf(&asSent.Samples) // Those must be among them.
			if mayRefuse := v.Refused > 0 && mayOverlap; v.Outcome != batch.Saved || (v.Refused != 0 && !mayRefuse) {
				m.t.Fatalf("an import has the verdict %+v", v)
			} else if v.Refused > 0 {
				m.log("%d are refused: %.160s", v.Refused, v.Detail)
			}
			names, err := asSent.Samples.SeriesList.Decode()
			for place, name := range names {
				for i, end := asSent.Samples.Bounds(place); i < end && name.Get("__name__") != m.dropped; i++ {
					if p := (promql.FPoint{T: asSent.Samples.Times[i], F: asSent.Samples.Floats[i]}); !math.IsNaN(p.F) {
						m.acked[name.Get("__name__")] = append(m.acked[name.Get("__name__")], sent{p, true, v.Refused > 0 && m.isRefused(name, p)})
					}
				}
			}
			return err
		})
	}))
	m.imports++
}

// droppedOf counts the samples of the metric that is being dropped.
func (m *mix) droppedOf(all *batch.Samples) (samples int) {
	names, err := all.SeriesList.Decode()
	check(m.t, err)
	for place, name := range names {
		if name.Get("__name__") == m.dropped {
			first, end := all.Bounds(place)
			samples += end - first
		}
	}
	return samples
}

// isRefused reports whether the import has no such sample.
func (m *mix) isRefused(name labels.Labels, p promql.FPoint) bool {
	return !slices.Contains(m.read(batch.Span{From: p.T - 1, To: p.T}, name.Get("__name__")+`{__sender__="import"}`), p)
}

func (m *mix) read(span batch.Span, selector string) (values []promql.FPoint) {
	matchers, err := engine.ParseSelector(selector)
	check(m.t, err)
	q, err := m.Shards[0].Latest().Querier(span.From+1, span.To)
	check(m.t, err)
	defer q.Close()
	set := q.Select(m.t.Context(), true, nil, matchers...)
	for set.Next() {
		values = engine.AppendSamples(promql.Series{}, set.At().Iterator(nil)).Floats
	}
	check(m.t, set.Err())
	return slices.DeleteFunc(values, func(p promql.FPoint) bool { return math.IsNaN(p.F) || !isIn(span, p.T) })
}

// isNamed asks as a user would, about the samples of a span.
func (m *mix) isNamed(metric string, from, to int64) bool {
	a, err := m.Ask(fmt.Sprintf("count_over_time(%s[%dms])", metric, to-from), querytest.At(to), querytest.MinCoverage(0))
	check(m.t, err)
	return a.Certificate.Producers.AbsentCount > 0
}

// check holds one series to the model.
func (m *mix) check(metric string) (first error) {
	judged := batch.Span{From: mixBegan - 1, To: mixBegan + (mixTurns-1)*step}
	shown := m.read(batch.Span{From: judged.From, To: judged.To + 2*step}, metric)
	fail := func(t int64, format string, args ...any) {
		var text []string
		for _, p := range shown {
			if max(p.T-t, t-p.T) < 4*step {
				text = append(text, fmt.Sprint(float64(p.T-mixBegan)/1000))
			}
		}
		first = cmp.Or(first, fmt.Errorf("%s at %g s: %s. It is shown at %v", metric, float64(t-mixBegan)/1000, fmt.Sprintf(format, args...), text))
	}
	for _, s := range m.acked[metric] {
		hasScrape := slices.ContainsFunc(shown, func(p promql.FPoint) bool { return max(p.T-s.T, s.T-p.T) <= step*3/4+500 })
		mayFall := m.skewed && strings.HasSuffix(metric, "_total")
		switch {
		case hasScrape, s.excused, !isIn(judged, s.T):
		case s.imported && !mayFall:
			fail(s.T, "an imported sample is not shown")
		case (s.imported || m.imports > 0 && len(m.live) == 1) && !m.isNamed(metric, s.T-step, s.T+step):
			fail(s.T, "a sample is neither shown nor named; imported is %t", s.imported)
		}
	}
	for n, p := range shown {
		if !slices.ContainsFunc(m.acked[metric], func(s sent) bool { return s.FPoint == p }) {
			fail(p.T, "nobody has sent %g, or it has been deleted", p.F)
		} else if n == 0 {
			continue
		}
		before := shown[n-1]
		if strings.HasSuffix(metric, "_total") && p.F < before.F && !m.isNamed(metric, before.T-1, p.T) {
			fail(p.T, "it falls in a clean answer")
		}
		isImported := func(s sent) bool { return s.imported && (s.FPoint == p || s.FPoint == before) }
		if !slices.ContainsFunc(m.acked[metric], isImported) {
			continue
		}
		// Two imports may meet anywhere, so only their second close step is a doubled scrape.
		isClose := p.T-before.T < step/2-500 && len(slices.Compact(slices.Sorted(slices.Values(m.phases)))) < 2
		if isCrowded := n > 3 && p.T-shown[n-4].T < 5*step/2; (isClose || isCrowded) && !m.isNamed(metric, before.T-1, p.T) {
			fail(p.T, "a scrape counts twice in a clean answer")
		}
	}
	return first
}

func (m *mix) play() (err error) {
	for m.turn < mixTurns {
		m.scrape(min(10+m.random.IntN(60), mixTurns-m.turn))
		[]func(){m.runImport, m.delete, m.drop, func() {}, func() {}}[m.random.IntN(5)]()
	}
	for range 2 + m.random.IntN(5) {
		switch step := m.random.IntN(12); {
		case step < 4:
			m.runImport()
		case step < 6:
			m.delete()
		case step == 6 && m.dropped != "":
			m.drop()
		case step == 7 && m.turn < 2*mixTurns && !m.hasBacklog:
			m.sendBacklog()
		case step == 8:
			m.age([]time.Duration{20 * time.Minute, 4 * time.Hour}[m.random.IntN(2)])
		case step == 9 || step == 10:
			m.age(48 * time.Hour)
			days := m.random.Int64N(2) + 1
			m.log("%d days move", days)
			m.MoveDays(querytest.Epoch + days*24*3600_000)
			m.hasMoved = true
		default:
			m.log("a restart")
			m.Restart()
			m.Backfill()
		}
		m.scrape(m.random.IntN(3))
	}
	m.scrape(4)
	for _, metric := range m.metrics {
		err = errors.Join(err, m.check(metric))
	}
	return err
}

func TestWhateverAnImportHasAcknowledgedIsShownOnce(t *testing.T) {
	for seed := *firstMix; seed < *firstMix+*mixes; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			check(t, newMix(t, seed).play())
		})
	}
}

func TestABacklogsScrapeAtTheEdgeOfAnImportIsShownOrNamed(t *testing.T) {
	for _, seed := range []uint64{579, 2727, 10855, 20001, 22950} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { check(t, newMix(t, seed).play()) })
	}
}

func TestAPairsBacklogCountsOnceBesideAnImportOrADeletion(t *testing.T) {
	for _, seed := range []uint64{22653, 22929} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { check(t, newMix(t, seed).play()) })
	}
}

func TestAnImportAddsNoScrapeBesideAPushersLast(t *testing.T) { check(t, newMix(t, 30125).play()) }

func TestImportsOfTwoScrapersFakeNoResetBesideALiveSender(t *testing.T) {
	for _, seed := range []uint64{32883, 53378} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { check(t, newMix(t, seed).play()) })
	}
}

func TestImportsOfSeveralScrapersMeetLikeOne(t *testing.T) {
	for _, seed := range []uint64{40951, 60328, 61252} {
		testkit.KnownIssue(t, "imports-of-several-scrapers-meet-badly", newMix(t, seed).play())
	}
}

// A memorySource is a Prometheus's series, in order.
type memorySource []promql.Series

func (all memorySource) Querier(int64, int64) (storage.Querier, error) {
	return &storage.MockQuerier{SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
		var found []storage.Series
		for _, s := range all {
			if engine.Matches(matchers, s.Metric) {
				found = append(found, promql.NewStorageSeries(s))
			}
		}
		return &listedSeries{all: found}
	}}, nil
}

type listedSeries struct {
	all  []storage.Series
	next int
}

func (l *listedSeries) Next() bool                      { l.next++; return l.next <= len(l.all) }
func (l *listedSeries) At() storage.Series              { return l.all[l.next-1] }
func (*listedSeries) Err() error                        { return nil }
func (*listedSeries) Warnings() annotations.Annotations { return nil }
