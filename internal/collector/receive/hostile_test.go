package receive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/klauspost/compress/snappy"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/collector/otlpwire"
	"vouch/internal/wire/batch"
)

// checked is a cluster that demands batches that a shard can read, each of one producer.
func checked(t *testing.T) Cluster {
	return clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
		for _, e := range encoded {
			var b batch.Batch
			if err := b.Decode(e); err != nil {
				t.Fatal(err)
			}
			sets, err := b.Samples.SeriesList.Decode()
			if err != nil || len(sets) != len(b.Samples.Ends) {
				t.Fatalf("%d label sets for %d series: %v", len(sets), len(b.Samples.Ends), err)
			}
			for _, set := range sets {
				if set.Get("instance") != b.Producer {
					t.Fatalf("%s is in a batch of %q", set, b.Producer)
				}
			}
		}
		return saveAll(encoded)
	})
}

func offer(t *testing.T, path, contentType, encoding string, body []byte) *httptest.ResponseRecorder {
	req, w := httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)), httptest.NewRecorder()
	req.Header.Set("Content-Type", contentType)
	req.Header.Set("Content-Encoding", encoding)
	Handler(checked(t), defaults).ServeHTTP(w, req)
	if w.Code >= 500 || w.Code == http.StatusTooManyRequests {
		t.Fatalf("the sender is told to send it again, and would for ever: %d %.300s", w.Code, w.Body)
	}
	return w
}

const protobuf = "application/x-protobuf"

func FuzzRemoteWrite(f *testing.F) {
	one, _ := hostPush(1).Marshal()
	two, _ := remoteWrite2Push(1).Marshal()
	f.Add(one[:bytes.LastIndex(one[:400], []byte("\x0a\x08__name__"))-4], "")
	f.Add(two, contentType2)
	f.Fuzz(func(t *testing.T, wire []byte, contentType string) {
		offer(t, "/api/v1/write", contentType, "", snappy.Encode(nil, wire))
		offer(t, "/api/v1/write", contentType, "", wire)
	})
}

func FuzzOTLP(f *testing.F) {
	push := otlpPush(1, pmetric.AggregationTemporalityCumulative)
	list := push.ResourceMetrics().At(0).ScopeMetrics().At(0).Metrics()
	classic, summary, gauge := list.AppendEmpty(), list.AppendEmpty(), list.AppendEmpty()
	classic.SetName("size")
	classic.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	point := classic.Histogram().DataPoints().AppendEmpty()
	point.ExplicitBounds().FromRaw([]float64{1, 2})
	point.BucketCounts().FromRaw([]uint64{1, 2, 3})
	point.Exemplars().AppendEmpty().SetDoubleValue(1)
	summary.SetName("age")
	summary.SetEmptySummary().DataPoints().AppendEmpty().QuantileValues().AppendEmpty().SetQuantile(0.5)
	gauge.SetName("depth")
	gauge.SetEmptyGauge().DataPoints().AppendEmpty().Attributes().PutEmptySlice("lanes").AppendEmpty().SetStr("east")
	wire, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(push)
	text, _ := new(pmetric.JSONMarshaler).MarshalMetrics(push)
	f.Add(wire, protobuf, "")
	f.Add(text, jsonType, "")
	f.Add(gzipped(wire), protobuf, "gzip")
	f.Fuzz(func(t *testing.T, body []byte, contentType, encoding string) {
		offer(t, "/v1/metrics", contentType, encoding, body)
	})
}

// field is a protobuf field that holds the parts.
func field(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
}

// nestedArrays is an OTLP value of arrays in arrays.
func nestedArrays(depth int) []byte {
	var headers [][]byte
	for size, i := 0, 0; i < 2*depth; i++ {
		header := binary.AppendUvarint([]byte{[]byte{5<<3 | 2, 1<<3 | 2}[i%2]}, uint64(size))
		headers, size = append(headers, header), size+len(header)
	}
	slices.Reverse(headers)
	return slices.Concat(headers[1:]...)
}

// A push that is small on the wire must not be large in memory, whichever way it is amplified.
// decoderBytes is all that one decoder may allocate for a push, garbage included.
const decoderBytes = 160 << 20

