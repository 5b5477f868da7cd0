package roster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A crowd is many senders of series that have no instance.
type crowd struct {
	*querytest.Rig
	t testing.TB
}

func newCrowd(t testing.TB) crowd { return crowd{querytest.New(t, 1, querytest.Epoch), t} }

// takes pushes a value of 1 for each series.
func (c crowd) takes(sender string, series ...string) bool {
	b := &batch.Batch{Kind: batch.Push, Sender: sender, HAReplica: batch.HAReplicaOf([]byte(sender))}
	for _, name := range series {
		s := querytest.Series(c.t, c.Now(), 0, name+" 1")[0]
		b.Samples.Add(s.Metric, s.Floats, nil)
	}
	return c.Send(b).Refused == 0
}

// evaluate lets one replica of each pair send its totals.
func (c crowd) evaluate(replica, pairs, totals int) {
	for pair := range pairs {
		var series []string
		for n := range totals {
			series = append(series, fmt.Sprintf(`job:total%d{cluster="%d"}`, n, pair))
		}
		if sender := fmt.Sprint("prometheus-", pair, "-", replica); !c.takes(sender, series...) {
			c.t.Fatalf("%s is refused", sender)
		}
	}
	c.Advance(5 * time.Second)
}

func TestPairsThatShareNoSeriesLeaveEachOtherRoom(t *testing.T) {
	const pairs = 24
	c := newCrowd(t)
	for turn := range 16 {
		for n := range 40 { // Some replicas then have lanes beyond those of format 8.
			b, s := &batch.Batch{Kind: batch.Push, Stream: batch.Stream(n + 1)}, querytest.Series(t, c.Now(), 0, fmt.Sprintf(`exported{n="%d"} 1`, n))[0]
			b.Samples.Add(s.Metric, s.Floats, nil)
			if c.Send(b).Refused > 0 {
				t.Fatalf("resource %d is refused", n)
			}
		}
		if hasDied := turn > 8 && turn%2 == 0; hasDied {
			c.Advance(5 * time.Second)
		} else {
			c.evaluate(turn%2, pairs, 1)
		}
		if turn%5 == 4 {
			c.Restart()
		}
	}
	a, err := c.Ask(`sum(count_over_time(job:total0[1m]))`, querytest.At(querytest.Epoch+67_000))
	if err != nil {
		t.Fatal(err)
	}
	if got := a.Value.(promql.Vector)[0].F; got != 6*pairs || states(a) != "" {
		t.Errorf("%v samples are shown, want %d; named as %q", got, 6*pairs, states(a))
	}
}

func TestASeriesHasRoomForSeventeenReplicas(t *testing.T) {
	c := newCrowd(t)
	c.Shards[0].SetFormat(format.OldestLive)
	for n := range 17 {
		c.takes(fmt.Sprint(n), "job:shared")
	}
	if c.takes("other", "job:own") {
		t.Error("format 8 has room for 18")
	}
	c.Shards[0].RaiseFormat(format.Current)
	if !c.takes("other", "job:own") || c.takes("other", "job:own", "job:shared") || c.takes("third", "job:shared") {
		t.Error("only the shared series should be refused")
	}
	for range 30 { // The silent ones make way.
		c.Advance(10 * time.Second)
		c.takes("0", "job:shared")
	}
	if !c.takes("other", "job:own", "job:shared") || !c.takes("third", "job:new", "job:shared") {
		t.Error("silent replicas keep their room")
	}
}

func TestOneTeamsReplicasLockNoOtherOut(t *testing.T) {
	c := newCrowd(t)
	c.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{Changed: c.Now(), Known: c.Now()}, nil, []string{`{team="a"}`, `{team="b"}`})
	c.Advance(2 * time.Second)
	for n := range 60 {
		if isTaken := c.takes(fmt.Sprint(n), fmt.Sprintf(`job:total{team="a",n="%d"}`, n)); isTaken != (n < 24) {
			t.Fatalf("replica %d is taken: %t", n, isTaken)
		}
	}
	if !c.takes("b-0", `job:total{team="b"}`) || !c.takes("b-1", `job:total{team="b"}`) {
		t.Error("the other team is refused")
	}
}

func TestMoreSeriesLeaveRoomForFewerReplicas(t *testing.T) {
	for totals, room := range map[int]int{1: 48, 4_900: 32, 10_000: 17} {
		c := newCrowd(t)
		series := make([]string, totals)
		for n := range series {
			series[n] = fmt.Sprintf(`job:many{n="%d"}`, n)
		}
		c.takes("first", series...)
		for n := 1; n <= room; n++ {
			if isTaken := c.takes(fmt.Sprint(n), fmt.Sprintf(`job:total{n="%d"}`, n)); isTaken != (n < room) {
				t.Fatalf("beside %d series, replica %d is taken: %t", totals, n, isTaken)
			}
		}
	}
}

func BenchmarkTotalsOfManyPairs(b *testing.B) {
	for _, pairs := range []int{8, 16, 24} {
		b.Run(fmt.Sprint(pairs), func(b *testing.B) {
			c, turn := newCrowd(b), 0
			for n := range 8 {
				c.evaluate(n%2, pairs, 20)
			}
			for ; b.Loop(); turn++ {
				c.evaluate(turn%2, pairs, 20)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(turn*pairs), "µs/push")
		})
	}
}
