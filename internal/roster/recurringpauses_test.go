package roster_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/holdup"
)

func scrapeUp(r *querytest.Rig, hosts ...string) {
	for _, host := range hosts {
		r.Collect(promql.Series{Metric: labels.FromStrings("__name__", "up", "instance", host), Floats: []promql.FPoint{{T: r.Now(), F: 1}}})
	}
}

func rigOfTwoCollectors(t *testing.T) *querytest.Rig {
	r := querytest.New(t, 1, querytest.Epoch)
	for range 5 {
		r.Advance(8 * time.Second)
		scrapeUp(r, "served", "waiting")
	}
	return r
}

var recurringTroubles = map[string]func(*querytest.Rig){
	"full relays":       func(r *querytest.Rig) { r.Shards[0].Tick(r.Limits, true) },
	"a log that stalls": func(r *querytest.Rig) { r.Jump(r.Now() + 3000) },
}

// serveOne has a trouble recur every 8 s, while the shard takes only one collector's batches.
func serveOne(r *querytest.Rig, trouble func(*querytest.Rig), times int) {
	for range times {
		next := r.Now() + 8000
		trouble(r)
		r.Advance(time.Duration(next-r.Now()) * time.Millisecond)
		scrapeUp(r, "served")
	}
}

func wantWaits(t *testing.T, r *querytest.Rig, waits bool) {
	t.Helper()
	a, err := r.Ask("count(up)", querytest.At(r.Now()), querytest.MinCoverage(0), func(q *query.Request) { q.MaxStaleness = time.Hour })
	if err != nil {
		t.Fatal(err)
	}
	behind, named := r.Now()/1000-int64(a.Certificate.Watermark), a.Certificate.Producers.AbsentCount
	if waits && named != 0 || !waits && (named != 1 || behind > 10) {
		t.Errorf("the watermark is %d s behind, and %d are named", behind, named)
	}
}

func TestAnOverloadedShardWaitsForACollectorForThreeMinutesAtMost(t *testing.T) {
	for name, trouble := range recurringTroubles {
		for _, listed := range []holdup.List{"", holdup.ListOf(holdup.Sender{Producer: holdup.HashOf("waiting"), Awaited: true})} {
			t.Run(name, func(t *testing.T) {
				r := rigOfTwoCollectors(t)
				r.Limits.HeldUp = listed
				serveOne(r, trouble, 20)
				wantWaits(t, r, true)
				serveOne(r, trouble, 6)
				wantWaits(t, r, false)
			})
		}
	}
}

// After ten minutes in which nobody got through, the wait has hardly begun.
func TestAnOutageUsesUpNoWaitForACollector(t *testing.T) {
	outages := map[string]func(*querytest.Rig){
		"the log stands still": func(r *querytest.Rig) { r.Jump(r.Now() + 600_000) },
		"no owner hears": func(r *querytest.Rig) {
			for range 600 {
				r.Jump(r.Now() + 1000)
				r.Shards[0].Attend(false)
			}
		},
	}
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			r := rigOfTwoCollectors(t)
			outage(r)
			serveOne(r, recurringTroubles["full relays"], 20)
			wantWaits(t, r, true)
			serveOne(r, recurringTroubles["full relays"], 6)
			wantWaits(t, r, false)
		})
	}
}
