package api

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/wire/apiv1"
)

const (
	// maxPoints is Prometheus's limit on the steps of a range query.
	maxPoints = 11_000
)

// params reads a request's parameters and remembers the first that was wrong. One that is
// missing or wrong reads as its fallback.
type params struct {
	url.Values
	now int64 // the time of an instant query that names none
	err error
}

func (p *params) reject(name, format string, args ...any) {
	if p.err == nil {
		p.err = badRequest("invalid parameter %q: %s", name, fmt.Sprintf(format, args...))
	}
}

func (p *params) require(names ...string) {
	for _, name := range names {
		if p.Get(name) == "" {
			p.reject(name, "it is required")
		}
	}
}

func param[T any](p *params, name string, fallback T, parse func(string) (T, error)) T {
	text := p.Get(name)
	if text == "" {
		return fallback
	}
	v, err := parse(text)
	if err != nil {
		p.reject(name, "%v", err)
		return fallback
	}
	return v
}

func choice[T ~string](p *params, name string, fallback T, choices ...T) T {
	return param(p, name, fallback, func(text string) (T, error) {
		if !slices.Contains(choices, T(text)) {
			return "", fmt.Errorf("%q is not one of %q", text, slices.Clone(choices))
		}
		return T(text), nil
	})
}

// options reads what a client demands of an answer, on top of the cluster's defaults.
func (p *params) options(o query.Options) query.Options {
	o.MaxStaleness = param(p, "max_staleness", o.MaxStaleness, apiv1.ParseDuration)
	o.MaxError = param(p, "max_error", o.MaxError, parseBound)
	o.ErrorKind = choice(p, "error_kind", o.ErrorKind, certificate.Relative, certificate.Rank)
	o.MinConfidence = param(p, "min_confidence", o.MinConfidence, parseShare)
	o.MinCoverage = param(p, "min_coverage", o.MinCoverage, parseShare)
	o.Source = choice(p, "source", o.Source, certificate.Auto, certificate.Summary, certificate.Exact)
	o.Full = choice(p, "certificate", "brief", "brief", "full") == "full"
	o.EverySample = choice(p, "read", "aggregates", "aggregates", "samples") == "samples"
	o.Cut = p.Get("cut")
	o.Lookback = param(p, "lookback_delta", 0, apiv1.ParseDuration)
	o.Limit = param(p, "limit", 0, parseLimit)
	return o
}

func instantGrid(p *params) engine.Grid {
	at := param(p, "time", p.now, apiv1.ParseTime)
	return engine.Grid{Start: at, End: at}
}

func rangeGrid(p *params) engine.Grid {
	p.require("start", "end", "step")
	g := engine.Grid{
		Start: param(p, "start", 0, apiv1.ParseTime),
		End:   param(p, "end", 0, apiv1.ParseTime),
		Step:  param(p, "step", 0, apiv1.ParseDuration).Milliseconds(),
	}
	switch {
	case g.End < g.Start:
		p.reject("end", "it must not be before start")
	case g.Step == 0:
		p.reject("step", "it must be at least 1ms")
	case (g.End-g.Start)/g.Step > maxPoints:
		p.reject("step", "it gives more than %d points a series; raise it or shorten the range", maxPoints)
	}
	return g
}

func parseShare(text string) (float64, error) {
	if v, err := strconv.ParseFloat(text, 64); err == nil && v >= 0 && v <= 1 {
		return v, nil
	}
	return 0, fmt.Errorf("%q is not a number from 0 to 1", text)
}

func parseBound(text string) (float64, error) {
	if v, err := strconv.ParseFloat(text, 64); err == nil && v >= 0 {
		return v, nil
	}
	return 0, fmt.Errorf("%q is not a number of 0 or more", text)
}

func parseLimit(text string) (int, error) {
	if n, err := strconv.Atoi(text); err == nil && n >= 0 {
		return n, nil
	}
	return 0, errors.New("it must be a whole number, or 0 for no limit")
}
