package remoteraw

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/refusal"
)

// bits prints everything about a series, down to the payloads of its NaNs.
func bits(s promql.Series) string {
	var b strings.Builder
	b.WriteString(s.Metric.String())
	for _, p := range s.Floats {
		fmt.Fprintf(&b, " %d:%x", p.T, math.Float64bits(p.F))
	}
	for _, p := range s.Histograms {
		h := p.H
		fmt.Fprint(&b, " ", p.T, h.CounterResetHint, h.Schema, h.PositiveSpans, h.NegativeSpans, len(h.PositiveBuckets), len(h.NegativeBuckets))
		for _, f := range slices.Concat([]float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum}, h.PositiveBuckets, h.NegativeBuckets, h.CustomValues) {
			fmt.Fprintf(&b, " %x", math.Float64bits(f))
		}
	}
	return b.String()
}

func oddSeries(rng *rand.Rand, samples int) promql.Series {
	number := func() float64 {
		odd := []float64{0, math.Copysign(0, -1), math.Float64frombits(value.StaleNaN), math.NaN(), math.Inf(-1), 5e-324, 0.1, math.Float64frombits(rng.Uint64())}
		return odd[rng.IntN(len(odd))]
	}
	s, t := promql.Series{Metric: labels.FromStrings("__name__", "x", "naïve", "\xff\x00", "z", strings.Repeat("z", rng.IntN(300)+1))}, -rng.Int64N(1<<53)
	for range samples {
		t += 1 + rng.Int64N(1<<rng.IntN(36))
		if rng.IntN(20) > 0 {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: number()})
			continue
		}
		s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: &histogram.FloatHistogram{
			CounterResetHint: histogram.CounterResetHint(rng.IntN(4)), Schema: rng.Int32N(60) - 53,
			ZeroThreshold: number(), ZeroCount: number(), Count: number(), Sum: number(), CustomValues: []float64{number()},
			PositiveSpans: []histogram.Span{{Offset: -3}, {Offset: 1, Length: 2}}, PositiveBuckets: []float64{number(), number()},
		}})
	}
	return s
}

func TestASeriesKeepsEveryBit(t *testing.T) {
	for seed, samples := range []int{0, 1, 2, 3, 50, 500, 3 * math.MaxUint16} {
		want := oddSeries(rand.New(rand.NewPCG(uint64(seed), 0)), samples)
		packed, err := decodeSeries(appendSeries(nil, want), new(labels.ScratchBuilder))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := packed.unpack(nil); err != nil || bits(got) != bits(want) {
			t.Errorf("a series of %d samples came back changed (%v)", samples, err)
		}
	}
}

var asked = []byte("the request")

func sampleReply() []byte {
	w, rng := httptest.NewRecorder(), rand.New(rand.NewPCG(1, 0))
	out := startReply(w, asked, func() bool { return false })
	out.sendSeries(oddSeries(rng, 40))
	out.sendHeartbeat()
	out.sendSeries(oddSeries(rng, 3))
	out.send(kindText, []byte("job"))
	out.sendJSON(kindAnnotation, annotation{Text: "mind"})
	out.send(kindEnd, nil)
	out.stop()
	return w.Body.Bytes()
}

func parse(data, request []byte) (*reply, error) {
	return readReply(bytes.NewReader(data), request, &room{client: new(Client)})
}

func TestOnlyAWholeReplyToThisRequestCounts(t *testing.T) {
	whole := sampleReply()
	if r, err := parse(whole, asked); err != nil || len(r.series) != 2 || len(r.texts) != 1 || len(r.annos) != 1 {
		t.Fatalf("got %+v, %v", r, err)
	}
	refused := func(what string, data, request []byte) {
		t.Helper()
		if r, err := parse(data, request); err == nil || r != nil {
			t.Fatalf("a reply %s was taken", what)
		}
	}
	refused("to another request", whole, []byte("another"))
	for i := range whole {
		refused(fmt.Sprint("cut at byte ", i), whole[:i], asked)
		for bit := range 8 {
			whole[i] ^= 1 << bit
			refused(fmt.Sprint("with a bit flipped in byte ", i), whole, asked)
			whole[i] ^= 1 << bit
		}
	}
	text := bytes.Index(whole, []byte("\x03\x00\x00\x00job")) - 1
	refused("that lacks a frame", slices.Delete(whole, text, text+headerSize+3+checksumSize), asked)
}

func TestRepliesAreBoundedEachAndTogether(t *testing.T) {
	var held Client
	read := func(r *room) error {
		_, err := readReply(bytes.NewReader(sampleReply()), asked, r)
		return err
	}
	full := make([]room, maxHeld/maxRoom)
	for i := range full {
		full[i].client = &held
		if err := full[i].take(maxRoom); err != nil {
			t.Fatal(err)
		}
	}
	if err := read(&full[0]); !errors.Is(err, errTooLarge) {
		t.Errorf("into a full room: %v", err)
	}
	if refused, ok := errors.AsType[*refusal.Error](read(&room{client: &held})); !ok || refused.Reason != refusal.Overloaded {
		t.Errorf("beside full rooms: %v", refused)
	}
	full[0].vacate()
	if err := read(&room{client: &held}); err != nil {
		t.Errorf("once one is vacated: %v", err)
	}
}

// The checksum would keep the fuzzer from the decoders, so its input is framed properly too.
func FuzzReply(f *testing.F) {
	f.Add(byte(kindHeartbeat), sampleReply())
	f.Add(byte(kindSeries), appendSeries(nil, oddSeries(rand.New(rand.NewPCG(2, 0)), 60)))
	f.Add(byte(kindAnnotation), []byte(`{"Text":"a","Detail":"b","Start":99}`))
	f.Add(byte(kindFailure), []byte(`{"Refusal":{"Reason":"overloaded"}}`))
	f.Fuzz(func(t *testing.T, k byte, payload []byte) {
		_, _ = parse(payload, asked)
		var sum checksum
		r, err := parse(sum.appendFrame(sum.appendFrame(nil, kind(k), payload), kindEnd, nil), nil)
		if err != nil {
			return
		}
		for _, n := range r.annos {
			n.SetQuery("up")
			_ = n.Error()
		}
		for _, packed := range r.series {
			s, err := packed.unpack(nil)
			if it := packed.Iterator(nil); (err == nil) != (it.Err() == nil) || err != nil && it.Next() != 0 {
				t.Fatalf("the iterator over %s says %v, not %v", s.Metric, it.Err(), err)
			}
		}
	})
}
