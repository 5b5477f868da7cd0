package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/unconfirmed"
)

func TestAnUnconfirmedReadOfARecordedNameChangesNoLaterAnswer(t *testing.T) {
	const hosts = 10
	rig := querytest.New(t, 2, epoch+20*60_000)
	rig.LackLastShard()
	d := deskOn(t, rig)
	for host := range hosts {
		d.Push(querytest.Series(t, epoch, time.Minute, fmt.Sprintf(`x{instance="h%d"} 1x20`, host))...)
	}
	d.load("rules", "groups: [{name: g, rules: [{record: total, expr: sum(x)}]}]")
	req := query.Request{Expr: "total", Grid: querytest.At(epoch + 5*60_000), Options: query.Defaults()}
	allowing, _ := unconfirmed.Allow(t.Context())
	if part := vectorOf(must(d.Engine.Query(allowing, req))); len(part) != 1 || part[0].F >= hosts {
		t.Fatalf("without a shard it is %v", part)
	}
	if whole := vectorOf(must(d.Engine.Query(t.Context(), req))); len(whole) != 1 || whole[0].F != hosts {
		t.Errorf("the certified answer is %v, want %d", whole, hosts)
	}
}
