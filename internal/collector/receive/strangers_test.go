package receive

import (
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/pushtest"
)

func TestAGatewayThatTakesOverSendsOnlyTheLabelsThatShardsLack(t *testing.T) {
	const hosts, series = 2 * leastOffered, 5
	g := newGateway(t)
	turn := 0
	// push returns how many batches went without labels, and how many with.
	push := func(firstHost int) (without, with int) {
		t.Helper()
		var all []prompb.TimeSeries
		for host := range hosts {
			all = append(all, pushtest.Scrape{Host: firstHost + host, Turn: turn, Time: g.now - 10_000 + 1000*int64(turn)}.Series()[:series]...)
		}
		turn++
		before := len(g.cluster.Admitted())
		written := g.post(RemoteWritePath, pushtest.AsRemoteWrite2(all), http.StatusNoContent, "", "Content-Type", version2Type)
		if got := written.Get("X-Prometheus-Remote-Write-Samples-Written"); got != "80" {
			t.Errorf("%s samples are written", got)
		}
		for _, a := range g.cluster.Admitted()[before:] {
			if a.Samples.SeriesList == nil {
				without++
			} else {
				with++
			}
		}
		return without, with
	}
	expect := func(when string, firstHost, wantWithout, wantWith int) {
		t.Helper()
		if without, with := push(firstHost); without != wantWithout || with != wantWith {
			t.Errorf("%s, %d batches had no labels and %d had; want %d and %d", when, without, with, wantWithout, wantWith)
		}
	}
	expect("at first", 0, hosts-2, hosts) // The first and the last piece may be cut, and are never offered.
	expect("once an offer has failed", 100, 0, hosts)
	g.handler = Handler(g.cluster, defaults)
	expect("at another gateway, with three new hosts", 3, hosts-2, 2+2)
	expect("from then on", 3, hosts, 0)

	samples := 0
	for _, s := range g.cluster.Saved() {
		samples += len(s.Floats)
	}
	if samples != turn*hosts*series {
		t.Errorf("%d samples are saved, want %d", samples, turn*hosts*series)
	}
}

func FuzzUsualLabelsAreCheckedLikeAny(f *testing.F) {
	for _, pairs := range [][]string{
		{"__name__", "x", "instance", "a", "job", "é"},
		{"__name__", "x", "__replica__", "prometheus-k8s-shard-1-0", "instance", "a"},
		{"__name__", "x", "job", "j", "prometheus_replica", "prometheus-k8s-shard-1-0"},
		{"__name__", "x", "b", "1", "a", "2"},
		{"__name__", "x", "a", "1", "a", "2"},
		{"__name__", "x", "a", "", "b", "\xc3", "\xa9", "1"},
		{"", "1", "__name__", "x"},
		{"job", "j"},
	} {
		var wire []byte
		for pair := range slices.Chunk(pairs, 2) {
			wire = appendLabel(wire, pair[0], pair[1])
		}
		f.Add(wire)
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		usual, plain := labelParser{drop: DefaultReplicaLabels}, labelParser{drop: DefaultReplicaLabels}
		if !usual.listIfUsual(wire) {
			return
		}
		want, err := plain.checkAny(wire, "")
		if err != nil || !reflect.DeepEqual(usual.list, want) {
			t.Errorf("got %q, want %q, %v", usual.list, want, err)
		}
	})
}

func TestOnlyTheReplicaWhoseListIsLackedIsSentAgain(t *testing.T) {
	g := newGateway(t)
	all := pushtest.Scrape{Time: g.now, Replica: "a"}.Series()[:1] // It comes with its labels, as the first piece.
	for host := range leastOffered {
		all = append(all, pushtest.Scrape{Host: host, Time: g.now, Replica: "b"}.Series()[:2]...)
	}
	written := g.post(RemoteWritePath, pushtest.AsRemoteWrite2(all), http.StatusNoContent, "", "Content-Type", version2Type)
	if got := written.Get("X-Prometheus-Remote-Write-Samples-Written"); got != strconv.Itoa(len(all)) {
		t.Errorf("%s of %d samples are written", got, len(all))
	}
}
