package stream

import (
	"bytes"
	"log/slog"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/spool"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A host is a collector with one target, on a fake clock, in front of a real shard.
type host struct {
	*testing.T
	cluster    *shardtest.Cluster
	name       string
	dir        string
	spoolLimit int64
	set        *Set
	scraped    []Sample
}

func withHost(t *testing.T, test func(h *host)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(1700 * time.Millisecond) // off the boundaries, where the fake clock starts
		h := newHost(t, shardtest.New(t, "instance"), "h1")
		test(h)
	})
}

func newHost(t *testing.T, cluster *shardtest.Cluster, name string) *host {
	h := &host{T: t, cluster: cluster, name: name, dir: t.TempDir(), spoolLimit: 1 << 20}
	h.start()
	t.Cleanup(h.stop)
	return h
}

func (h *host) start() {
	logger := slog.New(slog.DiscardHandler)
	sp, err := spool.Open(h.dir, h.spoolLimit, time.Now().UnixMilli(), logger)
	if err != nil {
		h.Fatal(err)
	}
	h.set = Start(h.cluster, sp, logger)
	h.set.SignOff = true
}

func (h *host) stop() {
	if !h.set.stopped() {
		h.set.Stop(3 * time.Second)
	}
}

func (h *host) sample(metric string, t int64, v float64) Sample {
	return Sample{Labels: labels.FromStrings("__name__", metric, "instance", h.name), T: t, F: v}
}

func (h *host) commit(hold *Hold, samples ...Sample) {
	hold.Commit(map[string]*Scrape{h.name: {Samples: samples}})
	h.scraped = append(h.scraped, samples...)
}

// scrape takes the given time.
func (h *host) scrape(takes time.Duration) {
	t := time.Now().UnixMilli()
	hold := h.set.Hold([]string{h.name})
	time.Sleep(takes)
	h.commit(hold, h.sample("up", t, 1), h.sample("parcels_total", t, float64(t%1_000_000)/100))
}

// run scrapes every 3s.
func (h *host) run(d time.Duration) {
	for range d / (3 * time.Second) {
		h.scrape(0)
		time.Sleep(3 * time.Second)
	}
}

// taken returns the host's batches of one kind that were saved.
func (h *host) taken(kind batch.Kind) []shardtest.Admission {
	return slices.DeleteFunc(h.cluster.Admitted(), func(a shardtest.Admission) bool {
		return a.Producer != h.name || a.Kind != kind || a.Verdict.Outcome != batch.Saved
	})
}

func (h *host) epochs() uint64 { return h.taken(batch.Open)[len(h.taken(batch.Open))-1].Verdict.Epoch }

func (h *host) expectState(want rosterview.State) {
	h.Helper()
	synctest.Wait()
	if got := h.cluster.Member(h.name).State; got != want {
		h.Errorf("%s is %v, want %v", h.name, got, want)
	}
}

// expectAllSaved checks the samples in the raw store against those that were scraped.
func (h *host) expectAllSaved() {
	h.Helper()
	saved := map[string][]promql.FPoint{} // Of two collectors, only one is published.
	for _, s := range h.cluster.Saved() {
		name := labels.NewBuilder(s.Metric).Del(engine.SenderLabel).Labels().String()
		saved[name] = append(saved[name], s.Floats...)
	}
	for _, s := range h.scraped {
		if !slices.ContainsFunc(saved[s.Labels.String()], func(p promql.FPoint) bool {
			return p.T == s.T && math.Float64bits(p.F) == math.Float64bits(s.F)
		}) {
			h.Fatalf("%s at %d is not saved", s.Labels, s.T)
		}
	}
}

// expectHonestSeals checks that, as each seal reached the shard, everything scraped up to it had
// arrived or been reported lost. It returns how many scrapes never arrived.
func (h *host) expectHonestSeals() (lost int) {
	h.Helper()
	arrived, owed := map[int64]bool{}, h.scraped
	var reported []batch.Span
	for _, a := range h.cluster.Admitted() {
		if a.Producer != h.name || a.Verdict.Outcome != batch.Saved {
			continue
		}
		for _, t := range a.Samples.Times {
			arrived[t] = true
		}
		reported = append(reported, a.Lost...)
		for ; a.Kind == batch.Sequenced && len(owed) > 0 && owed[0].T <= a.Seal; owed = owed[1:] {
			t := owed[0].T
			if arrived[t] {
				continue
			}
			lost++
			if !slices.ContainsFunc(reported, func(s batch.Span) bool { return s.From < t && t <= s.To }) {
				h.Fatalf("batch %d of epoch %d is sealed through %d without the scrape at %d", a.Seq, a.Epoch, a.Seal, t)
			}
		}
	}
	if len(owed) > 10 {
		h.Fatalf("%d samples were never sealed", len(owed))
	}
	return lost
}

// expectHonestPartials computes each partial again, from nothing but the samples of its epoch's batches.
func (h *host) expectHonestPartials() {
	h.Helper()
	var (
		parcels    = []promql.Series{{Metric: h.sample("parcels_total", 0, 0).Labels}}
		epoch, seq uint64
		viewLists  = map[uint64][]byte{}
	)
	for _, a := range h.taken(batch.Sequenced) {
		if a.Epoch != epoch {
			epoch, seq, parcels[0].Floats = a.Epoch, 0, nil
			clear(viewLists)
		}
		if a.Seq <= seq {
			continue // a replay
		}
		seq = a.Seq
		if len(a.Samples.Ends) > 0 {
			for i, to := a.Samples.Bounds(1); i < to; i++ {
				parcels[0].Floats = append(parcels[0].Floats, promql.FPoint{T: a.Samples.Times[i], F: a.Samples.Floats[i]})
			}
		}
		for _, sent := range a.Partials {
			if len(sent.ViewList) > 0 {
				viewLists[sent.Digest] = sent.ViewList
			}
			if sent.ViewList = viewLists[sent.Digest]; sent.ViewList == nil {
				h.Fatalf("batch %d of epoch %d refers to a view list that its epoch has not sent", a.Seq, a.Epoch)
			}
			want := partial.NewEvaluator(h.cluster.Served(a.Plan)).Partials(parcels, 0, a.Since, sent.Step-1, sent.Step)
			if len(want) != 1 || !bytes.Equal(want[0].ViewList, sent.ViewList) || !bytes.Equal(want[0].Rows, sent.Rows) {
				h.Fatalf("batch %d of epoch %d has partials at %d that its plan and its epoch's samples do not give", a.Seq, a.Epoch, sent.Step)
			}
		}
	}
}
