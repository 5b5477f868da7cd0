package query_test

import (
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
	"vouch/tools/testkit"
)

// A kubeletPush is a simulated Prometheus that scrapes a cAdvisor, and pushes all that it gets.
type kubeletPush struct {
	every, queues, batching int   // times are in seconds
	skew                    int64 // of the target's clock, in milliseconds
	// Each of these befalls one request, scrape or container in so many, or none if it is 0.
	resent, stalled, lost, failed, churn int
	restarts                             bool // the shard does, from a checkpoint
}

// A pushOutcome counts what came of that.
type pushOutcome struct {
	answers, named  int // refusals included
	revised         int // samples that came for a time that a clean answer had covered
	lost, lostClean int // samples that never came, and those for which nobody is named
	namedForGood    bool
	checkpoint      string
}

type datedSample struct {
	id int // -1 for up
	promql.FPoint
}

type pushQueue struct {
	waiting, again []datedSample
	next           int // when it sends
}

func (k kubeletPush) run(t *testing.T, seed uint64) (o pushOutcome) {
	const containers, scrapes = 24, 50
	rig, rng := querytest.New(t, 1, epoch), rand.New(rand.NewPCG(seed, uint64(k.every)))
	defer rig.Close()
	oneIn := func(n int) bool { return n > 0 && rng.IntN(n) == 0 }
	type container struct {
		id             int
		measured, next int64
	}
	all, born := make([]container, containers), containers
	for i := range all {
		all[i] = container{id: i, next: epoch - rng.Int64N(10_000)}
	}
	type key struct {
		id int
		t  int64
	}
	scraped, arrived := map[key]bool{}, map[key]bool{}
	watermark := int64(0) // the latest of a clean answer
	send := func(samples []datedSample) {
		b := batch.Batch{Producer: "a", Kind: batch.Push}
		samples = slices.Clone(samples)
		slices.SortStableFunc(samples, func(a, b datedSample) int { return a.id - b.id })
		for len(samples) > 0 {
			id, name := samples[0].id, labels.FromStrings("__name__", "up", "instance", "a", "job", "j")
			if id >= 0 {
				name = labels.FromStrings("__name__", "x", "instance", "a", "job", "j", "id", fmt.Sprint(id))
			}
			var points []promql.FPoint
			for ; len(samples) > 0 && samples[0].id == id; samples = samples[1:] {
				at := key{id, samples[0].T}
				if !arrived[at] && at.t <= watermark && id < containers { // Nobody can wait for a series that is new.
					o.revised++
				}
				points, arrived[at] = append(points, samples[0].FPoint), true
			}
			b.Samples.Add(name, points, nil)
		}
		rig.Send(&b)
	}
	queues, phase, end := make([]pushQueue, k.queues), rng.IntN(k.every), scrapes*k.every
	var ended []int
	for now := 1; now <= end+3*k.every+60; now++ {
		rig.Advance(time.Second)
		if k.restarts && now%23 == 0 {
			rig.Restart()
		}
		troubled := now > 8*k.every && now < end
		for i := range all {
			c := &all[i]
			if troubled && now%k.every == 0 && oneIn(k.churn) {
				ended = append(ended, c.id)
				*c, born = container{id: born, next: rig.Now() - 100 - rng.Int64N(int64(k.every)*1000)}, born+1
			}
			for c.next <= rig.Now()-100 {
				c.measured, c.next = c.next+k.skew, c.next+10_000+rng.Int64N(10_000)
			}
		}
		enqueue := func(id int, at int64, v float64) {
			q := &queues[(id+1)%k.queues]
			if len(q.waiting) == 0 {
				q.next = max(q.next, now+rng.IntN(k.batching+1))
			}
			q.waiting, scraped[key{id, at}] = append(q.waiting, datedSample{id, promql.FPoint{T: at, F: v}}), true
		}
		switch turn := rig.Now() - 100; {
		case now%k.every != phase:
		case troubled && oneIn(k.failed):
			enqueue(-1, turn, 0)
		default:
			enqueue(-1, turn, 1)
			for _, c := range all {
				enqueue(c.id, c.measured, 1)
			}
			for _, id := range ended { // As with track_timestamps_staleness.
				enqueue(id, turn, math.Float64frombits(value.StaleNaN))
			}
			ended = nil
		}
		for i := range queues {
			for q := &queues[i]; now >= q.next && len(q.waiting)+len(q.again) > 0; {
				if q.again != nil {
					send(q.again)
					q.again = nil
					continue
				} else if troubled && oneIn(k.stalled) {
					q.next = now + 1 + rng.IntN(4*k.every)
					break
				}
				request := q.waiting[:min(len(q.waiting), 2*containers/k.queues)]
				q.waiting = q.waiting[len(request):]
				if troubled && oneIn(k.lost) {
					continue
				}
				send(request)
				if troubled && oneIn(k.resent) {
					q.again, q.next = request, now+1+rng.IntN(2)*rng.IntN(30)
				}
			}
		}
		if now%3 != 0 || now < 5*k.every {
			continue
		}
		o.answers++
		if a, err := rig.Ask(`sum(x)`, querytest.At(rig.Now())); err != nil || a.Certificate.Producers.AbsentCount > 0 {
			o.named++
		} else {
			watermark = max(watermark, min(int64(math.Round(a.Certificate.Watermark*1000)), rig.Now()))
		}
	}
	named := func(expr string, at int64) bool {
		a, err := rig.Ask(expr, querytest.At(at), querytest.MinCoverage(0))
		if err != nil {
			t.Fatal(err)
		}
		return a.Certificate.Producers.AbsentCount > 0
	}
	for at := range scraped {
		if arrived[at] || at.id < 0 || at.t > fromStart(end) {
			continue
		}
		o.lost++
		if !named(fmt.Sprintf(`sum(count_over_time(x{id="%d"}[1s]))`, at.id), at.t) {
			o.lostClean++
		}
	}
	o.namedForGood = named(fmt.Sprintf(`sum(count_over_time(x[%ds]))`, end-4*k.every), fromStart(end))
	o.checkpoint = string(rig.Shards[0].Checkpoint())
	return o
}

