package publish_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

var upgradeSeeds = flag.Int("upgrade-seeds", 150, "how many pairs to upgrade in the midst of their scrapes")

// queuedScrapes returns a replica's scrapes of some series, each of which has one of three queues that send within a second or two.
func queuedScrapes(rng *rand.Rand, lane publish.Lane, series int, from, until, every int64) (all []message) {
	queueOf := make([]int, series)
	for i := range queueOf {
		queueOf[i] = rng.IntN(3)
	}
	for t := from; t < until; t += every {
		arrives := [3]int64{t + rng.Int64N(2*second), t + rng.Int64N(2*second), t + rng.Int64N(2*second)}
		for i, queue := range queueOf {
			all = append(all, message{arrives[queue], lane, int32(i), publish.Sample{T: t, F: float64(t)}})
		}
	}
	return all
}

func TestAnUpgradeTearsNoScrapeOfAPair(t *testing.T) {
	seeds := []uint64{184, 777, 843, 1507, 2297} // They once failed.
	for seed := range uint64(*upgradeSeeds) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		if err := upgradePair(seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// upgradePair stops a cluster of format 7 while either replica may have sent a part of a scrape. Their queues come back one by one.
func upgradePair(seed uint64) error {
	rng := rand.New(rand.NewPCG(seed, 8))
	p := newProducer(named("up"), named("c_total"), named("g", "n", "0"), named("g", "n", "1"), named("h_bucket", "le", "1"), named("h_bucket", "le", "+Inf"), named("h_count"))
	every := []int64{5, 15}[rng.IntN(2)] * second
	stop := 10*every + rng.Int64N(every)
	back := stop + []int64{1, 3, 6, 12, 40}[rng.IntN(5)]*second
	end := back + 8*every
	together, joins := seed%2 == 1, 3*every+rng.Int64N(every)
	if together {
		joins = rng.Int64N(2 * second)
	}
	messages := append(queuedScrapes(rng, 0, len(p.names), 0, end, every), queuedScrapes(rng, 1, len(p.names), joins, end, every)...)
	var before, after []message
	var resumes [2][7]int64
	for i := range len(resumes) * len(resumes[0]) {
		resumes[i%2][i/2] = back + rng.Int64N(3*second)
	}
	for _, m := range messages {
		if m.column == 0 {
			m.F = 1
		}
		if m.arrives < stop {
			before = append(before, m)
		} else {
			m.arrives = max(m.arrives, resumes[m.lane][m.column])
			after = append(after, m)
		}
	}
	p.older = true
	p.play(before)
	p.older = false
	p.record(back, nil)
	p.play(after)

	shown := func(i int32) []int64 {
		return slices.DeleteFunc(publish.TimesOf(p.values(i)), func(t int64) bool { return t < stop-2*every || t > end-2*every })
	}
	for i := range int32(len(p.names)) {
		times, like := shown(i), int32(0)
		if together { // Each metric may have had a leader of its own.
			like = int32(slices.IndexFunc(p.names, func(l labels.Labels) bool {
				return l.Get(model.MetricNameLabel) == p.names[i].Get(model.MetricNameLabel)
			}))
		}
		isNamed := together && (!p.isClean(i, stop) || !p.isClean(like, stop))
		if !slices.Equal(times, shown(like)) && !isNamed {
			return fmt.Errorf("stopped from %d to %d, %v is shown for %v and %v for %v", stop, back, p.names[like], shown(like), p.names[i], times)
		}
		for n := 1; n < len(times); n++ {
			if gap := times[n] - times[n-1]; gap < every*48/100 || gap > every*152/100 {
				return fmt.Errorf("stopped from %d to %d, %v is shown for %v", stop, back, p.names[i], times)
			}
		}
	}
	named := p.named().Within(batch.Span{From: stop - 2*every, To: end - 2*every})
	if together {
		named = named.Without(batch.Span{From: stop - 3*every/2, To: stop + every})
	}
	if named != nil {
		return fmt.Errorf("stopped from %d to %d, %v is named", stop, back, named)
	}
	if p.changes > 0 {
		return fmt.Errorf("%d values were published for clean answers", p.changes)
	}
	return nil
}

func TestReadersKnowWhoseSamplesArePublishedAfterAnUpgradeAndAFailover(t *testing.T) {
	p, rng := newProducer(named("up"), named("g")), rand.New(rand.NewPCG(1, 8))
	play := func(from, until int64, lanes ...publish.Lane) {
		var messages []message
		for _, lane := range lanes {
			messages = append(messages, queuedScrapes(rng, lane, 2, from+int64(lane)*3*second, until, interval)...)
		}
		p.play(messages)
	}
	p.older = true
	play(0, 8*interval, 0, 1)
	p.older = false
	play(8*interval, 12*interval, 0, 1)
	play(12*interval, 20*interval, 1)
	last := p.values(1)[len(p.values(1))-1].T
	if sender := p.roster.Owners(p.names[1]).At(start + last); last < 15*interval || sender != senderOf(1) {
		t.Errorf("the sample of %d is given to %q", last, sender)
	}
}
