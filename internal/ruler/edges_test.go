package ruler

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// An upstream is a Prometheus that scrapes some targets, records r, and pushes.
type upstream struct {
	address     uint32
	replica     batch.HAReplica
	external    labels.Label
	scrapes     string
	records     string // the expression of r, if it has that rule
	onlyResults bool
}

// requests returns what it pushes at a time, with a batch for each series.
func (u upstream) requests(t *testing.T) func(at int64) []batch.Batch {
	own := querytest.New(t, 1, epoch)
	sends := querytest.Series(t, 0, 0, u.scrapes)
	for range 8 {
		own.Advance(5 * time.Second)
		own.Push(querytest.Series(t, own.Now(), 0, u.scrapes)...)
	}
	if u.onlyResults {
		sends = nil
	}
	if u.records != "" {
		a, err := own.Ask(`label_replace(`+u.records+`, "__name__", "r", "", "")`, querytest.At(own.Now()))
		if err != nil {
			t.Fatal(err)
		}
		sends = append(sends, engine.ToMatrix(a.Value)...)
	}
	return func(at int64) (all []batch.Batch) {
		for _, s := range sends {
			name := labels.NewBuilder(s.Metric).Set(u.external.Name, u.external.Value).Labels()
			b := batch.Batch{Producer: name.Get("instance"), Kind: batch.Push, Origin: u.address, HAReplica: u.replica}
			b.Samples.Add(name, []promql.FPoint{{T: at, F: s.Floats[0].F}}, nil)
			all = append(all, b)
		}
		return all
	}
}

// watchUpstreams returns all that the cluster has received, and the alerts that have fired. It restarts just before they are loaded.
func watchUpstreams(t *testing.T, records string, world ...upstream) (received []byte, fired string) {
	d := newDesk(t, epoch)
	var senders []func(int64) []batch.Batch
	for _, u := range world {
		senders = append(senders, u.requests(t))
	}
	for turn := range 40 {
		d.Advance(5 * time.Second)
		for _, requests := range senders {
			for _, b := range requests(d.Now()) {
				received = b.AppendTo(received)
				d.Send(&b)
			}
		}
		if turn == 20 {
			d.Restart()
			d.load("rules", `groups: [{name: g, rules: [{record: r, expr: `+records+`}, {alert: High, expr: r > 10}, {alert: Selected, expr: 'r{region="eu"} > 10'}]}]`)
		}
		d.catchUp()
	}
	names := map[string]bool{}
	for _, page := range d.told {
		names[strings.Fields(page)[1]] = true
	}
	return received, strings.Join(slices.Sorted(maps.Keys(names)), " ")
}

var (
	inEurope = labels.Label{Name: "region", Value: "eu"}
	atHQ     = labels.Label{Name: "site", Value: "hq"}
)

func TestAnEdgeThatSharesTheLabelsOfARulesInputsPages(t *testing.T) {
	t.Parallel()
	hq := upstream{address: 1, external: atHQ, scrapes: `x{instance="h",region="eu"} 5`}
	hqWithTheRule, pair := hq, hq
	hqWithTheRule.records = `sum(x)`
	pair.address = 3
	pair.replica = 8
	edge := upstream{address: 3, external: inEurope, scrapes: `x{instance="e"} 40`, records: `sum(x)`, onlyResults: true}
	for _, inputs := range []upstream{hq, hqWithTheRule, pair} {
		if _, fired := watchUpstreams(t, `sum(x)`, inputs, edge); fired != "High Selected" {
			t.Errorf("beside %+v, %q fired", inputs, fired)
		}
	}
}

// In one world an edge has other hosts, and all pushes come through a proxy that hides its clients. In the other, one Prometheus
// is being replaced, and still has the rule as it was before somebody corrected it. Its result must not page.
func TestAnEdgeBehindTheProxyOfARulesInputsIsIgnoredLikeACopy(t *testing.T) {
	t.Parallel()
	const proxy = 7
	edge := upstream{address: proxy, external: inEurope, scrapes: "x{instance='e1'} 15\nx{instance='e2'} 25", records: `sum(x)`, onlyResults: true}
	for records, worlds := range map[string][2][]upstream{
		`sum(x)`: {
			{{address: proxy, external: atHQ, scrapes: `x{instance="h",region="eu"} 5`}, edge},
			{{address: proxy, external: inEurope, scrapes: `x{instance="h",site="hq"} 5`, records: `8 * sum(x)`}},
		},
		`vector(5)`: { // It has no inputs, so no address could decide it.
			{edge},
			{{address: proxy, external: inEurope, scrapes: `y{instance="h"} 1`, records: `vector(40)`, onlyResults: true}},
		},
	} {
		withEdge, fired := watchUpstreams(t, records, worlds[0]...)
		withCopy, _ := watchUpstreams(t, records, worlds[1]...)
		if !bytes.Equal(withEdge, withCopy) {
			t.Errorf("for %s the two worlds send different bytes", records)
		}
		if fired != "Selected" {
			t.Errorf("for %s, %q fired; want only the rule that selects the edge by its label", records, fired)
		}
	}
}
