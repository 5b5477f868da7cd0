package ruler

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/meter"
)

func TestALackOfMemoryOrOfABucketIsNeverArchived(t *testing.T) {
	for _, lack := range []error{meter.Exceeded("the query would take more memory"), errors.New("connection refused"), context.DeadlineExceeded} {
		const day = 24 * 60 * archiveMinute
		d := newDesk(t, epoch+170*archiveMinute)
		d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(50*time.Hour), func() int64 { return 0 }
		d.Limits.Keep = 50 * time.Hour
		d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h"} 1x169 stale`)...)
		d.Jump(epoch + 2*day)
		d.Advance(time.Minute)
		d.MoveDays(epoch + day)
		d.load("rules", `groups: [{name: g, interval: 1h, labels: {vouch_retention: 30d}, rules: [{record: r, expr: 'sum(x)'}]}]`)

		fail := func(context.Context) error { return lack }
		d.BeforeRead.Store(&fail)
		p := d.pinningOf("r")
		var err error
		for g := must(p.due()); g.Len() > 0 && err == nil; g = must(p.due()) {
			err = p.add(t.Context(), g)
		}
		d.BeforeRead.Store(nil)
		d.archiveAll()
		a, unanswered := d.Ask(`r`, minutes(0, 120, time.Hour))
		if err == nil || unanswered != nil || engine.ToMatrix(a.Value).TotalSamples() != 3 || a.Certificate.Verifiable == nil || strings.Contains(fmt.Sprint(a.Warnings), "fails") {
			t.Errorf("after %q, archiving has said %v, and the archive has %v: %v", lack, err, a.Value, unanswered)
		}
	}
}
