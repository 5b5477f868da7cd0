package shard_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/storage/roster"
	"vouch/internal/storage/shard"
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

// playUntidyLog applies an hour of such senders, and writes down all that replicas must agree on.
func playUntidyLog(t *testing.T, seed uint64, r *replica, out io.Writer, before func(record int)) {
	rng := rand.New(rand.NewPCG(seed, 0))
	var senders []*untidySender
	for _, like := range []batch.Batch{
		{Producer: "pushed"}, {Producer: "pushed", Imported: true}, {Producer: "exported", Stream: 7},
		{Producer: "paired", HAReplica: 1}, {Producer: "paired", HAReplica: 2}, {Producer: "paired", Imported: true},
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
	for record := range 1800 {
		now := start + int64(record)*2000
		before(record)
		if record == 1200 && seed%2 == 0 {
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
		deltas, _ := r.Roster().Deltas(nil, r.Position()-1)
		if record > 0 {
			out.Write(deltas[0])
		}
	}
	io.WriteString(out, r.dump(r.Position()))
}

func openUnmended(t *testing.T) *replica {
	r := openReplica(t)
	r.Shard = shard.NewUnmended(label, r.db)
	return r
}

// The digests come from version 0.2.0, and must never be made anew. If one differs, some change is not behind the roster's mended.
func TestALogInFormat4GivesWhatTheVersionBeforeMadeOfIt(t *testing.T) {
	for seed, want := range []string{"a42776de84e5e083", "6001c512e8ae066e", "0f52d01398b35f19", "8550d3e3d7ecd0d5", "ab3855c54ed895ae", "6be0a44863873b3e"} {
		digest := sha256.New()
		playUntidyLog(t, uint64(seed), openUnmended(t), digest, func(int) {})
		if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != want {
			t.Errorf("seed %d: the digest is %s, and was %s", seed, got, want)
		}
	}
}

func TestReplicasAgreeAcrossTheRiseInFormatWheneverTheyRestart(t *testing.T) {
	for seed := range uint64(4) {
		play := func(restarts func(record int) bool) []byte {
			r, digest := openUnmended(t), sha256.New()
			playUntidyLog(t, seed, r, digest, func(record int) {
				if restarts(record) {
					r.restart(t)
				}
				if record >= 600 {
					r.Mend()
				}
			})
			return digest.Sum(nil)
		}
		if !bytes.Equal(play(func(int) bool { return false }), play(func(record int) bool { return record%150 == 149 || record == 600 || record == 601 })) {
			t.Errorf("seed %d: a replica that restarts differs from one that does not", seed)
		}
	}
}
