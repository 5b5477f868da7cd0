package receive

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
)

const recently = 1_800_000_000_000

func labelField(name, value string) []byte { return appendLabel(nil, name, value) }

func sampleField(t int64, v float64) []byte {
	wire, _ := (&prompb.Sample{Timestamp: t, Value: v}).Marshal()
	return appendField(nil, 2, wire)
}

// trickySeries mostly makes a usual one. The others look usual from their ends. There are so few that pieces recur.
func trickySeries(random *rand.Rand, host int, t int64) []byte {
	fields := [][]byte{
		labelField("__name__", fmt.Sprint("m", random.IntN(2))),
		labelField("instance", fmt.Sprint(host)),
		sampleField(t, []float64{0, 1.5, math.Float64frombits(0x0712 << 48)}[random.IntN(3)]),
	}
	switch random.IntN(40) {
	case 0:
		fields = slices.Insert(fields, random.IntN(3), sampleField(recently, 7))
	case 1:
		fields[2] = appendField(nil, 15, fields[2]) // The sample is only the end of an unknown field.
	case 2:
		fields = slices.Insert(fields, 1, labelField("__replica__", "b"))
	case 3:
		fields = slices.Insert(fields, 2, labelField("long", strings.Repeat("x", 200)))
	case 4:
		fields[2] = sampleField(t%1000, 2)
	}
	return slices.Concat(fields...)
}

// samplesIn lists a decoded push's samples, each with the producer and sender of its piece.
func samplesIn(p *push) (all []string) {
	for _, g := range p.pieces {
		for _, s := range g.series {
			set, _ := p.parser.parse(s.wire)
			for n := s.from; n < s.to; n++ {
				all = append(all, fmt.Sprintln(g.producer, g.sender, set, p.samples.Times[n], p.samples.Floats[n]))
			}
		}
	}
	slices.Sort(all)
	return all
}

func samplesByPrometheus(t *testing.T, wire []byte) (all []string) {
	var request prompb.WriteRequest
	if err := request.Unmarshal(wire); err != nil {
		t.Fatal(err)
	}
	for _, s := range request.Timeseries {
		set := s.ToLabels(new(labels.ScratchBuilder), nil)
		saved := labels.NewBuilder(set).Del("__replica__").Labels()
		for _, one := range s.Samples {
			all = append(all, fmt.Sprintln(set.Get("instance"), set.Get("__replica__"), saved, one.Timestamp, one.Value))
		}
	}
	slices.Sort(all)
	return all
}

func TestNoWrongGuessOfSkimmingIsKept(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	p := &push{lists: newSeriesLists()}
	outcomes := map[uint8]int{}
	for range 5000 {
		var wire []byte
		for range 1 + random.IntN(3) {
			host, at := random.IntN(2), recently+random.Int64N(2)
			for range 1 + random.IntN(5) {
				wire = appendField(wire, 1, trickySeries(random, host, at))
			}
		}
		p.reset("instance", defaults)
		p.skimPauses = skimPauses{}
		if err := decodeRemoteWrite1(p, snappy.Encode(nil, wire)); err != nil {
			t.Fatal(err)
		}
		if got, want := samplesIn(p), samplesByPrometheus(t, wire); !slices.Equal(got, want) {
			t.Fatalf("%x gives\n%sand Prometheus reads\n%s", wire, got, want)
		}
		for _, g := range p.pieces {
			p.lists.remember(g.fingerprint, [16]byte{1})
		}
		outcomes[*p.skimPauses.of(p.origin)]++
	}
	if outcomes[0] < 2500 || outcomes[pushesInPause] < 250 {
		t.Errorf("%d pushes were skimmed, and %d decoded again", outcomes[0], outcomes[pushesInPause])
	}
}

func TestPiecesThatBorrowKeepTheirSeriesInPushesOfAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	p := &push{lists: newSeriesLists()}
	for round := range 12 {
		var wire []byte
		for at, size := int64(recently), random.IntN(3*mostLent); size > 0; at++ {
			host := labelField("instance", fmt.Sprint(random.IntN(100))) // Many come twice.
			for range 1 + random.IntN(1<<random.IntN(10)) {
				size--
				when := at
				if random.IntN(200) == 0 {
					when = 1 // It is not skimmed.
				}
				wire = appendField(wire, 1, slices.Concat(labelField("__name__", fmt.Sprint("m", size)), host, sampleField(when, float64(round))))
			}
		}
		p.reset("instance", defaults)
		if err := decodeRemoteWrite1(p, snappy.Encode(nil, wire)); err != nil || *p.skimPauses.of(p.origin) > 0 {
			t.Fatalf("push %d was not skimmed: %v", round, err)
		}
		if !slices.Equal(samplesIn(p), samplesByPrometheus(t, wire)) {
			t.Fatalf("push %d has other samples than Prometheus reads", round)
		}
	}
}

func TestHostsThatShareATimestampAndAreMixedKeepTheirOwnSamples(t *testing.T) {
	l, g := newLedger(t)
	want := map[string]float64{}
	for at := int64(recently); at < recently+3*pushesInPause; at++ {
		var request []prompb.TimeSeries
		for i, host := range "aaabaaaccc" {
			pairs := []string{"__name__", fmt.Sprint("m", i), "instance", string(host)}
			request = append(request, sample(at, float64(i), pairs...))
			want[fmt.Sprint(labels.FromStrings(pairs...), at)] = float64(i)
		}
		g.write(http.StatusNoContent, "", request...)
	}
	if !maps.Equal(l.samples, want) || l.listed != 3 {
		t.Errorf("%d of %d samples arrived, with %d lists", len(l.samples), len(want), l.listed)
	}
}
