package rawstore

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
)

// One shard of eight, under 5,000 hosts that each send 225 series every 6 s.
const (
	benchHosts, benchSeries = 625, 225
	scrapesPerCheckpoint    = 20
)

type benchShard struct {
	*testing.B
	db   *DB
	refs [benchHosts][benchSeries]storage.SeriesRef
	t    int64
}

func (s *benchShard) must(err error) {
	if err != nil {
		s.Fatal(err)
	}
}

func (s *benchShard) scrape(times int) {
	for range times {
		s.t += 6000
		for host := range s.refs {
			app := s.db.Appender(s.Context())
			for i, ref := range s.refs[host] {
				var l labels.Labels
				if ref == 0 {
					l = labels.FromStrings("__name__", "metric_"+strconv.Itoa(i), "instance", "host-"+strconv.Itoa(host))
				}
				ref, err := app.Append(ref, l, s.t, float64(s.t/6000*int64(i+host)))
				s.must(err)
				s.refs[host][i] = ref
			}
			s.must(app.Commit())
		}
	}
}

// BenchmarkCheckpoint saves two minutes of samples, and reports the part that ingest waits for.
func BenchmarkCheckpoint(b *testing.B) {
	s := &benchShard{B: b}
	var err error
	s.db, _, err = Open(configFor(b.TempDir()))
	s.must(err)
	defer s.db.Close()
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

// BenchmarkOpen verifies and replays half an hour of samples.
func BenchmarkOpen(b *testing.B) {
	s, cfg := &benchShard{B: b}, configFor(b.TempDir())
	var err error
	s.db, _, err = Open(cfg)
	s.must(err)
	s.scrape(15 * scrapesPerCheckpoint)
	mark, err := s.db.Mark()
	s.must(err)
	s.must(mark.Save(State{Position: 1}))
	s.must(s.db.Close())
	for b.Loop() {
		db, _, err := Open(cfg)
		s.must(err)
		s.must(db.Close())
	}
}
