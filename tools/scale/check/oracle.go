package check

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/oracle"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// A producer is a host with its ledger.
type producer struct {
	world.Host
	ledger *record.Ledger
}

// A view is the saved samples as one answer claims to have seen them. Nothing is stored: a
// sample is computed when Prometheus's engine asks for it.
type view struct {
	feeders []*producer      // those that the query can match
	through map[string]int64 // of the absent
}

// A vector holds values by their labels as text.
type vector map[string]sample

type sample struct {
	labels labels.Labels
	value  float64
}

// eval is the answer at one step.
func (v *view) eval(expr parser.Expr, t int64) (vector, error) {
	all, err := oracle.Samples(v.samples).Eval(expr, t, t, 1)
	result := vector{}
	for key, s := range all {
		result[key] = sample{s.Labels, s.Points[t]}
	}
	return result, err
}

// Faultless returns the samples of some hosts that have never missed a scrape.
func Faultless(hosts []world.Host) oracle.Samples {
	var v view
	for _, h := range hosts {
		v.feeders = append(v.feeders, &producer{h, &record.Ledger{Saved: []record.Scrapes{{To: math.MaxInt64}}}})
	}
	return v.samples
}

func (v *view) samples(from, to int64, matchers []*labels.Matcher) (all []promql.Series) {
	metrics := metricsOf(matchers)
	for _, p := range v.feeders {
		if !p.matches(matchers) {
			continue
		}
		end := to
		if through, absent := v.through[p.Name]; absent {
			end = min(end, through)
		}
		scrapes := p.saved(from, end)
		for _, m := range metrics {
			all = p.appendSeries(all, m, scrapes)
		}
	}
	return all
}

// metricsOf and matches share a selector's matchers between them. No query selects by pod or release.
func metricsOf(matchers []*labels.Matcher) (metrics []*world.Metric) {
	for i := range len(world.Metrics) + 1 {
		m := &world.Up
		if i < len(world.Metrics) {
			m = &world.Metrics[i]
		}
		if !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool {
			_, ofHost := world.Host{}.Label(matcher.Name)
			return !ofHost && !matcher.Matches(m.Label(matcher.Name))
		}) {
			metrics = append(metrics, m)
		}
	}
	return metrics
}

func (p *producer) matches(matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		value, ofHost := p.Label(m.Name)
		return ofHost && !m.Matches(value)
	})
}

// saved returns the saved scrapes between two times, both included.
func (p *producer) saved(from, to int64) (scrapes []int64) {
	for _, run := range p.ledger.Saved {
		for scrape := max(run.From, p.ScrapeAt(from-1)+1); scrape <= min(run.To, p.ScrapeAt(to)); scrape++ {
			scrapes = append(scrapes, scrape)
		}
	}
	return scrapes
}

func (p *producer) appendSeries(all []promql.Series, m *world.Metric, scrapes []int64) []promql.Series {
	s, generation := p.Series(m), int64(-1)
	for i, scrape := range scrapes {
		if g := s.Generation(scrape); g != generation {
			if p.ledger.Pushes && i > 0 {
				old := &all[len(all)-1]
				old.Floats = append(old.Floats, promql.FPoint{T: p.TimeOf(scrape), F: math.Float64frombits(value.StaleNaN)})
			}
			pairs := []string{"__name__", m.Name, "job", "host", "instance", p.Name, "region", p.Region, "depot", p.Depot, "service", p.Service}
			generation = g
			all = append(all, promql.Series{Metric: labels.FromStrings(append(pairs, s.Labels(g)...)...), Floats: make([]promql.FPoint, 0, len(scrapes)-i)})
		}
		last := &all[len(all)-1]
		last.Floats = append(last.Floats, promql.FPoint{T: p.TimeOf(scrape), F: s.Value(scrape)})
	}
	return all
}
