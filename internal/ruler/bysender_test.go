package ruler

import (
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestARuleOnSendersFollowsAStandbysBacklog(t *testing.T) {
	for _, expr := range []string{`copies`, `count(x{__sender__=~".+"}) + 0 * total`} {
		t.Run(expr, func(t *testing.T) {
			d := newDesk(t, epoch)
			d.load("f", `groups: [{name: g, interval: 5s, rules: [{record: copies, expr: 'count(x{__sender__=~".+"})'}, {record: total, expr: sum(x)}]}]`)
			send := func(replica batch.HAReplica, at int64) {
				s := querytest.Series(t, at, 0, `x{instance="a"} 1`)[0]
				b := &batch.Batch{Producer: "a", HAReplica: replica}
				b.Samples.Add(s.Metric, s.Floats, nil)
				d.Send(b)
			}
			for range 60 {
				d.Advance(5 * time.Second)
				send(1, d.Now())
			}
			want := func(senders string) {
				t.Helper()
				for range 3 { // A query is kept only once it recurs.
					asPanel := func(r *query.Request) { r.Encode = []byte{} }
					got := string(must(d.Ask(expr, engine.Grid{Start: epoch + 60_000, End: epoch + 120_000, Step: 5000}, asPanel)).Data)
					if strings.Count(got, senders) != 13 {
						t.Fatalf("got %s, want %s", got, senders)
					}
				}
			}
			send(2, epoch-400_000)
			want(`"1"`)
			for at := int64(epoch + 6000); at < d.Now(); at += 5000 {
				send(2, at)
			}
			d.Advance(time.Second)
			want(`"2"`)
		})
	}
}
