package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

const (
	second = int64(1000)
	step   = 15 * second
	minute = 60 * second
	epoch  = querytest.Epoch
)

// A world is a small unruly fleet. Some hosts push and some have collectors. Any sample may come
// late, and any host may fall silent, to come back with its backlog or never.
type world struct {
	*querytest.Rig
	rng   *rand.Rand
	hosts []*host
}

type host struct {
	onTime, late []promql.Series // not yet sent
	saved        []promql.Series
	collects     bool
	silentUntil  int64
}

// newWorld starts at epoch with 7 minutes of history, and has samples to send for as long as lasts.
func newWorld(t testing.TB, rng *rand.Rand, lasts time.Duration) *world {
	w := &world{Rig: querytest.New(t, 2, epoch), rng: rng}
	for i := range 4 {
		id := fmt.Sprint("h", i)
		if i == 3 && rng.IntN(4) == 0 {
			id = "" // Its series have no producer label.
		}
		h := &host{collects: rng.IntN(2) == 0, onTime: querytest.RandomHost(rng, id, epoch-7*minute, epoch+lasts.Milliseconds())}
		lateShare := []float64{0, 0.01, 0.05}[rng.IntN(3)]
		h.late = take(h.onTime, func(int64) bool { return rng.Float64() < lateShare })
		h.saved = take(h.onTime, func(int64) bool { return false })
		w.hosts = append(w.hosts, h)
	}
	w.deliver()
	return w
}

// take moves the chosen samples out of series, into a list of the same shape.
func take(series []promql.Series, chosen func(t int64) bool) []promql.Series {
	taken := make([]promql.Series, len(series))
	for i := range series {
		from, to := &series[i], &taken[i]
		to.Metric = from.Metric
		from.Floats = slices.DeleteFunc(from.Floats, func(p promql.FPoint) (moved bool) {
			if moved = chosen(p.T); moved {
				to.Floats = append(to.Floats, p)
			}
			return moved
		})
		from.Histograms = slices.DeleteFunc(from.Histograms, func(p promql.HPoint) (moved bool) {
			if moved = chosen(p.T); moved {
				to.Histograms = append(to.Histograms, p)
			}
			return moved
		})
	}
	return taken
}

// step lets 15 s pass, and sends what is due.
func (w *world) step() {
	for range 3 {
		w.Advance(5 * time.Second)
		for _, h := range w.hosts {
			if h.collects && h.silentUntil <= w.Now() {
				w.send(h, w.Collect, take(h.onTime, w.due))
			}
		}
	}
	w.deliver()
	h := w.hosts[w.rng.IntN(len(w.hosts))]
	if w.rng.IntN(4) == 0 {
		h.silentUntil = w.Now() + step*int64(2+w.rng.IntN(6))
	}
}

func (w *world) due(t int64) bool { return t <= w.Now() }

func (w *world) deliver() {
	for _, h := range w.hosts {
		switch {
		case h.silentUntil > w.Now():
			continue
		case h.collects:
			w.send(h, w.Collect, take(h.onTime, w.due))
		default:
			w.send(h, w.Push, take(h.onTime, w.due))
		}
		w.sendLate(h)
	}
}

func (w *world) sendLate(h *host) {
	w.send(h, w.Push, take(h.late, func(t int64) bool { return t < w.Now()-step && w.rng.IntN(8) == 0 }))
}

func (w *world) send(h *host, through func(...promql.Series), series []promql.Series) {
	through(series...)
	for i, s := range series {
		saved := &h.saved[i]
		saved.Floats, saved.Histograms = append(saved.Floats, s.Floats...), append(saved.Histograms, querytest.AsKept(s.Histograms)...)
		slices.SortFunc(saved.Floats, func(a, b promql.FPoint) int { return int(a.T - b.T) })
		slices.SortFunc(saved.Histograms, func(a, b promql.HPoint) int { return int(a.T - b.T) })
	}
}

// backfillSlowly lets late samples land in the middle of a backfill.
func (w *world) backfillSlowly(t testing.TB) {
	var jobs []*slabs.Job
	for _, s := range w.Shards {
		s.Summaries().NewSteps()
		if job := s.Summaries().History().Start(); job.Step(t.Context()) {
			jobs = append(jobs, job)
		}
	}
	w.step()
	for _, job := range jobs {
		for job.Step(t.Context()) {
		}
		if job.Err() != nil {
			t.Fatal(job.Err())
		}
	}
	w.Backfill()
}

// saved returns every sample that has been sent, up to a time.
func (w *world) saved(through int64) (all []promql.Series) {
	for _, h := range w.hosts {
		all = append(all, querytest.Between(h.saved, batch.Never, through)...)
	}
	return all
}

func (w *world) names() (all []labels.Labels) {
	for _, h := range w.hosts {
		for _, s := range h.saved {
			all = append(all, s.Metric)
		}
	}
	return all
}