// eachInterval runs a scenario at the usual scrape intervals.
func (k kubeletPush) eachInterval(t *testing.T, check func(*testing.T, pushOutcome)) {
	for _, k.every = range []int{10, 15, 30, 60} {
		k := k
		t.Run(fmt.Sprint(k.every, " s"), func(t *testing.T) {
			t.Parallel()
			check(t, k.run(t, 1))
		})
	}
}

func TestAHealthyKubeletThatIsPushedIsNeverNamedOrCertifiedTooSoon(t *testing.T) {
	for _, k := range []kubeletPush{{queues: 1}, {queues: 3, batching: 5, churn: 50}, {queues: 3, batching: 5, skew: 3000}} {
		k.eachInterval(t, func(t *testing.T, o pushOutcome) {
			if o.named+o.revised > 0 || o.namedForGood {
				t.Errorf("%+v: %d of %d answers name it, and %d samples came after theirs; named for good: %t", k, o.named, o.answers, o.revised, o.namedForGood)
			}
		})
	}
}

func TestAKubeletThatIsPushedIsNotNamedOnceItsBacklogHasCome(t *testing.T) {
	kubeletPush{queues: 3, batching: 5, stalled: 30}.eachInterval(t, func(t *testing.T, o pushOutcome) {
		if o.namedForGood || o.revised > 0 {
			t.Errorf("%d samples came after their answers; named for good: %t", o.revised, o.namedForGood)
		}
	})
}

func TestTheLostSamplesOfAKubeletThatIsPushedAreNamed(t *testing.T) {
	kubeletPush{queues: 3, batching: 5, lost: 30}.eachInterval(t, func(t *testing.T, o pushOutcome) {
		if o.lost == 0 || o.lostClean > 0 {
			t.Errorf("%d of %d lost samples are clean", o.lostClean, o.lost)
		}
	})
}

func TestAKubeletThatIsPushedIsJudgedAlikeAfterACheckpoint(t *testing.T) {
	t.Parallel()
	k := kubeletPush{every: 10, queues: 6, batching: 5, resent: 6, stalled: 20, lost: 20, failed: 40, churn: 50}
	want := k.run(t, 1)
	k.restarts = true
	if got := k.run(t, 1); got != want {
		t.Errorf("%d answers name it, and %d without restarts; or the checkpoints differ", got.named, want.named)
	}
}

// A countedTarget has an up, and an x that is pushed by another queue.
type countedTarget struct {
	*scene
	every, turn int
}

// newCountedTarget returns one whose x has shown irregular gaps. It is at its twelfth turn, and x is 2 s older.
func newCountedTarget(t *testing.T, every int) *countedTarget {
	c := &countedTarget{scene: newScene(t), every: every}
	for n := range 12 {
		c.scrape(1)
		c.deliver(1, c.turn-[]int{7, 2}[n%2])
	}
	return c
}

func (c *countedTarget) scrape(up int) {
	c.turn += c.every
	c.pushAt(fmt.Sprint("up{instance='a',job='j'} ", up), c.turn)
}

// deliver sends one request with samples of x. Those after the first have the value 1.
func (c *countedTarget) deliver(first float64, times ...int) {
	b := batch.Batch{Producer: "a", Kind: batch.Push}
	var points []promql.FPoint
	for _, at := range times {
		points, first = append(points, promql.FPoint{T: fromStart(at), F: first}), 1
	}
	b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a", "job", "j"), points, nil)
	c.Send(&b)
}

func (c *countedTarget) wantNamedAt(at int) {
	c.t.Helper()
	a, err := c.Ask(`sum(count_over_time(x[1s]))`, querytest.At(fromStart(at)), querytest.MinCoverage(0))
	if err != nil || a.Certificate.Producers.AbsentCount == 0 {
		c.t.Errorf("nobody is named for %d s; the error is %v", at, err)
	}
}

