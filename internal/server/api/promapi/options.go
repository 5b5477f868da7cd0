package promapi

import (
	"fmt"
	"strconv"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/cut"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
)

const (
	// maxPoints is Prometheus's limit on the steps of a range query.
	maxPoints = 11_000
)

// readOptions reads what a client demands of an answer, on top of the cluster's defaults.
func readOptions(p *call.Params, o query.Options) query.Options {
	o.MaxStaleness = call.Param(p, "max_staleness", o.MaxStaleness, apiv1.ParseDuration)
	o.MaxError = call.Param(p, "max_error", o.MaxError, parseBound)
	o.ErrorKind = call.Choice(p, "error_kind", o.ErrorKind, certificate.Relative, certificate.Rank)
	o.MinConfidence = call.Param(p, "min_confidence", o.MinConfidence, parseShare)
	o.MinCoverage = call.Param(p, "min_coverage", o.MinCoverage, parseShare)
	o.Source = call.Choice(p, "source", o.Source, certificate.Auto, certificate.Summary, certificate.Exact)
	o.Full = call.Choice(p, "certificate", "brief", "brief", "full") == "full"
	o.EverySample = call.Choice(p, "read", "aggregates", "aggregates", "samples") == "samples"
	o.Cut = p.Get("cut")
	o.Lookback = call.Param(p, "lookback_delta", 0, apiv1.ParseDuration)
	o.Limit = call.Param(p, "limit", 0, call.ParseLimit)
	return o
}

func instantGrid(p *call.Params) engine.Grid {
	at := call.Param(p, "time", cut.Present(p.Get("cut"), p.Now), apiv1.ParseTime)
	return engine.Grid{Start: at, End: at}
}

func rangeGrid(p *call.Params) engine.Grid {
	p.Require("start", "end", "step")
	g := engine.Grid{
		Start: call.Param(p, "start", 0, apiv1.ParseTime),
		End:   call.Param(p, "end", 0, apiv1.ParseTime),
		Step:  call.Param(p, "step", 0, apiv1.ParseDuration).Milliseconds(),
	}
	switch {
	case g.End < g.Start:
		p.Reject("end", "it must not be before start")
	case g.Step == 0:
		p.Reject("step", "it must be at least 1ms")
	case (g.End-g.Start)/g.Step > maxPoints:
		p.Reject("step", "it gives more than %d points a series; raise it or shorten the range", maxPoints)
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
