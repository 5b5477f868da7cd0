// Package apitest has what the tests of the handlers share.
package apitest

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/batch"
)

// Posted returns a call with a form for its body.
func Posted(body string) *call.Call {
	r := httptest.NewRequest("POST", "/", strings.NewReader(body))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return &call.Call{W: httptest.NewRecorder(), R: r}
}

// WithMemory returns a context whose meter allows so many bytes.
func WithMemory(t *testing.T, bytes int64) context.Context {
	return &meter.Context{Context: t.Context(), Meter: meter.Meter{Limit: meter.Cost{Bytes: bytes, Work: meter.DefaultLimit.Work}}}
}

// RefusesEarly fails unless a handler refuses a body before it has taken much memory.
func RefusesEarly(t *testing.T, name string, body []byte, serve func(*call.Call) error) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := serve(&call.Call{W: httptest.NewRecorder(), R: httptest.NewRequest("POST", "/", nil), Body: body})
	runtime.ReadMemStats(&after)
	if took := (after.TotalAlloc - before.TotalAlloc) >> 20; err == nil || took > 16 {
		t.Errorf("%s took %d MiB: %v", name, took, err)
	}
}

// ChargesEscapes fails unless a handler's list is charged for what its texts take in JSON.
func ChargesEscapes(t *testing.T, handlers map[string]func(context.Context, *call.Call, *dispatch.Backend) error) {
	const hosts, length = 100, 2000
	r := querytest.New(t, 1, querytest.Epoch)
	for i := range hosts {
		name := fmt.Sprint(strings.Repeat("<\x01", length/2), i)
		b := &batch.Batch{Producer: name, Kind: batch.Push, Metadata: []batch.Metadata{{Metric: fmt.Sprint("x", i), Type: "gauge", Help: name}}}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", name), []promql.FPoint{{T: r.Now(), F: 1}}, nil)
		r.Send(b)
	}
	for name, serve := range handlers {
		for _, copies := range []int64{10, 100} {
			c := &call.Call{W: httptest.NewRecorder(), R: httptest.NewRequest("GET", "/?match[]=x&limit=1000", nil)}
			c.R.SetPathValue("name", "instance")
			c.Metered = WithMemory(t, copies*hosts*length)
			if err := serve(c.Metered, c, &dispatch.Backend{Engine: r.Engine}); errors.Is(err, meter.ErrLimit) != (copies == 10) {
				t.Errorf("%s, with room for %d times its texts: %v", name, copies, err)
			}
		}
	}
}
