package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

const (
	dayHosts, daySeries, dayQueues = 20, 225, 16
	dayInterval, dayTick           = 6000, 250
	// A request holds what a queue gathers in requestSpan, and no queue gets more than queuedRequests ahead of its sender's slowest.
	requestSpan, queuedRequests = 2750, 6
	// The day's trouble begins at dayTrouble, and is timed until dayEnd.
	dayTrouble, dayEnd = start + 360_000, start + 600_000
)

// A trouble says how likely a queue of a sender is to get a request through in a tick, so long after the trouble began.
// A queue keeps up at a rate of 0.09.
type trouble struct {
	name string
	rate func(sender int, since int64) float64
}

var troubles = []trouble{
	{"calm", func(int, int64) float64 { return 1 }},
	{"joins", func(sender int, since int64) float64 { return unless(sender == 1 && since < 0, 1) }},
	{"dies", func(sender int, since int64) float64 { return unless(sender == 0 && since >= 0, 1) }},
	{"dark", func(sender int, since int64) float64 {
		if since < 0 {
			return unless(sender == 1 && since < -350_000, 1)
		}
		return unless(since < 120_000, 0.5-0.1*float64(sender))
	}},
	{"darkLeader", func(sender int, since int64) float64 {
		if since < 0 {
			return unless(sender == 1 && since < -350_000, 1)
		}
		return unless(since < 120_000, 0.35+0.15*float64(sender))
	}},
	{"slow", func(sender int, since int64) float64 {
		if since < 0 || since > 150_000 {
			return 1
		}
		return 0.05
	}},
}

func unless(stopped bool, rate float64) float64 {
	if stopped {
		return 0
	}
	return rate
}

// BenchmarkDays times four minutes of one sender or a pair, which divide their hosts' series among queues as a Prometheus does.
func BenchmarkDays(b *testing.B) {
	for _, d := range troubles {
		for senders := 1; senders <= 2; senders++ {
			if senders == 2 || d.name != "joins" && d.name != "dies" && d.name != "darkLeader" {
				b.Run(fmt.Sprintf("%s/senders=%d", d.name, senders), func(b *testing.B) { benchmarkDay(b, d, senders) })
			}
		}
	}
}

func benchmarkDay(b *testing.B, d trouble, senders int) {
	samples := 0
	for b.Loop() {
		b.StopTimer()
		db := openRaw(b)
		s, rng := shard.New(label, db), rand.New(rand.NewPCG(1, 1))
		all := make([]daySender, senders)
		for n := range all {
			all[n] = newDaySender(batch.HAReplica((senders - 1) * (n + 1)))
		}
		for now := int64(start); now < dayEnd; now += dayTick {
			if now == dayTrouble {
				b.StartTimer()
			}
			s.Begin(s.WorkingRoster().Position()+1, now)
			for n := range all {
				rate := d.rate(n, now-dayTrouble)
				if rate == 0 && now < dayTrouble {
					all[n].skipTo(now)
				}
				sent := all[n].send(b, s, now, rate, rng)
				if now >= dayTrouble {
					samples += sent
				}
			}
			must(0, s.Publish())
		}
		b.StopTimer()
		db.Close()
		b.StartTimer()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(samples), "ns/sample")
}

// A daySender has a piece of each host in each queue.
type daySender struct {
	pieces [dayQueues][dayHosts]batch.Batch
	sent   [dayQueues]int64 // each has sent all scrapes up to this time
}

func newDaySender(replica batch.HAReplica) (s daySender) {
	for host := range dayHosts {
		producer := fmt.Sprint("host-", host)
		for i := range daySeries {
			name := []string{"_total", "_bucket", "_bytes"}[i/5%3]
			l := labels.FromStrings("__name__", fmt.Sprint("m", i/5, name), "n", fmt.Sprint(i%5), "job", "node", label, producer)
			if i == 0 {
				l = labels.FromStrings("__name__", "up", "job", "node", label, producer)
			}
			piece := &s.pieces[labels.StableHash(l)%dayQueues][host]
			piece.Producer, piece.HAReplica = producer, replica
			piece.Samples.Add(l, []promql.FPoint{{}}, nil)
		}
	}
	s.skipTo(start)
	return s
}

func (s *daySender) skipTo(t int64) {
	for q := range s.sent {
		s.sent[q] = t
	}
}

// send returns the number of samples.
func (s *daySender) send(b *testing.B, to *shard.Shard, now int64, rate float64, rng *rand.Rand) (samples int) {
	slowest := batch.Forever
	for _, sent := range s.sent {
		slowest = min(slowest, sent)
	}
	for q := range s.sent {
		through := s.sent[q] + requestSpan*(90+rng.Int64N(20))/100
		if through > min(now, slowest+queuedRequests*requestSpan) || rng.Float64() >= rate {
			continue
		}
		for host := range s.pieces[q] {
			piece := &s.pieces[q][host]
			phase := int64(host)*dayInterval/dayHosts + int64(piece.HAReplica/2)*int64(host%2*host*1777%dayInterval) // Half of the hosts are scraped by both at once.
			if t := through - (through-phase)%dayInterval; t > s.sent[q] {
				for n := range piece.Samples.Floats {
					piece.Samples.Floats[n] = float64(t-start)/100 + 1
				}
				admitAt(b, to, piece, t)
				samples += len(piece.Samples.Floats)
			}
		}
		s.sent[q] = through
	}
	return samples
}
