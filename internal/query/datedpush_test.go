package query_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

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

// everyFault returns a world in which requests are lost, held up and sent again, while containers come and go.
func everyFault(every int, agent bool) kubeletPush {
	return kubeletPush{every: every, agent: agent, queues: 3, batching: 5, resent: 6, stalled: 20, lost: 10, failed: 40, churn: 50, defaults: true, operator: true}
}

func TestALossBesideAnotherFaultIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		world kubeletPush
		seed  uint64
	}{
		"after a first sample that was held up":          {everyFault(15, false), 720},
		"before a sample that seems to be of its turn":   {everyFault(15, false), 705},
		"just before the container ends":                 {everyFault(10, false), 704},
		"after a first sample that is on a turn by luck": {everyFault(10, true), 5020},
	} {
		if o := c.world.run(t, c.seed); o.lost == 0 || o.lostClean > 0 {
			t.Errorf("%s: %v", name, o)
		}
	}
}

func TestEveryLossAmongOtherFaultsIsNamed(t *testing.T) {
	onlyDated := func(every int) kubeletPush {
		k := everyFault(every, false)
		k.defaults = false
		k.operator = false
		return k
	}
	for name, c := range map[string]struct {
		world kubeletPush
		seed  uint64
	}{
		"its up is late, and two samples pass for earlier turns": {everyFault(15, false), 5004},
		"a first sample is in a backlog with a later up":         {everyFault(15, false), 5014},
		"a container comes after its loss has shown":             {everyFault(15, true), 5008},
		"a second sample is lost at the end of a backlog":        {onlyDated(15), 5005},
		"its up is lost with it after a long backlog":            {onlyDated(60), 5004},
		"its count is not trusted yet":                           {onlyDated(30), 9020},
		"a part of its queue's last scrape is sent again":        {onlyDated(15), 9024},
		"its up is held up until it is given up":                 {onlyDated(60), 9040},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if o := c.world.run(t, c.seed); o.lost == 0 || o.lostClean > 0 {
				t.Error(o)
			}
		})
	}
}

func TestAKubeletThatIsPushedIsJudgedAlikeAfterACheckpoint(t *testing.T) {
	t.Parallel()
	k := kubeletPush{every: 10, queues: 6, batching: 5, resent: 6, stalled: 20, lost: 20, failed: 40, churn: 50}
	for _, agents := range []bool{false, true} {
		k.agent = agents
		k.pair = agents
		k.defaults = agents
		k.restarts = false
		want := k.run(t, 1)
		k.restarts = true
		if got := k.run(t, 1); got != want {
			t.Errorf("%+v: %d answers name it, and %d without restarts; or the checkpoints differ", k, got.named, want.named)
		}
	}
}

// eachSender runs a scenario with the Prometheus Operator's labels and Prometheus's defaults.
func (k kubeletPush) eachSender(t *testing.T, check func(*testing.T, pushOutcome)) {
	k.queues = 3
	k.batching = 5
	k.defaults = true
	k.operator = true
	for _, sender := range []string{"a server", "an agent", "a pair"} {
		k.agent = sender == "an agent"
		k.pair = sender == "a pair"
		k := k
		t.Run(sender, func(t *testing.T) {
			t.Parallel()
			k.eachInterval(t, check)
		})
	}
}

// A sender's habits take its first few scrapes to show, which the first answers may still name.
func TestAHealthyKubeletIsCleanWhoeverPushesIt(t *testing.T) {
	kubeletPush{}.eachSender(t, func(t *testing.T, o pushOutcome) {
		if o.named > o.answers/20 || o.namedForGood || o.revised+o.doubled+o.lost > 0 {
			t.Error(o)
		}
	})
}

func TestAKubeletWithFewContainersAndASlowClockIsNotCertifiedTooSoon(t *testing.T) {
	kubeletPush{containers: 3, skew: -3000, stalled: 30}.eachSender(t, func(t *testing.T, o pushOutcome) {
		if o.revised > 0 || o.named > o.answers/2 {
			t.Error(o)
		}
	})
}

func TestTheLostSamplesOfAKubeletAreNamedThoughAnAgentPushesIt(t *testing.T) {
	kubeletPush{queues: 3, batching: 5, lost: 30, agent: true, defaults: true, operator: true}.eachInterval(t, func(t *testing.T, o pushOutcome) {
		if o.lost == 0 || o.lostClean+o.revised > 0 {
			t.Error(o)
		}
	})
}

func TestAKubeletOutlivesEitherOfItsPair(t *testing.T) {
	for dies := 1; dies <= 2; dies++ {
		o := kubeletPush{every: 30, queues: 3, batching: 5, pair: true, dies: dies, defaults: true, operator: true}.run(t, 1)
		if o.named+o.revised+o.doubled+o.lost > 0 || o.namedForGood {
			t.Errorf("replica %d dies: %v", dies, o)
		}
	}
}

func TestContainersComeAndGoUnnamedWithoutMarkers(t *testing.T) {
	kubeletPush{queues: 3, batching: 5, churn: 50, idle: true, defaults: true, operator: true}.eachInterval(t, func(t *testing.T, o pushOutcome) {
		if o.named+o.revised > 0 || o.namedForGood {
			t.Error(o)
		}
	})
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
	if err := c.comesTooLate(193); err != nil {
		t.Error(err)
	}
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
