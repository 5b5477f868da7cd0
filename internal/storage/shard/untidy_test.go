package shard_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/roster"
	"vouch/internal/wire/batch"
)

// An untidySender scrapes two jobs of a host. It fails, pauses, repeats itself and sends out of order.
type untidySender struct {
	like     batch.Batch // its producer, kind, stream and replica
	interval int64
	next     int64
	failing  int
	sent     []batch.Batch
}

func (s *untidySender) scrape(rng *rand.Rand) batch.Batch {
	b, at := s.like, s.next
	s.next += s.interval
	if rng.IntN(25) == 0 {
		s.next += rng.Int64N(40) * s.interval / 2
	}
	failed := s.failing == 0 && rng.IntN(15) == 0
	s.failing = max(0, s.failing-1)
	if failed {
		s.failing = 1 + rng.IntN(4)
	}
	add := func(t int64, v float64, pairs ...string) {
		b.Samples.SeriesList = b.Samples.SeriesList.Append(labels.FromStrings(append(pairs, label, b.Producer)...))
		b.Samples.Append(t, v, nil)
		b.Samples.Ends = append(b.Samples.Ends, uint32(len(b.Samples.Times)))
	}
	stale := math.Float64frombits(value.StaleNaN)
	for i, job := range []string{"a", "a", "b"} {
		names := []string{"__name__", "x", "job", job, "pod", fmt.Sprint(i, "-", at/600_000*int64(i))}
		switch {
		case failed || rng.IntN(60) == 0:
			add(at, stale, names...)
		case s.failing == 0 && rng.IntN(30) > 0:
			add(at-int64(i/2)*rng.Int64N(3000), float64(at%7), names...)
		}
	}
	if b.Stream == 0 || b.Kind == batch.Sequenced {
		add(at, float64(1-min(1, s.failing)), "__name__", "up", "job", "a", "pod", "0-0")
	}
	if b.Imported {
		for i := range b.Samples.Times {
			b.Samples.Times[i] -= 30 * 3600_000
		}
	}
	b.Samples.Digest, b.Seal, b.Since = b.Samples.SeriesList.Digest(), at, batch.Never
	if rng.IntN(50) == 0 {
		b.Metadata = []batch.Metadata{{Metric: "x", Type: "gauge", Help: fmt.Sprint(rng.IntN(3))}}
	}
	if b.Kind == batch.Sequenced && rng.IntN(50) == 0 {
		b.Lost = []batch.Span{{From: at - 60_000, To: at - 30_000}}
	}
	return b
}

// playUntidyLog applies half an hour of such senders, and returns a digest of all that replicas must agree on.
func playUntidyLog(t *testing.T, seed uint64, r *replica, before func(record int)) (digests []string) {
	out := sha256.New()
	rng := rand.New(rand.NewPCG(seed, 0))
	var senders []*untidySender
	for _, like := range []batch.Batch{
		{Producer: "pushed"}, {Producer: "pushed", Imported: true}, {Producer: "exported", Stream: 7},
		{Producer: "paired", HAReplica: 1}, {Producer: "paired", HAReplica: 2}, {Producer: "paired", Imported: true},
		{Producer: "mixed", Kind: batch.Sequenced, Stream: 1}, {Producer: "mixed", HAReplica: 1}, {Producer: "mixed"}, {Producer: "mixed", Stream: 7},
		{Producer: "scraped", Kind: batch.Sequenced, Stream: 1}, {Producer: "twins", Kind: batch.Sequenced, Stream: 1}, {Producer: "twins", Kind: batch.Sequenced, Stream: 2},
	} {
		senders = append(senders, &untidySender{like: like, interval: []int64{5000, 15_000, 90_000}[rng.IntN(3)], next: start + rng.Int64N(5000)})
	}
	admit := func(b batch.Batch) batch.Verdict {
		v, after, err := r.Admit(&b)
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintln(out, v.Outcome, v.Epoch, v.Seq, v.Refused, after)
		return v
	}
	limits := roster.DefaultLimits()
	limits.MaxSeries = 12
	for record := range 900 {
		now := start + int64(record)*2000
		before(record)
		if record == 600 && seed%2 == 0 {
			r.Restored(now)
		}
		r.Begin(r.Position()+1, now)
		r.Tick(limits, rng.IntN(100) == 0)
		for _, s := range senders {
			if s.next > now {
				continue
			}
			if s.like.Kind == batch.Sequenced && (s.like.Epoch == 0 || rng.IntN(60) == 0) {
				s.like.Epoch, s.like.Seq = admit(batch.Batch{Producer: s.like.Producer, Kind: batch.Open, Stream: s.like.Stream, Seq: rng.Uint64()}).Epoch, 0
			}
			s.like.Seq++
			s.sent = append(s.sent, s.scrape(rng))
			if s.like.Kind == batch.Sequenced || rng.IntN(12) > 0 {
				admit(s.sent[len(s.sent)-1])
			}
			if rng.IntN(6) == 0 {
				admit(s.sent[len(s.sent)-1-rng.IntN(min(20, len(s.sent)))])
			}
		}
		if rng.IntN(500) == 0 {
			must(0, r.Delete([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "job", "b")}, batch.Span{From: now - 60_000, To: now}))
		}
		must(0, r.Publish())
		out.Write(r.Checkpoint())
		digests = append(digests, fmt.Sprintf("record %d: the checkpoint %.4x", record, out.Sum(nil)))
		for _, p := range r.WorkingRoster().Producers() {
			for _, a := range r.Roster().Catalog(p.ID).Absences() {
				digests = append(digests, fmt.Sprintf("record %d: %s lacks %b for %+v", record, p.ID, a.Series, a.Extent))
			}
		}
		deltas, _ := r.Roster().Deltas(nil, r.Position()-1)
		if record > 0 {
			digests = append(digests, fmt.Sprintf("record %d: the delta %x", record, deltas[0]))
		}
	}
	return append(digests, fmt.Sprintf("samples %x", sha256.Sum256([]byte(r.dump(r.Position())))))
}

var untidyLogs = flag.Uint64("untidy-logs", 4, "how many random logs of untidy senders to play")

func TestReplicasOfUntidySendersAgreeWheneverTheyRestart(t *testing.T) {
	t.Parallel()
	for seed := range *untidyLogs {
		play := func(every int) []string {
			r := openReplica(t)
			return playUntidyLog(t, seed, r, func(record int) {
				if record%every == every-1 {
					r.restart(t)
				}
			})
		}
		steady, restarted := play(math.MaxInt), play(37)
		for i := range steady {
			if steady[i] != restarted[i] {
				t.Errorf("seed %d: a replica that restarts has\n%s, and one that does not\n%s", seed, restarted[i], steady[i])
				break
			}
		}
	}
}
