package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// shortPrograms returns, by the second at which they arrive, the OTLP exports of programs that restart, are held up, and end without a word.
func shortPrograms(rng *rand.Rand, seconds int) map[int][]*batch.Batch {
	arriving := map[int][]*batch.Batch{}
	for n, began := 0, 1; began < seconds; n, began = n+1, began+1+rng.IntN(14) {
		id, start, arrives, phase := fmt.Sprint("o", n), began, 0, rng.Int64N(1000)
		for at, end := began+2, began+2+rng.IntN(1+rng.IntN(60)); at <= end; at += 2 {
			if rng.IntN(12) == 0 {
				start = at - 2
			}
			arrives = max(arrives, at+1)
			if rng.IntN(10) == 0 {
				arrives += rng.IntN(25)
			}
			for { // It is sent again if the reply is lost.
				b := &batch.Batch{Producer: id, Stream: 1, MarksStarts: true}
				b.Samples.Starts = []uint32{0}
				b.Samples.Add(labels.FromStrings("__name__", "x_total", "instance", id, "job", "program"),
					[]promql.FPoint{{T: fromStart(start) + phase + 1}, {T: fromStart(at) + phase, F: float64(at - start)}}, nil)
				arriving[arrives] = append(arriving[arrives], b)
				if rng.IntN(3) > 0 {
					break
				}
				arrives += 1 + rng.IntN(9)
			}
		}
	}
	return arriving
}

// One rig stands for a server that keeps running, and the other for one that restarts now and then. The first also repeats its earlier cuts.
func FuzzOneCutGivesOneAnswerOnEveryServer(f *testing.F) {
	for seed := range uint64(10) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const seconds = 220
		type asked struct {
			second      int
			cut, answer string
		}
		ask := func(r *querytest.Rig, second int, cut string) (_ asked, isKept bool) {
			g := engine.Grid{Start: fromStart(second - 60), End: fromStart(second), Step: 5000}
			a, err := r.Ask(`sum(increase(x_total[20s]))`, g, func(q *query.Request) { q.Cut, q.Full = cut, true })
			c := a.Certificate
			return asked{second, c.Cut, fmt.Sprint(a.Value, err, c.Watermark, c.Withheld, c.Producers)}, c.Cut != "" && c.Refused != refusal.CutExpired
		}
		running, restarted := querytest.New(t, 3, fromStart(0)), querytest.New(t, 3, fromStart(0))
		arriving := map[*querytest.Rig]map[int][]*batch.Batch{}
		for _, r := range []*querytest.Rig{running, restarted} {
			arriving[r] = shortPrograms(rand.New(rand.NewPCG(seed, 0)), seconds)
		}
		rng := rand.New(rand.NewPCG(seed, 1))
		var all []asked
		for now := 1; now < seconds; now++ {
			for r, batches := range arriving {
				r.Advance(time.Second)
				for _, b := range batches[now] {
					r.Send(b)
				}
			}
			if rng.IntN(20) == 0 {
				restarted.Restart()
			}
			if now%5 != 0 {
				continue
			}
			first, isKept := ask(running, now, "")
			if other, _ := ask(restarted, now, ""); other.answer != first.answer {
				t.Fatalf("at %d, one server gives\n%s\nand one that has restarted\n%s", now, first.answer, other.answer)
			} else if !isKept {
				continue
			}
			all = append(all, first)
			first = all[max(0, len(all)-1-rng.IntN(12))]
			if again, isKept := ask(running, first.second, first.cut); isKept && again.answer != first.answer {
				t.Fatalf("at %d, the cut of %d gives\n%s\nand gave\n%s", now, first.second, again.answer, first.answer)
			}
		}
	})
}

func TestACutOfAClusterWithOtherShardsHasExpired(t *testing.T) {
	first, err := querytest.New(t, 2, epoch).Ask(`sum(x)`, querytest.At(epoch))
	if err != nil {
		t.Fatal(err)
	}
	for _, shards := range []int{1, 4} {
		a, err := querytest.New(t, shards, epoch).Ask(`sum(x)`, querytest.At(epoch), func(q *query.Request) { q.Cut = first.Certificate.Cut })
		if a.Certificate.Refused != refusal.CutExpired {
			t.Errorf("with %d shards: %v", shards, err)
		}
	}
}
