package shard_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// scrapeAs sends a replica's scrape of up and x, for the target with a module.
func (r *replica) scrapeAs(t *testing.T, sender, module string, at int64) {
	t.Helper()
	b := batch.Batch{Producer: "h", HAReplica: batch.HAReplicaOf([]byte(sender)), Sender: sender}
	for _, metric := range []string{"up", "x"} {
		b.Samples.Add(labels.NewBuilder(seriesOfHost(metric)).Set("module", module).Labels(), []promql.FPoint{{T: at, F: 1}}, nil)
	}
	r.admitOrFail(t, &b)
}

// pair has replica a scrape every 10 s from the start, and b some seconds later.
func (r *replica) pair(t *testing.T, module string, phase int64) func(now int64) {
	return func(now int64) {
		switch (now - start) / 1000 % 10 {
		case 0:
			r.scrapeAs(t, "a", module, now)
		case phase:
			r.scrapeAs(t, "b", module, now)
		}
	}
}

func TestAnyDeletedTimeOfAPairCanBeFilled(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r, phase := openReplica(t), 1+rng.Int64N(4)
		r.pass(300, r.pair(t, "", phase))
		from := 10 * rng.Int64N(25)
		until := min(300, from+50+10*rng.Int64N(20))
		must(0, r.Delete(must(engine.ParseSelector("x")), batch.Span{From: start + 1000*from - 1, To: start + 1000*until - 1}))
		must(0, r.Publish())
		if seed%3 == 0 {
			r.restart(t)
		}
		b := batch.Batch{Producer: "h", Imported: true}
		value := 2.0
		if seed%2 == 0 { // The standby sends that time again.
			value = 1
			b = batch.Batch{Producer: "h", HAReplica: batch.HAReplicaOf([]byte("b")), Sender: "b"}
		}
		var points []promql.FPoint
		var want []int64
		for second := from + phase; second < until; second += 10 {
			points = append(points, promql.FPoint{T: start + 1000*second, F: value})
			want = append(want, second)
		}
		b.Samples.Add(seriesOfHost("x"), points, nil)
		for range 2 {
			r.pass(1, r.pair(t, "", phase))
			r.admitOrFail(t, &b)
			r.pass(30, r.pair(t, "", phase))
		}
		must(0, r.Publish())
		got := slices.DeleteFunc(r.secondsOf(t, ""), func(second int64) bool { return second < from || second >= until })
		if !slices.Equal(got, want) {
			t.Errorf("seed %d: the deleted time has %v, want %v", seed, got, want)
		}
	}
}

func TestAStandbyDoesNotVouchForATurnThatItsLeaderMayYetSend(t *testing.T) {
	for phase := int64(1); phase < 5; phase++ {
		r := openReplica(t)
		r.pass(60, r.pair(t, "", phase))
		r.pass(30, func(now int64) {
			must(0, r.Publish())
			if seal := r.Roster().Members(nil)[0].Seal; seal >= start+60_000 {
				t.Fatalf("phase %d: at %d ms it is complete to %d ms", phase, now-start, seal-start)
			}
		})
	}
}

func TestASlowTargetOfAPairBeginsOnceBesideAQuickOne(t *testing.T) {
	r := openReplica(t)
	r.pass(200, func(now int64) {
		r.pair(t, "quick", 2)(now)
		switch (now - start) / 1000 % 60 {
		case 35:
			r.scrapeAs(t, "a", "slow", now)
		case 47:
			r.scrapeAs(t, "b", "slow", now)
		}
	})
	must(0, r.Publish())
	slow := slices.DeleteFunc(r.secondsOf(t, ""), func(second int64) bool { return second%10 == 0 })
	if want := []int64{35, 95, 155}; !slices.Equal(slow, want) {
		t.Errorf("it has %v, want %v", slow, want)
	}
}

// joinBeforeUp has a sender with no replica label join a's target. Its scrapes are dated just before a's and read just after,
// and its up comes some seconds after x, which gains so much a second. It returns the times of the samples that are shown.
func joinBeforeUp(t *testing.T, gain, lag int64) []int64 {
	r := openReplica(t)
	send := func(replica batch.HAReplica, metric string, at, value int64) {
		b := batch.Batch{Producer: "h", HAReplica: replica}
		b.Samples.Add(seriesOfHost(metric), []promql.FPoint{{T: at, F: float64(value)}}, nil)
		r.admitOrFail(t, &b)
	}
	r.pass(120, func(now int64) {
		switch second := (now - start) / 1000; {
		case second%10 == 0:
			send(1, "up", now, 1)
			send(1, "x", now, gain*second)
		case second > 60 && second%10 == 3:
			send(0, "x", now-3100, gain*(second-2))
		case second-lag > 60 && (second-lag)%10 == 3:
			send(0, "up", now-3100-1000*lag, 1)
		}
	})
	must(0, r.Publish())
	return r.secondsOf(t, "")
}

func TestASecondSendersFirstPieceFakesNoReset(t *testing.T) {
	if got := joinBeforeUp(t, 1, 2); len(got) != 12 {
		t.Errorf("twelve scrapes have samples at %v", got)
	}
}

func TestASecondSendersFirstPieceIsNotCountedTwice(t *testing.T) {
	if got := joinBeforeUp(t, 0, 2); len(got) != 12 {
		t.Errorf("twelve scrapes have samples at %v", got)
	}
}

// Until its sender's first up comes, a piece is a stray push, which must be shown. Two come before that, and no later one is shown.
func TestASecondSenderWhoseUpIsFarBehindAddsOnlyTheScrapesBeforeThat(t *testing.T) {
	strays := slices.DeleteFunc(joinBeforeUp(t, 0, 12), func(second int64) bool { return second%10 == 0 })
	if !slices.Equal(strays, []int64{59, 69}) {
		t.Errorf("the second sender's scrapes of %v are shown", strays)
	}
}
