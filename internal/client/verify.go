package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/api"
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

// A Difference is a point that is beyond the certificate's bound, or that one answer lacks.
type Difference struct {
	Series  string     `json:"series"`
	Time    model.Time `json:"time"`
	Summary string     `json:"summary"`
	Exact   string     `json:"exact"`
}

// Verify asks a query of the summaries, and then of the raw samples. params must have a time or an end.
func (c Client) Verify(ctx context.Context, params url.Values) (*Verification, error) {
	params = maps.Clone(params)
	summary, err := c.answer(ctx, params, certificate.Summary)
	if err != nil {
		return nil, err
	}
	cert := summary.Certificate
	if cert.Error.Kind == certificate.Rank {
		return nil, errors.New("a bound on rank cannot be checked against one exact value; ask for a relative error")
	}
	params.Set("cut", cert.Cut)
	// Raw samples may be complete for longer than summaries, which stop at a step.
	watermark := model.Time(math.Round(cert.Watermark * 1000))
	for _, name := range []string{"time", "end"} {
		if asked, err := api.ParseTime(params.Get(name)); err == nil && asked > int64(watermark) {
			params.Set(name, watermark.String())
		}
	}
	exact, err := c.answer(ctx, params, certificate.Exact)
	if err != nil {
		return nil, err
	}
	return compare(cert, summary.Data.Series, exact.Data.Series), nil
}

func (c Client) answer(ctx context.Context, params url.Values, source certificate.Source) (*Reply, error) {
	params.Set("source", string(source))
	reply, err := c.Query(ctx, params)
	if err == nil && reply.Err() != nil {
		err = fmt.Errorf("no %s answer: %w", source, reply.Err())
	}
	return reply, err
}

// A pair is what the summary and the exact answer have at one point: a model.SampleValue, a
// *model.SampleHistogram or nothing.
type pair [2]fmt.Stringer

func compare(cert certificate.Certificate, summary, exact model.Matrix) *Verification {
	points := map[string]map[model.Time]pair{}
	for side, answer := range []model.Matrix{summary, exact} {
		for _, s := range answer {
			name := s.Metric.String()
			if points[name] == nil {
				points[name] = map[model.Time]pair{}
			}
			for t, v := range pointsOf(s) {
				p := points[name][t]
				p[side] = v
				points[name][t] = p
			}
		}
	}
	v := &Verification{Certificate: cert, Differences: []Difference{}}
	for _, name := range slices.Sorted(maps.Keys(points)) {
		for _, t := range slices.Sorted(maps.Keys(points[name])) {
			p := points[name][t]
			v.Points++
			switch off := p.distance(); {
			case off == 0:
				v.Identical++
			case off <= cert.Error.Bound+rounding:
				v.WorstError = max(v.WorstError, off)
			default:
				v.Differences = append(v.Differences, Difference{name, t, shown(p[0]), shown(p[1])})
			}
		}
	}
	return v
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
		return "missing"
	}
	return v.String()
}

// distance is the largest relative error in the pair: infinite or NaN if it is not comparable.
func (p pair) distance() float64 {
	got, want := numbers(p[0]), numbers(p[1])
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
