// Package verify holds a summary answer to its certificate, by comparing it with the exact answer at
// the same cut. `vouch verify` and the canary share it.
package verify

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/certificate"
)

// rounding is how far two ways of computing the same thing may differ, relative to its size.
const rounding = 1e-12

// A Verification compares a summary answer with the exact answer at the same cut.
type Verification struct {
	Certificate certificate.Certificate `json:"certificate"` // the summary answer's
	Points      int                     `json:"points"`
	Identical   int                     `json:"identical"`
	WorstError  float64                 `json:"worst_error"` // relative, of the points that are within the bound
	Differences []Difference            `json:"differences"`
}

// Missing stands in a Difference for the value that an answer lacks.
const Missing = "missing"

// A Difference is a point that is beyond the certificate's bound, or that one answer lacks.
type Difference struct {
	Series  string     `json:"series"`
	Time    model.Time `json:"time"`
	Summary string     `json:"summary"`
	Exact   string     `json:"exact"`
}

// Answer checks a query's summary answer. exact answers a query at the same times and the same cut.
func Answer(query string, cert certificate.Certificate, summary model.Matrix, exact func(query string) (model.Matrix, error)) (*Verification, error) {
	queries := []string{query}
	if cert.Error.Kind == certificate.Rank {
		ends, err := shiftRanks(query, cert.Error.Bound)
		if err != nil {
			return nil, err
		}
		queries = append(queries, ends...)
	}
	var answers []model.Matrix
	for _, query := range queries {
		answer, err := exact(query)
		if err != nil {
			return nil, err
		}
		answers = append(answers, answer)
	}
	return compare(cert, summary, answers[0], answers[1:]...), nil
}

// A point is what each answer has at one place: a model.SampleValue, a *model.SampleHistogram or nothing.
type point struct {
	summary, exact fmt.Stringer
	ends           []fmt.Stringer
}

// compare needs ends only for a bound on rank: they are the exact answers at the ends of the bound.
func compare(cert certificate.Certificate, summary, exact model.Matrix, ends ...model.Matrix) *Verification {
	points := map[string]map[model.Time][]fmt.Stringer{}
	answers := append([]model.Matrix{summary, exact}, ends...)
	for i, answer := range answers {
		for _, s := range answer {
			name := s.Metric.String()
			if points[name] == nil {
				points[name] = map[model.Time][]fmt.Stringer{}
			}
			for t, v := range pointsOf(s) {
				if points[name][t] == nil {
					points[name][t] = make([]fmt.Stringer, len(answers))
				}
				points[name][t][i] = v
			}
		}
	}
	v := &Verification{Certificate: cert, Differences: []Difference{}}
	for _, name := range slices.Sorted(maps.Keys(points)) {
		for _, t := range slices.Sorted(maps.Keys(points[name])) {
			all := points[name][t]
			p := point{all[0], all[1], all[2:]}
			if p.summary == nil && p.exact == nil {
				continue
			}
			v.Points++
			switch off := p.distance(); {
			case off == 0:
				v.Identical++
			case p.holds(cert.Error):
				v.WorstError = max(v.WorstError, min(off, math.MaxFloat64)) // JSON has no infinity.
			default:
				v.Differences = append(v.Differences, Difference{name, t, shown(p.summary), shown(p.exact)})
			}
		}
	}
	return v
}

func (p point) holds(b certificate.Bound) bool {
	if b.Kind == certificate.Rank {
		return p.betweenEnds()
	}
	return b.Bound > 0 && p.distance() <= b.Bound+rounding // Without an error, both sources round alike.
}

func pointsOf(s *model.SampleStream) map[model.Time]fmt.Stringer {
	points := map[model.Time]fmt.Stringer{}
	for _, p := range s.Values {
		points[p.Timestamp] = p.Value
	}
	for _, p := range s.Histograms {
		points[p.Timestamp] = p.Histogram
	}
	return points
}

func shown(v fmt.Stringer) string {
	if v == nil {
		return Missing
	}
	return v.String()
}

// distance is the largest relative error of the summary: infinite or NaN if it is not comparable.
func (p point) distance() float64 {
	got := numbers(p.summary)
	want := numbers(p.exact)
	if len(got) != len(want) {
		return math.Inf(1)
	}
	worst := 0.0
	for i := range got {
		if !model.SampleValue(got[i]).Equal(model.SampleValue(want[i])) {
			worst = max(worst, math.Abs((got[i]-want[i])/want[i]))
		}
	}
	return worst
}

func numbers(v fmt.Stringer) (all []float64) {
	switch v := v.(type) {
	case model.SampleValue:
		all = []float64{float64(v)}
	case *model.SampleHistogram:
		all = []float64{float64(v.Count), float64(v.Sum)}
		for _, b := range v.Buckets {
			all = append(all, float64(b.Lower), float64(b.Upper), float64(b.Count))
		}
	}
	return all
}
