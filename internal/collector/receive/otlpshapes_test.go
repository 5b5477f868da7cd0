package receive

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/internal/wire/batch"
)

// An exporter has a few resources that mostly keep their shapes. Now and then one thing about an export is odd.
type exporter struct {
	*rand.Rand
	oneOddIn int
}

func (e exporter) odd() bool { return e.IntN(e.oneOddIn) == 0 }

type anyPoint interface {
	otlpPoint
	SetTimestamp(pcommon.Timestamp)
	SetFlags(pmetric.DataPointFlags)
}

func (e exporter) fill(point anyPoint, name string) {
	at, age := time.Now(), time.Hour
	switch {
	case e.odd():
		at = at.Add(-time.Duration(e.Int64N(1 << e.IntN(41))))
	case e.odd():
		age = time.Minute
	case e.odd():
		point.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(true))
	case e.odd():
		name = "a"
	case e.odd():
		point.Attributes().PutStr([]string{"__replica__", "__", "instance"}[e.IntN(3)], "x")
	}
	point.Attributes().PutStr("name", name)
	point.SetTimestamp(pcommon.NewTimestampFromTime(at))
	point.SetStartTimestamp(pcommon.NewTimestampFromTime(at.Add(-age)))
}

func (e exporter) numbers(points pmetric.NumberDataPointSlice) {
	for _, name := range []string{"a", "b"} {
		point := points.AppendEmpty()
		e.fill(point, name)
		switch {
		case e.odd():
		case e.IntN(2) == 0:
			point.SetIntValue(e.Int64N(5) - 2)
		default:
			point.SetDoubleValue(e.NormFloat64())
		}
		if e.odd() {
			point.Exemplars().AppendEmpty().SetDoubleValue(1)
		}
	}
}

func (e exporter) histogram(point pmetric.HistogramDataPoint) {
	e.fill(point, "h")
	point.SetCount(e.Uint64N(3))
	point.SetMax(e.Float64())
	point.ExplicitBounds().FromRaw([]float64{1, 2, math.Inf(1)})
	point.BucketCounts().FromRaw([]uint64{e.Uint64N(3), e.Uint64N(3), e.Uint64N(3)})
	point.SetSum(float64(e.IntN(3)))
	switch {
	case e.odd():
		point.RemoveSum()
	case e.odd():
		point.ExplicitBounds().SetAt(0, 0.5)
	case e.odd():
		point.BucketCounts().FromRaw([]uint64{1})
	case e.odd():
		point.Exemplars().AppendEmpty().SetDoubleValue(1)
	}
}

func (e exporter) summary(point pmetric.SummaryDataPoint) {
	e.fill(point, "s")
	point.SetCount(e.Uint64N(3))
	point.SetSum(float64(e.IntN(3)))
	quantile := point.QuantileValues().AppendEmpty()
	quantile.SetValue(float64(e.IntN(3)))
	if e.odd() {
		quantile.SetQuantile(0.5)
	}
}

func (e exporter) resource(resource pmetric.ResourceMetrics, host int) {
	resource.Resource().Attributes().PutStr([]string{instanceAttribute, "host.name"}[host%2], fmt.Sprint(host/3))
	metrics := resource.ScopeMetrics().AppendEmpty().Metrics()
	metric := func(name string) pmetric.Metric {
		m := metrics.AppendEmpty()
		m.SetName(name)
		if e.odd() {
			m.SetUnit("s")
		}
		return m
	}
	e.numbers(metric("gauge").SetEmptyGauge().DataPoints())
	sum := metric("sum").SetEmptySum()
	sum.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	sum.SetIsMonotonic(!e.odd())
	e.numbers(sum.DataPoints())
	histogram := metric("histogram").SetEmptyHistogram()
	if !e.odd() {
		histogram.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	}
	e.histogram(histogram.DataPoints().AppendEmpty())
	e.summary(metric("summary").SetEmptySummary().DataPoints().AppendEmpty())
}

func (e exporter) export() []byte {
	export := pmetric.NewMetrics()
	for range 1 + e.IntN(3) {
		e.resource(export.ResourceMetrics().AppendEmpty(), e.IntN(6))
	}
	body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(export)
	if e.IntN(e.oneOddIn) < 10 {
		body[e.IntN(len(body))] ^= 1 << e.IntN(8)
	}
	return body
}

// A recordedGateway notes all that it tells the cluster and the sender.
type recordedGateway struct {
	*receiver
	said bytes.Buffer
}

func newRecordedGateway() *recordedGateway {
	g := &recordedGateway{}
	g.receiver = newReceiver(clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
		fmt.Fprintf(&g.said, "%q\n", encoded)
		return saveAll(encoded)
	}), defaults, memoryBudget)
	return g
}

func (g *recordedGateway) take(export []byte) string {
	g.said.Reset()
	r, w := httptest.NewRequest(http.MethodPost, OTLPPath, bytes.NewReader(export)), httptest.NewRecorder()
	r.Header.Set("Content-Type", protobufType)
	g.endpoint(otlp).ServeHTTP(w, r)
	return fmt.Sprint(&g.said, w.Code, w.Body)
}

func TestKnowingAShapeChangesNoByteThatTheClusterOrTheSenderGets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := exporter{rand.New(rand.NewPCG(1, 0)), 100}
		remembering, forgetful := newRecordedGateway(), newRecordedGateway()
		for range 2000 {
			export := e.export()
			forgetful.shapes.pieces = nil
			forgetful.seriesLists.slots = slices.Clone(remembering.seriesLists.slots) // A wrong guess may keep a list from being forgotten.
			forgetful.seriesLists.taken = remembering.seriesLists.taken
			if got, want := remembering.take(export), forgetful.take(export); got != want {
				t.Fatalf("%x gives\n%s\nand translated\n%s", export, got, want)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAResourceThatKeepsItsShapeIsNotTranslatedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := exporter{rand.New(rand.NewPCG(1, 0)), math.MaxInt}
		g := newRecordedGateway()
		for range 100 {
			g.take(e.export())
		}
		for host := range 6 {
			export := pmetric.NewMetrics()
			e.resource(export.ResourceMetrics().AppendEmpty(), host)
			body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(export)
			p := &push{lists: g.seriesLists, shapes: &g.shapes}
			p.reset("instance", g.currentSettings())
			if err := p.decodeProtoExport(body); err != nil || len(p.pieces) != 1 || p.pieces[0].unlabelled == 0 {
				t.Errorf("host %d was translated: %v", host, err)
			}
		}
	})
}

func TestAHistogramsMarkerEndsItsSumThoughItStatesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		for i := range 6 { // The later ones have a known shape.
			export := pmetric.NewMetrics()
			metric := export.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
			metric.SetName("took")
			metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
			point := metric.Histogram().DataPoints().AppendEmpty()
			point.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
			point.Attributes().PutStr("instance", "h")
			point.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(i%2 == 1))
			if i%2 == 0 {
				point.SetSum(1)
			}
			body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(export)
			g.post("/v1/metrics", body, http.StatusOK, "", "Content-Type", "application/x-protobuf")
			time.Sleep(time.Second)
		}
		if sums, counts := g.times("took_sum"), g.times("took_count"); len(counts) != 6 || !slices.Equal(sums, counts) {
			t.Errorf("the sum has samples at %v, and the count at %v", sums, counts)
		}
	})
}
