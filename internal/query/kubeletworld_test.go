package query_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A kubeletPush is a simulated Prometheus that scrapes a cAdvisor, and pushes all that it gets.
type kubeletPush struct {
	every, queues, batching int   // times are in seconds
	skew                    int64 // of the target's clock, in milliseconds
	// Each of these befalls one request, scrape or container in so many, or none if it is 0.
	resent, stalled, lost, failed, churn int

	containers int  // 24 if it is 0
	idle       bool // every other container is measured each 15 to 30 s, and not each 10 to 20 s
	// Each container also has a series that its scrape dates, the scrape's count is sent, and no dated series gets a stale marker.
	defaults bool
	operator bool // the kubelet is three targets of one job, and the containers' namespace overrides theirs
	agent    bool // it drops repeats
	pair     bool
	dies     int  // the replica, from 1, that stops halfway
	restarts bool // the shard does, from a checkpoint
}

// A pushOutcome counts what came of that.
type pushOutcome struct {
	answers, named  int // refusals included
	revised         int // samples that came for a time that a clean answer had covered
	lost, lostClean int // samples that never came, and those for which nobody is named
	doubled         int // series with more samples than there were scrapes
	namedForGood    bool
	checkpoint      string
}

func (o pushOutcome) String() string {
	return fmt.Sprintf("%d of %d answers name it, for good: %t; %d samples came after their answers; %d of %d lost ones are clean; %d series are doubled",
		o.named, o.answers, o.namedForGood, o.revised, o.lostClean, o.lost, o.doubled)
}

// A kubeletSeries is a container's series, or one that the scraper adds.
type kubeletSeries struct {
	name string
	id   int // of the container, or else negative
}

type pushedSample struct {
	kubeletSeries
	promql.FPoint
}

type pushQueue struct {
	waiting, again []pushedSample
	next           int // when it sends
}

type container struct {
	id             int
	measured, next int64
}

type measurement struct {
	id int
	t  int64
}

type kubeletScraper struct {
	replica batch.HAReplica
	phase   int
	queues  []pushQueue
	ended   []int // containers, since its last scrape
	scraped map[measurement]bool
}

// A kubeletWorld is one run of a kubeletPush.
type kubeletWorld struct {
	kubeletPush
	t   *testing.T
	rig *querytest.Rig
	rng *rand.Rand

	now, end  int
	all       []container
	born      int
	scrapers  []*kubeletScraper
	arrived   map[measurement]bool
	watermark int64                // the latest of a clean answer
	shown     map[measurement]bool // what a pair had published up to that, at the time
	outcome   pushOutcome
}

func (k kubeletPush) run(t *testing.T, seed uint64) pushOutcome {
	k.containers = cmp.Or(k.containers, 24)
	w := &kubeletWorld{kubeletPush: k, t: t, rig: querytest.New(t, 1, epoch), rng: rand.New(rand.NewPCG(seed, uint64(k.every))),
		end: 50 * k.every, born: k.containers, arrived: map[measurement]bool{}, shown: map[measurement]bool{}}
	defer w.rig.Close()
	for i := range k.containers {
		w.all = append(w.all, container{id: i, next: epoch - w.rng.Int64N(10_000)})
	}
	replicas := []batch.HAReplica{0}
	if k.pair {
		replicas = []batch.HAReplica{1, 2}
	}
	for _, replica := range replicas {
		w.scrapers = append(w.scrapers, &kubeletScraper{replica: replica, phase: w.rng.IntN(k.every), queues: make([]pushQueue, k.queues), scraped: map[measurement]bool{}})
	}
	for w.now = 1; w.now <= w.end+3*k.every+60; w.now++ {
		w.step()
	}
	w.countLosses()
	w.outcome.namedForGood = w.isNamed(fmt.Sprintf(`sum(count_over_time(x[%ds]))`, w.end-4*k.every), fromStart(w.end))
	w.outcome.checkpoint = string(w.rig.Shards[0].Checkpoint())
	return w.outcome
}

func (w *kubeletWorld) step() {
	w.rig.Advance(time.Second)
	if w.restarts && w.now%23 == 0 {
		w.rig.Restart()
	}
	w.measure()
	for n, s := range w.scrapers {
		if w.dies == n+1 && w.now > w.end/2 {
			continue
		}
		if w.now%w.every == s.phase {
			w.scrape(s)
		}
		for i := range s.queues {
			w.flush(s, &s.queues[i])
		}
	}
	if w.now%3 == 0 && w.now >= 5*w.every {
		w.ask()
	}
}