func TestWhatOnlyLooksLikeAHearingForEachScrapeHidesNothing(t *testing.T) {
	t.Run("a request is sent again, and the next is lost", func(t *testing.T) {
		c := newCountedTarget(t, 15)
		c.scrape(1)
		c.deliver(1, 178)
		c.scrape(1)
		c.deliver(1, 209)
		c.wantNamedAt(194)
	})
	t.Run("a failed scrape is in a backlog", func(t *testing.T) {
		c := newCountedTarget(t, 15)
		c.scrape(0)
		c.scrape(1)
		c.deliver(math.Float64frombits(value.StaleNaN), 195, 208)
		c.wantNamedAt(200)
	})
	t.Run("its up has been held up, and so seems to be always late", func(t *testing.T) {
		c := newCountedTarget(t, 30)
		for turn := 390; turn <= 540; turn += 30 {
			c.until(turn)
			if turn >= 450 {
				c.pushAt("up{instance='a',job='j'} 1", turn-60)
			}
			if turn != 480 && turn != 510 {
				c.deliver(1, turn-2-turn%4)
			}
		}
		c.wantNamedAt(508)
	})
	t.Run("the request after a backlog is lost", func(t *testing.T) {
		c := newCountedTarget(t, 30)
		for range 3 {
			c.scrape(1)
		}
		c.deliver(1, 385, 419)
		c.scrape(1)
		c.deliver(1, 462)
		c.wantNamedAt(440)
	})
	t.Run("an old request is sent again during a backlog", func(t *testing.T) {
		c := newCountedTarget(t, 30)
		for range 5 {
			c.scrape(1)
		}
		c.deliver(1, 389)
		c.deliver(1, 389)
		c.deliver(1, 418, 447, 479)
		c.scrape(1)
		c.deliver(1, 538)
		c.wantNamedAt(508)
	})
	t.Run("the target has stopped measuring", func(t *testing.T) {
		c := newCountedTarget(t, 15)
		for range 10 {
			c.until(c.turn + 15)
			c.turn += 15
			b := batch.Batch{Producer: "a", Kind: batch.Push}
			b.Samples.Add(labels.FromStrings("__name__", "up", "instance", "a", "job", "j"), []promql.FPoint{{T: c.Now(), F: 1}}, nil)
			b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a", "job", "j"), []promql.FPoint{{T: fromStart(178), F: 1}}, nil)
			c.Send(&b)
		}
		c.wantNamedAt(c.turn)
	})
	t.Run("the series is not scraped, but pushed every 10 s", func(t *testing.T) {
		c := &countedTarget{scene: newScene(t), every: 15}
		for at := 1; at < 300; at++ {
			c.until(at)
			if at%15 == 0 {
				c.scrape(1)
			} else if at%10 == 1 && at != 221 {
				c.deliver(1, at)
			}
		}
		c.wantNamedAt(221)
	})
}

// comesTooLate delivers the sample of x for the next turn, and returns an error if a clean answer had covered its time.
func (c *countedTarget) comesTooLate(at int) error {
	c.until(c.turn + c.every - 1)
	a, err := c.Ask(`sum(x)`, querytest.At(c.Now()))
	if err != nil {
		c.t.Fatal(err)
	}
	c.scrape(1)
	c.deliver(1, at)
	if w := int64(math.Round(a.Certificate.Watermark * 1000)); w >= fromStart(at) && a.Certificate.Producers.AbsentCount == 0 {
		return fmt.Errorf("a clean answer went %d ms beyond the sample of %d s before that had come", w-fromStart(at), at)
	}
	return nil
}

func TestACountCertifiesNoMoreThanTheTimestampsOfATargetWhoseClockIsBehind(t *testing.T) {
	c := newCountedTarget(t, 15)
	for _, at := range []int{188, 197} {
		c.scrape(1)
		c.deliver(1, at)
	}
	if err := c.comesTooLate(207); err != nil {
		t.Error(err)
	}
}

// Its next sample is dated before the scrape that did not have it, and sooner than any has been.
func TestAPushedTargetWhoseClockIsBehindIsNotCertifiedTooSoon(t *testing.T) {
	c := newCountedTarget(t, 15)
	c.scrape(1)
	c.deliver(1, 190)
	testkit.KnownIssue(t, "a-pushed-target-with-its-own-timestamps-is-named", c.comesTooLate(193))
}

// By default Prometheus writes no stale marker for a container that has ended. Its count tells that from a queue that has stalled.
func TestAPushedContainerThatEndsWithoutAMarkerIsNotNamed(t *testing.T) {
	for count, stalled := range []bool{false, true} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			c := newCountedTarget(t, 15)
			for range 4 {
				c.scrape(1)
				c.pushAt(fmt.Sprint("scrape_samples_post_metric_relabeling{instance='a',job='j'} ", count), c.turn)
			}
			c.wantNamed(`sum(x)`, c.turn, stalled)
			c.wantNamed(`sum(count_over_time(x[2m]))`, c.turn, stalled)
		})
	}
}
