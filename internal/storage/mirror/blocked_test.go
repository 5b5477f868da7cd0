package mirror

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

func TestAWriterThatGetsNoPacketsHoldsUpNoNewPanelForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		h := &Holders{Writers: func(int) []string { return []string{"blocked", "well"} }, Exchange: func(ctx context.Context, server string, request []byte) ([]byte, error) {
			if server == "blocked" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return f.owner().ReplyOnceBuilt(ctx, nil, request)
		}}
		open := func(expr string) time.Duration {
			req := slabs.ReadRequest{Grid: f.requests[0].Grid, MayDefer: batch.Forever}
			req.View, req.Hold = slabs.HoldOf(plan.Build(1, []plan.Query{{Expr: expr}}, "instance", nil).Entries[0])
			req.Hold.IsNew = true
			x, began := make([]slabs.ReadResponse, 1), time.Now()
			x[0].Reset()
			if err := h.Read(t.Context(), f.places, []slabs.ReadRequest{req}, x); err != nil || !x[0].Whole() {
				t.Fatalf("%s: %+v, %v", expr, x[0], err)
			}
			return time.Since(began)
		}
		for _, expr := range []string{"sum(m)", "max(m)"} {
			if took := open(expr); took > moveAfter+time.Second {
				t.Errorf("%s takes %v", expr, took)
			}
			time.Sleep(time.Minute)
		}
	})
}