// befalls is never true at the beginning or at the end.
func (w *kubeletWorld) befalls(oneIn int) bool {
	return w.now > 8*w.every && w.now < w.end && oneIn > 0 && w.rng.IntN(oneIn) == 0
}

func (w *kubeletWorld) measure() {
	now := w.rig.Now() - 100
	for i := range w.all {
		c := &w.all[i]
		if w.now%w.every == 0 && w.befalls(w.churn) {
			for _, s := range w.scrapers {
				s.ended = append(s.ended, c.id)
			}
			*c = container{id: w.born, next: now - w.rng.Int64N(w.unscrapedFor())}
			w.born++
		}
		least := int64(10_000)
		if w.idle && c.id%2 == 1 {
			least = 15_000
		}
		for c.next <= now {
			c.measured = c.next + w.skew
			c.next += least + w.rng.Int64N(least)
		}
	}
}

// unscrapedFor bounds the age of a new container.
func (w *kubeletWorld) unscrapedFor() int64 {
	if w.defaults {
		return 1000
	}
	return int64(w.every) * 1000
}

func (w *kubeletWorld) scrape(s *kubeletScraper) {
	turn := w.rig.Now() - 100
	enqueue := func(name string, id int, at int64, v float64) {
		q := &s.queues[max(id+1, -id-1)%w.queues]
		if len(q.waiting) == 0 {
			q.next = max(q.next, w.now+w.rng.IntN(w.batching+1))
		}
		q.waiting = append(q.waiting, pushedSample{kubeletSeries{name, id}, promql.FPoint{T: at, F: v}})
		if name == "x" {
			s.scraped[measurement{id, at}] = true
		}
	}
	if w.operator {
		enqueue("up", -2, turn-1234, 1)
		enqueue("up", -3, turn-2345, 1)
	}
	if w.befalls(w.failed) {
		enqueue("up", -1, turn, 0)
		return
	}
	enqueue("up", -1, turn, 1)
	for _, c := range w.all {
		if !w.agent || !s.scraped[measurement{c.id, c.measured}] {
			enqueue("x", c.id, c.measured, 1)
		}
	}
	marked := "x" // As with track_timestamps_staleness.
	if w.defaults {
		marked = "started"
		for _, c := range w.all {
			enqueue("started", c.id, turn, 1)
		}
		enqueue("scrape_samples_post_metric_relabeling", -1, turn, float64(2*len(w.all)))
	}
	for _, id := range s.ended {
		enqueue(marked, id, turn, math.Float64frombits(value.StaleNaN))
	}
	s.ended = nil
}

func (w *kubeletWorld) flush(s *kubeletScraper, q *pushQueue) {
	for w.now >= q.next && len(q.waiting)+len(q.again) > 0 {
		if q.again != nil {
			w.send(s, q.again)
			q.again = nil
			continue
		} else if w.befalls(w.stalled) {
			q.next = w.now + 1 + w.rng.IntN(4*w.every)
			break
		}
		request := q.waiting[:min(len(q.waiting), 48/w.queues)]
		q.waiting = q.waiting[len(request):]
		if w.befalls(w.lost) {
			continue
		}
		w.send(s, request)
		if w.befalls(w.resent) {
			q.again = request
			q.next = w.now + 1 + w.rng.IntN(2)*w.rng.IntN(30)
		}
	}
}

func (w *kubeletWorld) labelsOf(s kubeletSeries) labels.Labels {
	l := labels.NewBuilder(labels.FromStrings("__name__", s.name, "instance", "a", "job", "j"))
	if w.operator {
		l.Set("metrics_path", fmt.Sprint(min(s.id, -1))).Set("namespace", "kube-system")
	}
	if s.id >= 0 {
		l.Set("id", fmt.Sprint(s.id))
	}
	if w.operator && s.id >= 0 {
		l.Set("namespace", "shop").Set("pod", fmt.Sprint(s.id))
	}
	return l.Labels()
}

