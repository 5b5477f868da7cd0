package batch

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/prometheus/prometheus/tsdb/tsdbutil"
)

var awkward = []float64{
	0, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), math.NaN(), math.Float64frombits(value.StaleNaN),
	math.MaxFloat64, math.SmallestNonzeroFloat64, 1<<53 - 1, -(1<<53 - 1), 1 << 53, 1 << 63, 0.30000000000000004, 1e-7,
}

func randomFloat(rng *rand.Rand) float64 {
	switch rng.IntN(3) {
	case 0:
		return awkward[rng.IntN(len(awkward))]
	case 1:
		return math.Float64frombits(rng.Uint64())
	default:
		return float64(int64(rng.Uint64())>>rng.IntN(64)) / math.Pow10(rng.IntN(9))
	}
}

func randomBatch(rng *rand.Rand) Batch {
	b := Batch{
		Producer: "host-" + strconv.Itoa(rng.IntN(100)), Kind: Kind(rng.IntN(int(Retire) + 1)),
		Epoch: rng.Uint64(), Seq: rng.Uint64(), Seal: int64(rng.Uint64()), Plan: rng.Uint64(), Since: Never,
	}
	times := []int64{1_800_000_000_000, 1_800_000_005_000, math.MinInt64, math.MaxInt64}
	for i := range rng.IntN(40) {
		var floats []promql.FPoint
		var histograms []promql.HPoint
		for _, t := range times[:[]int{1, 1, 1, 0, 2, 4}[rng.IntN(6)]] {
			floats = append(floats, promql.FPoint{T: t, F: randomFloat(rng)})
		}
		switch rng.IntN(30) {
		case 0:
			histograms = append(histograms, promql.HPoint{T: 7, H: tsdbutil.GenerateTestGaugeFloatHistogram(int64(i))})
		case 1:
			histograms = append(histograms, promql.HPoint{T: 7, H: tsdbutil.GenerateTestCustomBucketsFloatHistogram(int64(i))})
		}
		b.Samples.Add(labels.FromStrings("__name__", "parcels", "n", strconv.Itoa(i)), floats, histograms)
	}
	for i := range rng.Int64N(8) {
		b.Metadata = append(b.Metadata, Metadata{"parcels", "counter", "", strings.Repeat("help ", int(i)), ""})
		b.Lost = append(b.Lost, Span{Never, i})
		b.Partials = append(b.Partials, Partials{
			Step: -i, ViewList: bytes.Repeat([]byte("view"), 10*int(i)), Digest: rng.Uint64(), Rows: bytes.Repeat([]byte{1}, int(i)),
		})
	}
	return b
}

// listSamples writes a line for each sample, with the bits of its value.
func listSamples(t *testing.T, s *Samples) (lines []string) {
	t.Helper()
	sets, err := s.SeriesList.Decode()
	if err != nil || len(sets) != len(s.Ends) {
		t.Fatalf("the series list has %d sets for %d series: %v", len(sets), len(s.Ends), err)
	}
	for i, set := range sets {
		for at, to := s.Bounds(i); at < to; at++ {
			line := fmt.Sprintf("%s %d %x", set, s.Times[at], math.Float64bits(s.Floats[at]))
			if s.Histograms != nil && s.Histograms[at] != nil {
				line += fmt.Sprintf(" %v", *s.Histograms[at])
			}
			lines = append(lines, line)
		}
	}
	return lines
}