func TestBombsAreRefusedInBoundedMemory(t *testing.T) {
	f := func(name, path, contentType, encoding string, body []byte) {
		t.Run(name, func(t *testing.T) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			w := offer(t, path, contentType, encoding, body)
			runtime.ReadMemStats(&after)
			took := after.TotalAlloc - before.TotalAlloc + max(after.StackSys, before.StackSys) - before.StackSys
			t.Logf("%d KiB took %d MiB: %d %.100s", len(body)>>10, took>>20, w.Code, w.Body)
			refused := w.Code >= 400 || bytes.Contains(w.Body.Bytes(), []byte("were not taken"))
			if !refused || took > decoderBytes {
				t.Errorf("want an error within %d MiB", decoderBytes>>20)
			}
		})
	}
	write := func(name, contentType string, wire []byte) {
		f("remote write, "+name, "/api/v1/write", contentType, "", snappy.Encode(nil, wire))
	}
	otlp := func(name string, wire []byte) { f("OTLP, "+name, "/v1/metrics", protobuf, "gzip", gzipped(wire)) }
	json := func(name, text string) { f("OTLP JSON, "+name, "/v1/metrics", jsonType, "gzip", gzipped([]byte(text))) }
	metric := func(resource []byte, data ...[]byte) []byte {
		return field(1, field(1, resource), field(2, field(2, field(1, []byte("m")), slices.Concat(data...))))
	}
	attribute := func(number protowire.Number, key string, value []byte) []byte {
		return field(number, field(1, []byte(key)), field(2, value))
	}
	name, cumulative := field(1, field(1, []byte("__name__")), field(2, []byte("m"))), []byte{2 << 3, 2}

	write("zeros", protobuf, make([]byte, 2*maxInflatedBytes))
	write("empty samples", protobuf, field(1, name, bytes.Repeat(field(2), 15_000_000)))
	write("empty spans", protobuf, field(1, name, field(4, bytes.Repeat(field(11), 15_000_000), field(12, []byte{2}))))
	write("many buckets", protobuf, field(1, name, bytes.Repeat(field(4, field(12, make([]byte, 30_000))), 1000)))
	write("empty labels", protobuf, bytes.Repeat(field(1, bytes.Repeat(field(1), 400_000), field(2)), 30))

	f("OTLP, zeros", "/v1/metrics", protobuf, "gzip", bytes.Repeat(gzipped(make([]byte, 1<<20)), 4<<10))
	otlp("empty points", metric(nil, field(10, bytes.Repeat(field(1), 4_000_000), cumulative)))
	otlp("as many empty points as allowed", metric(nil, field(10, bytes.Repeat(field(1), otlpwire.MaxMessages-10), cumulative)))
	otlp("as many empty points as are translated", append(metric(nil), metric(nil, field(10, bytes.Repeat(field(1), otlpwire.MaxPoints-10), cumulative))...))
	otlp("buckets of one byte", metric(nil, field(10, bytes.Repeat(field(1, field(8, field(2, make([]byte, 1<<20)))), 30), cumulative)))
	otlp("metrics of no type", field(1, field(2, bytes.Repeat(field(2, field(1, []byte("m"))), otlpwire.MaxMessages-10))))
	otlp("empty resources", bytes.Repeat(field(1), 4_000_000))
	otlp("nested values", metric(attribute(1, "k", nestedArrays(700_000)), field(5, field(1))))
	long := attribute(1, "service.name", field(1, bytes.Repeat([]byte("x"), 900_000)))
	otlp("a long name on every point", metric(long, field(5, bytes.Repeat(field(1), 20_000))))
	otlp("a long name on every bucket", metric(long, field(9, field(1, field(6, make([]byte, 80_000)), field(7, make([]byte, 80_000))), cumulative)))
	const start = `{"resourceMetrics":[{"resource":{"attributes":[{"key":"k","value":%s}]},"scopeMetrics":[{"metrics":[{"name":"m","gauge":{"dataPoints":[{}%s]}}]}]}]}`
	json("empty points", fmt.Sprintf(start, "{}", strings.Repeat(",{}", 2_500_000)))
	json("null points", fmt.Sprintf(start, "{}", strings.Repeat(",null", 1_500_000)))
	json("nested values", fmt.Sprintf(start, strings.Repeat(`{"arrayValue":{"values":[`, 290_000)+strings.Repeat("]}}", 290_000), ""))
}

func TestAnExportWithinEveryBoundIsTranslatedInBoundedMemory(t *testing.T) {
	all := pmetric.NewMetrics()
	m := all.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	m.SetName("h")
	m.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	for range 4 {
		m.ExponentialHistogram().DataPoints().AppendEmpty().Positive().BucketCounts().FromRaw(slices.Repeat([]uint64{1}, maxHistogramBytes))
	}
	wire, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	body := gzipped(wire)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	offer(t, "/v1/metrics", protobuf, "gzip", body)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > decoderBytes {
		t.Errorf("%d KiB took %d MiB", len(body)>>10, took>>20)
	}
}

func TestLargeExportsWaitForRoomAndHoldNoMoreThanTheyTake(t *testing.T) {
	histograms := func(kind protowire.Number, points int, fields ...[]byte) []byte {
		var all []byte
		for i := range points {
			attribute := field(map[protowire.Number]protowire.Number{9: 9, 10: 1}[kind], field(1, []byte("i")), field(2, field(1, fmt.Append(nil, i))))
			all = append(all, field(1, attribute, slices.Concat(fields...))...)
		}
		return field(1, field(2, field(2, field(1, []byte("h")), field(kind, all, []byte{2 << 3, 2}))))
	}
	liveHeap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	for name, export := range map[string][]byte{
		"bounds":  histograms(9, 20_000, field(6, make([]byte, 8*16)), field(7, make([]byte, 8*15))),
		"buckets": histograms(10, 24_000, binary.LittleEndian.AppendUint64([]byte{4<<3 | 1}, 160), field(8, field(2, bytes.Repeat([]byte{1}, 160)))),
	} {
		synctest.Test(t, func(t *testing.T) {
			var room translationRoom
			translated := make(chan *push, 3)
			translate := func(body []byte) {
				p := newPush()
				p.reset("instance", defaults)
				p.room = &room
				if err := p.decodeOTLP(body, false, (*push).decodeProtoExport); err != nil || p.refusals.count() > 0 {
					t.Error(name, err, p.refusals.reasons)
				}
				translated <- p
			}
			before := liveHeap()
			translate(export)
			first := <-translated
			if held := liveHeap() - before; held > first.taken+freeTranslationBytes {
				t.Errorf("%s: it holds %d MiB, and has room for %d", name, held>>20, first.taken>>20)
			}
			go translate(export)
			go translate(export)
			synctest.Wait()
			if len(translated) == 2 {
				t.Errorf("%s: three are held at once", name)
			}
			translate(histograms(9, 10, field(6, make([]byte, 8))))
			room.vacate(first)
			for range 3 {
				room.vacate(<-translated)
			}
		})
	}
}
