package receive

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/collector/pushtest"
	"vouch/internal/wire/batch"
)

// A cuttingQueue sends the scrapes of a large target and some small ones, in requests that end anywhere. Series come and go.
type cuttingQueue struct {
	*gateway
	random  *rand.Rand
	targets [][]int
	named   int
	want    map[string][]promql.FPoint
}

func newCuttingQueue(t *testing.T, seed uint64) *cuttingQueue {
	q := &cuttingQueue{gateway: newGateway(t), random: rand.New(rand.NewPCG(seed, 0)), want: map[string][]promql.FPoint{}}
	for _, size := range []int{14, 1300, 3, 40, 200, 14} {
		q.targets = append(q.targets, q.random.Perm(size))
		q.named += size
	}
	q.now -= 30_000
	return q
}

func (q *cuttingQueue) scrape() (all []prompb.TimeSeries) {
	q.now += 1000
	for host, series := range q.targets {
		for i := range series {
			if q.random.IntN(500) == 0 {
				series[i] = q.named
				q.named++
			}
			pairs := []string{"__name__", "m", "instance", fmt.Sprint(host), "n", fmt.Sprint(series[i])}
			if i == 0 {
				pairs = []string{"__name__", "up", "instance", fmt.Sprint(host)}
			}
			name, value := labels.FromStrings(pairs...).String(), float64(1+i*q.random.IntN(1000))
			all = append(all, sample(q.now, value, pairs...))
			q.want[name] = append(q.want[name], promql.FPoint{T: q.now, F: value})
		}
	}
	return all
}

func (q *cuttingQueue) send(scrapes int, encode func([]prompb.TimeSeries) []byte, media string) {
	var waiting []prompb.TimeSeries
	for range scrapes {
		waiting = append(waiting, q.scrape()...)
	}
	for len(waiting) > 0 {
		n := min(len(waiting), leastSublisted+q.random.IntN(1<<q.random.IntN(13)))
		q.post(RemoteWritePath, encode(waiting[:n]), http.StatusNoContent, "", "Content-Type", media)
		waiting = waiting[n:]
	}
	saved := q.cluster.Saved()
	for name, want := range q.want {
		if !slices.Equal(saved[name].Floats, want) {
			q.Fatalf("%s has %v, want %v", name, saved[name].Floats, want)
		}
	}
	if len(saved) != len(q.want) {
		q.Fatalf("%d series are saved, want %d", len(saved), len(q.want))
	}
}

func TestPiecesThatAreCutOrChangeNeedFewLabels(t *testing.T) {
	for seed := range uint64(4) {
		q, encode, media := newCuttingQueue(t, seed), pushtest.AsRemoteWrite1, protobufType
		if seed%2 == 1 {
			encode = pushtest.AsRemoteWrite2
			media = version2Type
		}
		q.send(12, encode, media)
		labelled := 0
		for _, a := range q.cluster.Admitted() {
			names, _ := a.Samples.SeriesList.Decode()
			labelled += len(names)
		}
		if labelled > 2*len(q.want) {
			t.Errorf("seed %d: %d series came with their labels %d times", seed, len(q.want), labelled)
		}

		q.cluster.Wipe()
		clear(q.want)
		q.send(4, encode, media)
	}
}

func TestAShardTakesNothingOfABatchWithWrongSublists(t *testing.T) {
	g := newGateway(t)
	g.write(http.StatusNoContent, "", sample(g.now-1, 1, "__name__", "a", "instance", "h"), sample(g.now-1, 2, "__name__", "b", "instance", "h"))
	known := g.cluster.Admitted()[0].Samples.Digest
	for name, c := range map[string]struct {
		sublist  batch.Sublist
		producer string // of the batch's own list, if it has one
		want     batch.Outcome
	}{
		"of no list":          {batch.Sublist{Digest: batch.Digest{1}, Count: 1}, "", batch.UnknownSeriesList},
		"beyond the end":      {batch.Sublist{Digest: known, From: 2, Count: 1}, "", batch.UnknownSeriesList},
		"without its labels":  {batch.Sublist{Count: 1}, "", batch.Invalid},
		"of another producer": {batch.Sublist{Count: 1}, "other", batch.Invalid},
	} {
		b := batch.Batch{Producer: "h", Samples: batch.Samples{Sublists: []batch.Sublist{c.sublist}, Ends: []uint32{1}}}
		b.Samples.Append(g.now, 3, nil)
		if c.producer != "" {
			b.Samples.SeriesList = b.Samples.SeriesList.Append(labels.FromStrings("__name__", "c", "instance", c.producer))
		}
		b.Samples.Digest = b.Samples.DigestOfSublists()
		if verdicts, err := g.cluster.Send(t.Context(), [][]byte{b.AppendTo(nil)}); err != nil || verdicts[0].Outcome != c.want {
			t.Errorf("%s: got %v, %v", name, verdicts, err)
		}

		b.Samples.Sublists[0].From++
		if new(batch.Batch).Decode(b.AppendTo(nil)) == nil {
			t.Errorf("%s: it is decoded with another list's digest", name)
		}
		b.Samples.Sublists[0].Count++
		b.Samples.Digest = batch.Digest{}
		if new(batch.Batch).Decode(b.AppendTo(nil)) == nil {
			t.Errorf("%s: it is decoded with more series than have samples", name)
		}
	}
	for name, series := range g.cluster.Saved() {
		if len(series.Floats) != 1 || series.Floats[0].F == 3 {
			t.Errorf("%s has %v", name, series.Floats)
		}
	}
}