func (w *kubeletWorld) send(s *kubeletScraper, samples []pushedSample) {
	b := batch.Batch{Producer: "a", Kind: batch.Push, HAReplica: s.replica}
	samples = slices.Clone(samples)
	slices.SortStableFunc(samples, func(a, b pushedSample) int { return cmp.Or(cmp.Compare(a.name, b.name), a.id-b.id) })
	for len(samples) > 0 {
		series := samples[0].kubeletSeries
		var points []promql.FPoint
		for ; len(samples) > 0 && samples[0].kubeletSeries == series; samples = samples[1:] {
			points = append(points, samples[0].FPoint)
			if series.name == "x" {
				w.arrive(measurement{series.id, samples[0].T})
			}
		}
		b.Samples.Add(w.labelsOf(series), points, nil)
	}
	w.rig.Send(&b)
}

func (w *kubeletWorld) arrive(m measurement) {
	if !w.pair && !w.arrived[m] && m.t <= w.watermark && m.id < w.containers { // Nobody can wait for a series that is new.
		w.outcome.revised++
	}
	w.arrived[m] = true
}

func (w *kubeletWorld) ask() {
	w.outcome.answers++
	a, err := w.rig.Ask(`sum(x)`, querytest.At(w.rig.Now()))
	if err != nil || a.Certificate.Producers.AbsentCount > 0 {
		w.outcome.named++
		return
	}
	before := w.watermark
	w.watermark = max(w.watermark, min(int64(math.Round(a.Certificate.Watermark*1000)), w.rig.Now()))
	if w.pair && w.watermark > before {
		w.countRevisions(before, w.published(w.watermark))
	}
}

// published returns the times of each container's samples up to a time, as answers show them.
func (w *kubeletWorld) published(at int64) map[string][]int64 {
	a, err := w.rig.Ask(`x[2h]`, querytest.At(at), querytest.MinCoverage(0))
	if err != nil {
		w.t.Fatal(err)
	}
	times := map[string][]int64{}
	for _, s := range a.Value.(promql.Matrix) {
		id := s.Metric.Get("id")
		for _, p := range s.Floats {
			times[id] = append(times[id], p.T)
		}
	}
	return times
}

// countRevisions finds the samples that a pair has published behind a watermark.
func (w *kubeletWorld) countRevisions(watermark int64, published map[string][]int64) {
	for id := range w.containers {
		for _, at := range published[fmt.Sprint(id)] {
			if m := (measurement{id, at}); !w.shown[m] && at <= watermark {
				w.outcome.revised++
			}
			w.shown[measurement{id, at}] = true
		}
	}
}

func (w *kubeletWorld) isNamed(expr string, at int64) bool {
	a, err := w.rig.Ask(expr, querytest.At(at), querytest.MinCoverage(0))
	if err != nil {
		w.t.Fatal(err)
	}
	return a.Certificate.Producers.AbsentCount > 0
}

func (w *kubeletWorld) countLosses() {
	isLost := func(m measurement) bool { return !w.arrived[m] }
	if w.pair {
		published := w.published(w.rig.Now())
		isLost = func(m measurement) bool { return w.isInHole(m, published[fmt.Sprint(m.id)]) }
		w.countRevisions(w.watermark, published)
		for _, times := range published {
			if len(times) > w.now/w.every+2 {
				w.outcome.doubled++
			}
		}
	}
	seen := map[int]bool{}
	for m := range w.arrived {
		seen[m.id] = true
	}
	for m := range w.scrapers[0].scraped {
		if m.t > fromStart(w.end) || !isLost(m) {
			continue
		}
		w.outcome.lost++
		selector := "x" // Nobody knows the labels of a container that has never come.
		if seen[m.id] {
			selector = fmt.Sprintf(`x{id="%d"}`, m.id)
		}
		if !w.isNamed(`sum(count_over_time(`+selector+`[1s]))`, m.t) {
			w.outcome.lostClean++
		}
	}
}

// isInHole reports whether a measurement is between published samples where both replicas have scraped something, and which are too
// far apart for a step from one replica to the other.
func (w *kubeletWorld) isInHole(m measurement, published []int64) bool {
	next, found := slices.BinarySearch(published, m.t)
	if found || next == 0 || next == len(published) {
		return false
	}
	from, to := published[next-1], published[next]
	for other := range w.scrapers[1].scraped {
		if other.id == m.id && from < other.t && other.t <= m.t {
			return to-from > int64(w.every)*1000+30_000
		}
	}
	return false
}
