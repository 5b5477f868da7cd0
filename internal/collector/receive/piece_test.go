package receive

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"vouch/internal/collector/pushtest"
	"vouch/internal/wire/batch"
)

const version2Type = protobufType + ";proto=io.prometheus.write.v2.Request"

// A ledger is a cluster that only notes what it is sent. As a shard does, it asks for a series list that it lacks.
type ledger struct {
	lists    map[batch.Digest][]labels.Labels
	listed   int                // batches that came with their lists
	samples  map[string]float64 // by series and time
	metadata []batch.Metadata
}

func newLedger(t *testing.T) (*ledger, *gateway) {
	l := &ledger{lists: map[batch.Digest][]labels.Labels{}, samples: map[string]float64{}}
	cluster := clusterFunc(func(encoded [][]byte) (verdicts []batch.Verdict, _ error) {
		for _, one := range encoded {
			var b batch.Batch
			if err := b.Decode(one); err != nil {
				return nil, err
			}
			verdicts = append(verdicts, batch.Verdict{Outcome: l.take(&b)})
		}
		return verdicts, nil
	})
	return l, &gateway{T: t, handler: Handler(cluster, defaults)}
}

func (l *ledger) take(b *batch.Batch) batch.Outcome {
	s := &b.Samples
	if len(s.SeriesList) > 0 {
		l.lists[s.Digest], _ = s.SeriesList.Decode()
		l.listed++
	}
	if len(l.lists[s.Digest]) != len(s.Ends) {
		return batch.UnknownSeriesList
	}
	for i, name := range l.lists[s.Digest] {
		for n, end := s.Bounds(i); n < end; n++ {
			l.samples[fmt.Sprint(name, s.Times[n])] = s.Floats[n]
		}
	}
	l.metadata = append(l.metadata, b.Metadata...)
	return batch.Saved
}

// There are so few series that most pieces recur, among others that differ only in order, repeats or spelling.
func TestEverySampleReachesItsOwnSeriesHoweverPiecesRecur(t *testing.T) {
	l, g := newLedger(t)
	random := rand.New(rand.NewPCG(1, 0))
	want := map[string]float64{}
	for range 3000 {
		var request []prompb.TimeSeries
		for range 1 + random.IntN(8) {
			at := int64(len(want) + 1)
			pairs := []string{"__name__", "m", "a", fmt.Sprint(random.IntN(2)), "b", fmt.Sprint(random.IntN(2)), "instance", fmt.Sprint(random.IntN(2))}
			s := sample(at, float64(at), pairs...)
			if random.IntN(10) == 0 {
				slices.Reverse(s.Labels)
			}
			request = append(request, s)
			want[fmt.Sprint(labels.FromStrings(pairs...), at)] = float64(at)
		}
		if random.IntN(2) == 0 {
			g.write(http.StatusNoContent, "", request...)
		} else {
			g.post(RemoteWritePath, pushtest.AsRemoteWrite2(request), http.StatusNoContent, "", "Content-Type", version2Type)
		}
		if random.IntN(300) == 0 {
			clear(l.lists)
		}
	}
	if !maps.Equal(l.samples, want) {
		t.Errorf("the %d samples that arrived differ from the %d that were sent", len(l.samples), len(want))
	}
}

func TestABacklogOfKnownPiecesNeedsNoLabels(t *testing.T) {
	l, g := newLedger(t)
	scrape := func(at int64, host string) []prompb.TimeSeries {
		return []prompb.TimeSeries{sample(at, 1, "__name__", "a", "instance", host), sample(at, 2, "__name__", "b", "instance", host)}
	}
	g.write(http.StatusNoContent, "", slices.Concat(scrape(1, "x"), scrape(1, "y"))...)
	g.write(http.StatusNoContent, "", slices.Concat(scrape(2, "y"), scrape(2, "x"), scrape(3, "y"), scrape(3, "x"), scrape(4, "y")[:1])...)
	if l.listed != 2 || len(l.samples) != 13 {
		t.Errorf("%d samples came, with %d lists", len(l.samples), l.listed)
	}
}

func TestMetadataIsSentWhenItChangesAndElseEveryFewMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, g := newLedger(t)
		push := func(help string) {
			g.post(RemoteWritePath, compress(&writev2.Request{Symbols: []string{"", "__name__", "m", help}, Timeseries: []writev2.TimeSeries{
				{LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: time.Now().UnixMilli()}}, Metadata: writev2.Metadata{HelpRef: 3}},
			}}), http.StatusNoContent, "", "Content-Type", version2Type)
			time.Sleep(15 * time.Second)
		}
		for range 4 * 25 {
			push("old")
		}
		if n := len(l.metadata); n < 3 || n > 4 {
			t.Errorf("it was sent %d times in 25 minutes", n)
		}
		push("new")
		if got := l.metadata[len(l.metadata)-1].Help; got != "new" {
			t.Errorf("the help is %q", got)
		}
	})
}

func TestListsAreKeptWhileTheyRecurAndTheirMemoryIsFreedAfterwards(t *testing.T) {
	lists, pieces := newSeriesLists(), make([]piece, 10_000)
	digestOf := func(i int) batch.Digest { return batch.Digest{1, byte(i), byte(i >> 8)} }
	for i := range pieces {
		pieces[i].fingerprint = rand.Uint64()
		lists.remember(pieces[i].fingerprint, digestOf(i))
	}
	const recurring = 1000
	for generation := range int64(3) {
		lists.age((generation + 1) * 2 * listsLife)
		lists.recognize(pieces[:recurring])
	}
	lists.recognize(pieces)
	for i, g := range pieces {
		if i < recurring && g.digest != digestOf(i) || i >= recurring && g.isKnown() {
			t.Fatalf("list %d has the digest %x", i, g.digest)
		}
	}
	if len(lists.slots) > 2*recurring {
		t.Errorf("the table has %d slots", len(lists.slots))
	}
}