func TestEveryBatchSurvivesBitForBit(t *testing.T) {
	var got Batch // reused, so that anything left over from the batch before shows
	for seed := range uint64(2000) {
		want := randomBatch(rand.New(rand.NewPCG(seed, 0)))
		for i := range int64(seed % 3) {
			want.Exemplars = append(want.Exemplars, Exemplar{labels.FromStrings("a", "b"), labels.FromStrings([]string{"trace_id", "7"}[:2*i]...), 5 - 9*i, 0.25})
		}
		encoded := want.AppendTo([]byte("prefix"))[len("prefix"):]
		if err := got.Decode(encoded); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if g, w := listSamples(t, &got.Samples), listSamples(t, &want.Samples); !slices.Equal(g, w) {
			t.Fatalf("seed %d: samples are\n%v, want\n%v", seed, g, w)
		}
		if got.Samples.Digest != want.Samples.SeriesList.Digest() {
			t.Fatalf("seed %d: the digest was not filled in", seed)
		}
		rest := got
		rest.Samples, want.Samples = Samples{}, Samples{}
		if g, w := fmt.Sprint(rest), fmt.Sprint(want); g != w {
			t.Fatalf("seed %d: got\n%s, want\n%s", seed, g, w)
		}
		if producer, err := ProducerOf(encoded); producer != want.Producer || err != nil {
			t.Fatalf("seed %d: ProducerOf = %q, %v", seed, producer, err)
		}
	}
}

// Logs and spools hold these bytes. If this fails, the format has changed and needs a new version.
func TestTheFormatIsStable(t *testing.T) {
	b := Batch{Producer: "h", Kind: Sequenced, Epoch: 2, Seq: 3, Seal: 5000, Plan: 7, Lost: []Span{{1, 2}}}
	b.Samples.Add(labels.FromStrings("a", "b"), []promql.FPoint{{T: 1000, F: 1.5}, {T: 2000, F: math.Inf(1)}}, nil)
	const first = "01016802020385998b0ccb85a58f171c330879dda51a000501016101620102d00fd00f00f10107000000000000f07f000000904e01020407000000"
	const second = "0201680202030085998b0ccb85a58f171c330879dda51a000501016101620102d00fd00f00f10107000000000000f07f000000904e01020400070000020101"
	const third = "0301680202030085998b0ccb85a58f171c330879dda51a000501016101620102d00fd00f00f10107000000000000f07f000000904e01020400070000"
	const fifth = "0501680202030085998b0ccb85a58f171c330879dda51a000501016101620102d00fd00f00f10107000000000000f07f000000904e0102040007000000000000"
	want := fmt.Sprintf("%x", b.AppendTo(nil))
	for _, earlier := range []string{first, second, third, fifth} {
		var old Batch
		if encoded, _ := hex.DecodeString(earlier); old.Decode(encoded) != nil || fmt.Sprintf("%x", old.AppendTo(nil)) != want {
			t.Errorf("version %s is read as %+v", earlier[:2], old)
		}
	}
	if sixth := "060168020000" + fifth[8:]; want != sixth {
		t.Fatalf("encoded as %s, want %s", want, sixth)
	}
}

func TestTheFlagsOfAnOlderBatchAreRead(t *testing.T) {
	const rest = "0085998b0ccb85a58f171c330879dda51a000501016101620102d00fd00f00f10107000000000000f07f000000904e01020400070000"
	f := func(kindEpochSeq string, confine bool, want string) {
		t.Helper()
		encoded, _ := hex.DecodeString("030168" + kindEpochSeq + rest)
		if confine {
			Confine(encoded)
		}
		var b Batch
		for range 2 { // The second time, it is in the current version.
			err := b.Decode(encoded)
			if got := fmt.Sprint(b.Kind, b.HAReplica, b.Epoch+b.Seq, b.Imported, b.Confined, b.Partial); got != want || err != nil {
				t.Errorf("%x is read as %s, %v; want %s", encoded, got, err, want)
			}
			encoded = b.AppendTo(nil)
		}
	}
	f("000000", false, "0 0 0 false false false")
	f("000000", true, "0 0 0 false true false")
	f("05090100", false, "0 9 0 false true false")
	f("060000", false, "0 0 0 true false false")
	f("030001", true, "3 0 0 false false true")
}

