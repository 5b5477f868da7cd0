package promapi

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/query"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/access"
)

type handler struct {
	*dispatch.Dispatcher
	defaults query.Options
	answers  *prometheus.HistogramVec
	started  time.Time
}

// Register adds the package's routes.
func Register(mux dispatch.Routes, d *dispatch.Dispatcher, defaults query.Options, registry prometheus.Registerer) {
	a := &handler{Dispatcher: d, defaults: defaults, started: time.Now()}
	a.answers = promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "vouch_answer_seconds", Help: "Time taken by answered queries, by source.", Buckets: dispatch.LatencyBuckets,
	}, []string{"source"})
	for path, h := range map[string]http.HandlerFunc{
		"query":               a.queries(instantGrid),
		"query_range":         a.queries(rangeGrid),
		"series":              a.Anywhere(series),
		"labels":              a.Anywhere(labelNames),
		"label/{name}/values": a.Anywhere(labelValues),
		"format_query":        a.Anywhere(formatQuery),
		"gaps":                a.Anywhere(a.gaps),
		"query_exemplars":     a.Anywhere(queryExemplars),
	} {
		mux.HandleForTeams("GET /api/v1/"+path, h)
		mux.HandleForTeams("POST /api/v1/"+path, h)
	}
	mux.HandleForTeams("POST /api/v1/read", a.Anywhere(a.remoteRead))
	mux.HandleForTeams("GET /api/v1/status/cardinality", a.Anywhere(a.cardinality))
	mux.HandleForTeams("GET /api/v1/metadata", a.Anywhere(metadata))
	mux.HandleForTeams("GET /api/v1/status/config", a.Anywhere(statusConfig))
	mux.HandleForTeams("GET /api/v1/status/flags", a.Anywhere(a.statusFlags))
	mux.HandleForTeams("GET /api/v1/status/tsdb", a.Anywhere(a.statusTSDB))
	mux.HandleForTeams("GET /api/v1/status/buildinfo", call.Handle(buildInfo))
	mux.HandleForTeams("GET "+access.FederatePath, a.Anywhere(a.federate))
	mux.Handle("GET /api/v1/status/runtimeinfo", a.Anywhere(a.runtimeInfo))
	mux.Handle("GET /api/v1/alertmanagers", a.Anywhere(alertmanagers))
	registerLacking(mux)
	for _, method := range []string{"POST", "PUT"} {
		mux.Handle(method+" /api/v1/admin/tsdb/delete_series", a.Once(a.deleteSeries))
		mux.Handle(method+" /api/v1/admin/tsdb/clean_tombstones", call.Handle(func(*call.Call) error {
			return call.NotFound("there is nothing to ask for: servers free the disk of deleted samples by themselves, in the background")
		}))
	}
}
