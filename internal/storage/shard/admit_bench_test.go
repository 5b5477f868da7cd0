package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// piecesOf returns a target's scrape as a Prometheus with so many queues sends it.
func piecesOf(producer string, replica batch.HAReplica, series, pieces int) []batch.Batch {
	all := make([]batch.Batch, pieces)
	for i := range series {
		l := labels.FromStrings("__name__", fmt.Sprint("m", i/5), "n", fmt.Sprint(i%5), "job", "node", label, producer)
		if i == 0 {
			l = labels.FromStrings("__name__", "up", "job", "node", label, producer)
		}
		b := &all[i%pieces]
		b.Producer = producer
		b.HAReplica = replica
		b.Samples.Add(l, []promql.FPoint{{F: 1}}, nil)
	}
	return all
}

// BenchmarkAdmit times rounds of healthy scrapes. The cost of a sample should not grow with its producer's other series.
func BenchmarkAdmit(b *testing.B) {
	for _, shape := range []struct{ series, pieces int }{{225, 1}, {225, 50}, {4500, 50}} {
		for senders := 1; senders <= 2; senders++ {
			b.Run(fmt.Sprintf("series=%d/pieces=%d/senders=%d", shape.series, shape.pieces, senders), func(b *testing.B) {
				benchmarkAdmit(b, shape.series, shape.pieces, senders, 0, 1)
			})
		}
	}
}

// BenchmarkAdmitOverdue is the same for senders that have fallen far behind, which must not make them fall further.
func BenchmarkAdmitOverdue(b *testing.B) {
	for senders := 1; senders <= 2; senders++ {
		b.Run(fmt.Sprintf("senders=%d", senders), func(b *testing.B) { benchmarkAdmit(b, 225, 50, senders, 400_000, 1) })
	}
}

// BenchmarkAdmitRetried is for senders whose every push times out once, though it was saved.
func BenchmarkAdmitRetried(b *testing.B) {
	for senders := 1; senders <= 2; senders++ {
		for _, pieces := range []int{1, 50} {
			b.Run(fmt.Sprintf("pieces=%d/senders=%d", pieces, senders), func(b *testing.B) { benchmarkAdmit(b, 225, pieces, senders, 0, 2) })
		}
	}
}

func benchmarkAdmit(b *testing.B, series, pieces, senders int, behind int64, tries int) {
	const allSeries, interval, records = 90_000, 10_000, 40
	db := openRaw(b)
	defer db.Close()
	var byRecord [records][]batch.Batch
	for p := range allSeries / series {
		for n := range senders {
			record := &byRecord[(p+n*records*4/10)%records]
			*record = append(*record, piecesOf(fmt.Sprint("host-", p), batch.HAReplica((senders-1)*(n+1)), series, pieces)...)
		}
	}
	s, now, lag := shard.New(label, db), int64(start), int64(0)
	round := func() {
		for _, record := range byRecord {
			now += interval / records
			s.Begin(s.WorkingRoster().Position()+1, now)
			for i := range record {
				for range tries {
					admitAt(b, s, &record[i], now-lag)
				}
			}
			must(0, s.Publish())
		}
	}
	for range 6 {
		round()
	}
	for ; lag < behind; lag += 1000 {
		now += 1000
		s.Begin(s.WorkingRoster().Position()+1, now)
	}
	b.ReportAllocs()
	for b.Loop() {
		round()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*allSeries*senders), "ns/sample")
}

// BenchmarkAdmitStalledPair times the minute after both replicas have been held up for 40 s. Their queues drain in any order.
func BenchmarkAdmitStalledPair(b *testing.B) { benchmarkUpset(b, false) }

// BenchmarkAdmitFailover times the minute after the leading replica has died.
func BenchmarkAdmitFailover(b *testing.B) { benchmarkUpset(b, true) }

func benchmarkUpset(b *testing.B, dies bool) {
	const hosts, queues, interval, upset = 100, 16, 10_000, start + 300_000
	type queue struct {
		pieces     []batch.Batch
		next, free int64
	}
	samples := 0
	for b.Loop() {
		b.StopTimer()
		db := openRaw(b)
		s, all, rng := shard.New(label, db), make([]queue, 2*queues), rand.New(rand.NewPCG(1, 1))
		for n := range 2 * hosts {
			for i, piece := range piecesOf(fmt.Sprint("host-", n/2), batch.HAReplica(1+n%2), 225, queues) {
				q := &all[n%2*queues+i]
				*q = queue{append(q.pieces, piece), start, upset + 40_000 + rng.Int64N(10_000)}
				if dies {
					q.free = batch.Forever * int64(1-n%2)
				}
			}
		}
		for now := int64(start); now < upset+60_000; now += 250 {
			if now == upset {
				b.StartTimer()
			}
			s.Begin(s.WorkingRoster().Position()+1, now)
			for i := range all {
				q := &all[i]
				if q.next > now || now >= upset+int64(i%3)*250 && now < q.free { // Some get one more scrape through.
					continue
				}
				for n := range q.pieces {
					admitAt(b, s, &q.pieces[n], q.next)
					if now >= upset {
						samples += len(q.pieces[n].Samples.Times)
					}
				}
				q.next += interval
			}
		}
		db.Close()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(samples), "ns/sample")
}

func admitAt(b *testing.B, s *shard.Shard, piece *batch.Batch, t int64) {
	for n := range piece.Samples.Times {
		piece.Samples.Times[n] = t
	}
	if v, _, err := s.Admit(piece); err != nil || v.Outcome != batch.Saved || v.Refused > 0 {
		b.Fatal(v, err)
	}
}

func openRaw(t testing.TB) *rawstore.DB {
	db, _, err := rawstore.Open(rawstore.Config{Dir: t.TempDir(), ProducerLabel: label})
	if err != nil {
		t.Fatal(err)
	}
	return db
}