func TestAnOlderCollectorGetsVerdictsThatItCanRead(t *testing.T) {
	verdicts := []Verdict{{Outcome: Saved, Epoch: 2, Seq: 3, PlanTag: 4, FailsElsewhere: true}}
	const want = "\x02\x01\x01\x02\x03\x00\x04\x39 (another sender finds a target of this producer failing)"
	if got := AppendVerdictsFor(5, nil, verdicts); string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
	for _, encoded := range [][]byte{[]byte(want), AppendVerdicts(nil, verdicts)} {
		if got, err := DecodeVerdicts(encoded); !slices.Equal(got, verdicts) {
			t.Errorf("%q is read as %v, %v", encoded, got, err)
		}
	}
}

func TestACutShortBatchIsRefused(t *testing.T) {
	b := randomBatch(rand.New(rand.NewPCG(3, 0)))
	encoded := b.AppendTo(nil)
	for n := range encoded {
		if b.Decode(encoded[:n]) == nil {
			t.Fatalf("the first %d of %d bytes were accepted", n, len(encoded))
		}
	}
	if b.Decode(append(encoded, 0)) == nil {
		t.Fatal("a trailing byte was accepted")
	}
}

func TestADigestMustMatchItsSeriesList(t *testing.T) {
	b := scrape(1)
	b.Samples.Digest = Digest{1}
	if err := new(Batch).Decode(b.AppendTo(nil)); err == nil {
		t.Fatal("a wrong digest was accepted")
	}
}

func TestBombsAllocateLittle(t *testing.T) {
	header := append([]byte{version, 0, byte(Push), 0, 0}, make([]byte, len(Digest{}))...)
	zeros := compressor.EncodeAll(make([]byte, 8*maxInflated), nil)
	padding := make([]byte, 50_000)
	for name, rest := range map[string][]byte{
		"a block that admits its size": appendBytes(appendCount(nil, 8*maxInflated), zeros),
		"a block that hides its size":  appendBytes(appendCount(nil, 1000), zeros),
		"many series of many samples":  append(appendCount(appendCount([]byte{0, 0}, 40_000), 40_000), padding...),
		"endless empty series":         append(binary.AppendUvarint([]byte{0, 0}, 1<<40), padding...),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := new(Batch).Decode(slices.Concat(header, rest))
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > maxInflated {
			t.Errorf("%s: allocated %d bytes, err = %v", name, allocated, err)
		}
	}
}

func TestSeriesListsAreValidated(t *testing.T) {
	for name, seriesList := range map[string]string{
		"no labels":     "\x00",
		"out of order":  "\x02\x01b\x01x\x01a\x01x",
		"repeated name": "\x02\x01a\x01x\x01a\x01y",
		"empty name":    "\x01\x00\x01x",
		"empty value":   "\x01\x01a\x00",
		"not UTF-8":     "\x01\x01a\x01\xff",
		"cut short":     "\x02\x01a\x01x",
	} {
		if sets, err := SeriesList(seriesList).Decode(); err == nil {
			t.Errorf("%s: decoded as %v", name, sets)
		}
	}
}

func TestHalvesKeepEverySampleInOrder(t *testing.T) {
	for seed := range uint64(500) {
		whole := randomBatch(rand.New(rand.NewPCG(seed, 0))).Samples
		if len(whole.Times) < 2 {
			continue
		}
		first, second := whole.Halves()
		got := append(listSamples(t, &first), listSamples(t, &second)...)
		if !slices.Equal(got, listSamples(t, &whole)) || len(first.Times) != len(whole.Times)/2 {
			t.Fatalf("seed %d: the halves hold %v", seed, got)
		}
	}
}

func TestRequestsAndVerdictsSurvive(t *testing.T) {
	batches := [][]byte{new(Batch).AppendTo(nil), scrape(1).AppendTo(nil)}
	body := AppendRequest(AppendRequest(nil, batches[:1]), batches[1:])
	if got, err := SplitRequest(body); err != nil || !reflect.DeepEqual(got, batches) {
		t.Errorf("SplitRequest returned %d batches, %v", len(got), err)
	}
	for _, bad := range [][]byte{body[:len(body)-1], AppendRequest(nil, [][]byte{make([]byte, MaxBytes+1)})} {
		if _, err := SplitRequest(bad); err == nil {
			t.Errorf("a bad request of %d bytes was accepted", len(bad))
		}
	}
	verdicts := []Verdict{{Outcome: Unknown}, {Saved, 1, 2, 3, NewSampleSet([]int{9, 0, 2}), "too old", math.MaxUint64, true, false, true, 0}, {Outcome: Saved, Ambiguous: true}}
	if got, err := DecodeVerdicts(AppendVerdicts(nil, verdicts)); err != nil || !slices.Equal(got, verdicts) {
		t.Errorf("DecodeVerdicts = %v, %v", got, err)
	}
}

