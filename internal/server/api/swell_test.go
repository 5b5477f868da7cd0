package api

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

func withMemory(t *testing.T, bytes int64) context.Context {
	return &meter.Context{Context: t.Context(), Meter: meter.Meter{Limit: meter.Cost{Bytes: bytes, Work: meter.DefaultLimit.Work}}}
}

func TestABodyOfTinyItemsIsRefusedBeforeItIsDecoded(t *testing.T) {
	f := func(name string, body []byte, serve func(*call) error) {
		t.Helper()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := serve(&call{w: httptest.NewRecorder(), r: httptest.NewRequest("POST", "/", nil), body: body})
		runtime.ReadMemStats(&after)
		if took := (after.TotalAlloc - before.TotalAlloc) >> 20; err == nil || took > 16 {
			t.Errorf("%s took %d MiB: %v", name, took, err)
		}
	}
	queries := func(c *call) error { _, err := readQueries(withMemory(t, 40<<20), c, 0); return err }
	for _, item := range []string{"{}", "null"} {
		list := "[" + strings.Repeat(item+",", 400_000) + item + "]"
		f("a set", []byte(`{"queries":`+list+`}`), queries)
		f("a set with two lists", []byte(`{"queries":`+list+`,"Queries":[]}`), queries)
		f("a report", []byte(list), (&API{Config: Config{Node: &starting{}}}).hearScrapeErrors)
	}
	read := func(c *call) error { _, err := decodeRead(c.body); return err }
	f("a read of many queries", snappy.Encode(nil, []byte(strings.Repeat("\x0a\x00", 500_000))), read)
	f("a read with many matchers", snappy.Encode(nil, []byte("\x0a\xc0\x84\x3d"+strings.Repeat("\x1a\x00", 500_000))), read)
	f("many batches", []byte(strings.Repeat("\x10"+strings.Repeat("b", 16), 100_000)), func(c *call) error { _, err := batch.SplitRequest(c.body); return err })
}

func TestAListIsChargedForItsEscapes(t *testing.T) {
	const hosts, length = 100, 2000
	r := querytest.New(t, 1, querytest.Epoch)
	for i := range hosts {
		name := fmt.Sprint(strings.Repeat("<\x01", length/2), i)
		b := &batch.Batch{Producer: name, Kind: batch.Push, Metadata: []batch.Metadata{{Metric: fmt.Sprint("x", i), Type: "gauge", Help: name}}}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", name), []promql.FPoint{{T: r.Now(), F: 1}}, nil)
		r.Send(b)
	}
	for name, serve := range map[string]func(context.Context, *call, *Backend) error{"metadata": metadata, "fleet": fleet, "series": series, "values": labelValues, "overview": fleetOverview} {
		for _, copies := range []int64{10, 100} {
			c := &call{w: httptest.NewRecorder(), r: httptest.NewRequest("GET", "/?match[]=x&limit=1000", nil)}
			c.r.SetPathValue("name", "instance")
			c.metered = withMemory(t, copies*hosts*length)
			if err := serve(c.metered, c, &Backend{Engine: r.Engine}); errors.Is(err, meter.ErrLimit) != (copies == 10) {
				t.Errorf("%s, with room for %d times its texts: %v", name, copies, err)
			}
		}
	}
}
