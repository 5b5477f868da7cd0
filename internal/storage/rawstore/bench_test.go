package rawstore

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/teststorage"
)

// One shard of eight, under 5,000 hosts that each send 225 series every 6 s.
const (
	benchHosts, benchSeries = 625, 225
	scrapesPerCheckpoint    = 20
)

type benchShard struct {
	*testing.B
	to   storage.Appendable
	db   *DB // nil if it is Prometheus's TSDB
	refs [benchHosts][benchSeries]storage.SeriesRef
	t    int64
}

func newBenchShard(b *testing.B) *benchShard {
	s := &benchShard{B: b}
	var err error
	s.db, _, err = Open(configFor(b.TempDir()))
	s.must(err)
	s.to = s.db
	b.Cleanup(func() { s.db.Close() })
	return s
}

// bothStores runs a benchmark on ours, and on Prometheus's TSDB.
func bothStores(b *testing.B, run func(*benchShard, storage.Queryable)) {
	b.Run("vouch", func(b *testing.B) {
		s := newBenchShard(b)
		run(s, s.db)
	})
	b.Run("prometheus", func(b *testing.B) {
		db := teststorage.New(b, func(o *tsdb.Options) { o.IsolationDisabled = true })
		run(&benchShard{B: b, to: db}, db)
	})
}

func (s *benchShard) must(err error) {
	if err != nil {
		s.Fatal(err)
	}
}

// Metric k has 2k+1 series, which are uneven counters.
func benchLabels(host, i int) labels.Labels {
	return labels.FromStrings("__name__", "m"+strconv.Itoa(int(math.Sqrt(float64(i)))), "n", strconv.Itoa(i),
		"instance", "host-"+strconv.Itoa(host), "depot", strconv.Itoa(host%50), "service", strconv.Itoa(host%5))
}

func (s *benchShard) scrape(times int) {
	for range times {
		s.t += 6000
		for host := range s.refs {
			app := s.to.Appender(s.Context())
			for i, ref := range s.refs[host] {
				var l labels.Labels
				if ref == 0 {
					l = benchLabels(host, i)
				}
				ref, err := app.Append(ref, l, s.t+int64(host), float64(s.t/6000*int64(i+1)+rand.Int64N(int64(i+1))))
				s.must(err)
				s.refs[host][i] = ref
			}
			s.must(app.Commit())
		}
	}
}

func (s *benchShard) checkpoints(n int) {
	for range n {
		s.scrape(scrapesPerCheckpoint)
		if s.db != nil {
			mark, err := s.db.Mark()
			s.must(err)
			s.must(mark.Save(State{Position: 1}))
			s.must(s.db.Compact(s.Context()))
		}
	}
}

// BenchmarkHour takes in an hour, with our checkpoints and merges.
func BenchmarkHour(b *testing.B) {
	bothStores(b, func(s *benchShard, _ storage.Queryable) {
		for s.Loop() {
			s.checkpoints(30)
		}
		s.ReportMetric(float64(s.Elapsed())/float64(s.N*30*scrapesPerCheckpoint*benchHosts*benchSeries), "ns/sample")
	})
}

// BenchmarkCheckpoint saves two minutes of samples, and reports the part that ingest waits for.
func BenchmarkCheckpoint(b *testing.B) {
	s := newBenchShard(b)
	var paused time.Duration
	for b.Loop() {
		b.StopTimer()
		s.scrape(scrapesPerCheckpoint)
		b.StartTimer()
		began := time.Now()
		mark, err := s.db.Mark()
		paused += time.Since(began)
		s.must(err)
		s.must(mark.Save(State{Position: 1}))
	}
	b.ReportMetric(float64(paused.Microseconds())/float64(b.N), "µs-paused/op")
}

// BenchmarkOpen verifies half an hour of samples.
func BenchmarkOpen(b *testing.B) {
	s := newBenchShard(b)
	s.checkpoints(15)
	for b.Loop() {
		db, _, err := Open(s.db.cfg)
		s.must(err)
		s.must(db.Close())
	}
}

// BenchmarkSelectInABigProducer finds one metric of a thousand among 200,000 series.
func BenchmarkSelectInABigProducer(b *testing.B) {
	bothStores(b, func(s *benchShard, from storage.Queryable) {
		app := s.to.Appender(s.Context())
		for i := range 200_000 {
			_, err := app.Append(0, labels.FromStrings("__name__", "m"+strconv.Itoa(i/200), "n", strconv.Itoa(i)), 0, 0)
			s.must(err)
		}
		s.must(app.Commit())
		for s.Loop() {
			s.scan(from, 0, labels.MustNewMatcher(labels.MatchEqual, "__name__", "m7"))
		}
	})
}

func (s *benchShard) scan(from storage.Queryable, minutes int64, matchers ...*labels.Matcher) {
	q, err := from.Querier(s.t-minutes*60_000, s.t)
	s.must(err)
	var it chunkenc.Iterator
	for set := q.Select(s.Context(), false, nil, matchers...); set.Next(); {
		for it = set.At().Iterator(it); it.Next() != chunkenc.ValNone; {
			it.At()
		}
	}
	s.must(q.Close())
}

func BenchmarkSelect(b *testing.B) {
	cases := []struct {
		name    string
		minutes int64
		equal   []string
	}{
		{"1 series of 125 hosts, 1h", 60, []string{"__name__", "m0", "service", "1"}},
		{"1 series of 125 hosts, 5m", 5, []string{"__name__", "m0", "service", "1"}},
		{"25 series of 125 hosts, 1h", 60, []string{"__name__", "m12", "service", "1"}},
		{"25 series of 125 hosts, 5m", 5, []string{"__name__", "m12", "service", "1"}},
		{"5 series of 13 hosts, 30m", 30, []string{"__name__", "m2", "depot", "1"}},
		{"all of 1 host, 1h", 60, []string{"instance", "host-7"}},
	}
	bothStores(b, func(s *benchShard, from storage.Queryable) {
		s.checkpoints(31)
		s.scrape(scrapesPerCheckpoint / 2)
		for _, c := range cases {
			var matchers []*labels.Matcher
			for i := 0; i < len(c.equal); i += 2 {
				matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, c.equal[i], c.equal[i+1]))
			}
			s.Run(c.name, func(b *testing.B) {
				for b.Loop() {
					s.scan(from, c.minutes, matchers...)
				}
			})
		}
	})
}