func TestACollectorOfFormat7IsNotToldWhichSamplesWereRefused(t *testing.T) {
	got := AppendVerdictsFor(7, nil, []Verdict{{Outcome: Saved, Refused: 1, RefusedAt: NewSampleSet([]int{3})}})
	if want := "\x06\x01\x01\x00\x00\x01\x00\x00\x00"; string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(20) {
		b := randomBatch(rand.New(rand.NewPCG(seed, 0)))
		f.Add(b.AppendTo(nil))
		f.Add([]byte(b.Samples.SeriesList))
		b.Samples.SeriesList = nil // which no mutation would survive, because of the digest
		f.Add(b.AppendTo(nil))
		b.Samples.Sublists = []Sublist{{Digest: Digest{1}, From: 3, Count: uint32(len(b.Samples.Ends))}}
		b.Samples.Digest = Digest{}
		f.Add(b.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = SeriesList(data).Decode()
		_, _ = SplitRequest(data)
		_, _ = DecodeVerdicts(data)
		var b, again Batch
		if b.Decode(data) != nil {
			return
		}
		s := b.Samples
		if len(s.Floats) != len(s.Times) || !slices.IsSorted(s.Ends) || int(slices.Max(append(s.Ends, 0))) != len(s.Times) {
			t.Fatalf("the columns disagree: ends %v, %d times, %d floats", s.Ends, len(s.Times), len(s.Floats))
		}
		encoded := b.AppendTo(nil)
		if err := again.Decode(encoded); err != nil || !bytes.Equal(again.AppendTo(nil), encoded) {
			t.Fatalf("what was decoded does not survive being encoded: %v", err)
		}
	})
}

// scrape is a host's 225 series: whole counters, and gauges with three decimals.
func scrape(samples int) *Batch {
	rng, b := rand.New(rand.NewPCG(1, 0)), &Batch{Producer: "host-17"}
	for i := range 225 {
		var points []promql.FPoint
		counter := rng.Float64() * 1e6
		for n := range int64(samples) {
			counter += rng.Float64() * 50
			points = append(points, promql.FPoint{T: 1_800_000_000_000 + 6000*n, F: math.Round(counter)})
			if i%5 == 0 {
				points[n].F = float64(rng.IntN(100_000)) / 1000
			}
		}
		b.Samples.Add(labels.FromStrings("__name__", fmt.Sprint("parcel_scans_total_", i/15), "depot", "d7",
			"instance", b.Producer, "job", "scanner", "route", fmt.Sprint("/route/", i%15)), points, nil)
	}
	return b
}

func BenchmarkCodec(b *testing.B) {
	for _, c := range []struct {
		name       string
		samples    int
		seriesList bool
	}{{"scrape", 1, false}, {"scrape with series list", 1, true}, {"history", 20, false}} {
		in := scrape(c.samples)
		in.Samples.Digest = in.Samples.SeriesList.Digest()
		if !c.seriesList {
			in.Samples.SeriesList = nil
		}
		encoded := in.AppendTo(nil)
		b.Run("encode/"+c.name, func(b *testing.B) {
			for b.Loop() {
				encoded = in.AppendTo(encoded[:0])
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
			b.ReportMetric(float64(len(in.Samples.SeriesList)), "series-list-bytes")
		})
		b.Run("decode/"+c.name, func(b *testing.B) {
			var out Batch
			for b.Loop() {
				if err := out.Decode(encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
