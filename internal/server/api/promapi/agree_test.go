package promapi

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// newRandomSite has hosts that go dark, a Prometheus that sends some copies, an edge that sends only results, and results with no rule's labels.
func newRandomSite(t *testing.T, rng *rand.Rand) site {
	s := site{Rig: querytest.New(t, 1+rng.IntN(3), querytest.Epoch), t: t}
	s.load(`{record: total, expr: 'sum by (depot) (last_over_time(load[20s]))'}, {record: 'twice', expr: 2 * total}, {record: 'host:load', expr: 'max by (instance, depot) (load)'}`)
	const depots, rounds = 12, 14
	var sent strings.Builder
	for d := range depots {
		for _, name := range []string{"total", "twice"} {
			for _, mark := range []string{",site='north'", ",site='edge'", ""} {
				if rng.IntN(8) == 0 {
					fmt.Fprintf(&sent, "%s{depot='d%d'%s} %d\n", name, d, mark, 1000+rng.IntN(100))
				}
			}
		}
	}
	sent.WriteString("total{depot='far',site='edge'} 7\n")
	darkFrom := map[int]int{}
	for range rng.IntN(3) {
		first, round := rng.IntN(3*depots), 3+rng.IntN(6)
		for h := range 1 + rng.IntN(2) {
			darkFrom[first+h] = round
		}
	}
	for round := range rounds {
		var text strings.Builder
		for h := range 3 * depots {
			if from, goes := darkFrom[h]; !goes || round < from {
				fmt.Fprintf(&text, "load{instance='h%d',depot='d%d',site='north'} %d\n", h, h/3, rng.IntN(100))
			}
		}
		s.Advance(15 * time.Second)
		s.Push(querytest.Series(t, s.Now(), 0, text.String()+sent.String())...)
	}
	return s
}

// recorded has the newest values of the recorded names, by their series.
type recorded map[string]float64

func (r recorded) add(series labels.Labels, v float64) {
	if series.Get("__name__") != "load" && !strings.HasPrefix(series.Get("__name__"), "vouch_") && !value.IsStaleNaN(v) {
		r[series.WithoutEmpty().String()] += v // One that comes twice differs.
	}
}

func (s site) asked(match string) (_ recorded, withholds bool, _ error) {
	a, err := s.Ask(match, querytest.At(s.Now()))
	all := recorded{}
	if err == nil {
		for _, series := range engine.ToMatrix(a.Value) {
			all.add(series.Metric, series.Floats[0].F)
		}
	}
	return all, a.Certificate.WithheldCount > 0, err
}

func (s site) scraped(match string) (recorded, error) {
	page, err := s.federate(match)
	all := recorded{}
	for line := range strings.Lines(page) {
		if !strings.HasPrefix(line, "#") {
			fields := strings.Fields(line)
			v, _ := strconv.ParseFloat(fields[1], 64)
			all.add(querytest.Series(s.t, 0, 0, fields[0]+" 0")[0].Metric, v)
		}
	}
	return all, err
}

func (s site) readRemotely(params string, matchers []*labels.Matcher) (recorded, error) {
	q := &prompb.Query{StartTimestampMs: s.Now() - 60_000, EndTimestampMs: s.Now()}
	for _, m := range matchers {
		q.Matchers = append(q.Matchers, &prompb.LabelMatcher{Type: prompb.LabelMatcher_Type(m.Type), Name: m.Name, Value: m.Value})
	}
	reply, _, err := readFrom(s.t, s.Rig, params, q)
	all := recorded{}
	for i := 0; err == nil && i < len(reply.Results[0].Timeseries); i++ {
		series := reply.Results[0].Timeseries[i]
		all.add(series.ToLabels(new(labels.ScratchBuilder), nil), series.Samples[len(series.Samples)-1].Value)
	}
	return all, err
}

// exported streams everything, as an export does.
func (s site) exported() (recorded, error) {
	series, err := streamFrom(s.t.Context(), s.Rig, "withheld=omit", batch.Span{From: querytest.Epoch, To: s.Now()}, func() {})
	all := recorded{}
	for _, one := range series {
		all.add(one.Metric, one.Floats[len(one.Floats)-1].F)
	}
	return all, err
}

// A way out may refuse for the hosts that are dark. What it gives is what a query has.
func TestEveryWayOutAgreesWithAQuery(t *testing.T) {
	const everything = `{__name__!=""}`
	given := map[string]int{}
	for seed := range uint64(12) {
		s := newRandomSite(t, rand.New(rand.NewPCG(seed, 0)))
		for _, match := range []string{everything, `total`, `twice`, `host:load`, `{__name__=~"t.*"}`, `{depot=~"d[0-5]"}`, `{site="edge"}`, `total{site="north"}`} {
			want, withholds, err := s.asked(match)
			if err != nil {
				t.Fatalf("seed %d: %s: %v", seed, match, err)
			}
			matchers, _ := engine.ParseSelector(match)
			ways := map[string]func() (recorded, error){
				"/federate":                 func() (recorded, error) { return s.scraped(match) },
				"remote read":               func() (recorded, error) { return s.readRemotely("", matchers) },
				"a read that takes any gap": func() (recorded, error) { return s.readRemotely("min_coverage=0&withheld=omit", matchers) },
			}
			if match == everything {
				ways["an export"] = s.exported
			}
			for way, ask := range ways {
				got, err := ask()
				if withholds && engine.TakesAnyName(matchers) { // A query withholds by labels, and so also the edge's own result for a dark depot.
					maps.DeleteFunc(got, func(series string, _ float64) bool {
						_, isShown := want[series]
						return !isShown && strings.Contains(series, "edge")
					})
				}
				if mayRefuse := way == "/federate" || way == "remote read"; mayRefuse && err != nil && call.Classify(err).Refused == refusal.Incomplete {
					continue
				}
				given[way]++
				if err != nil || !maps.Equal(got, want) {
					t.Errorf("seed %d: %s of %s has %v, and lacks %v (%v)", seed, way, match, beyond(got, want), beyond(want, got), err)
				}
			}
		}
	}
	if len(given) < 4 {
		t.Errorf("only these gave anything: %v", given)
	}
}

func beyond(a, b recorded) recorded {
	a = maps.Clone(a)
	maps.DeleteFunc(a, func(series string, v float64) bool { other, has := b[series]; return has && other == v })
	return a
}
