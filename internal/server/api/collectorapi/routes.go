package collectorapi

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/holdup"
)

type handler struct {
	*dispatch.Dispatcher
	port      access.Port
	submits   prometheus.Histogram
	oldFormat prometheus.Counter
}

// Register adds the package's routes. It returns mux behind the check that a collector has reached its own cluster.
func Register(mux dispatch.Routes, d *dispatch.Dispatcher, port access.Port, registry prometheus.Registerer) http.Handler {
	a := &handler{Dispatcher: d, port: port}
	a.oldFormat = promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "vouch_old_format_requests_total", Help: "Requests from collectors that write an older format than the cluster's.",
	})
	a.submits = promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
		Name: "vouch_submit_seconds", Help: "Time from a collector's request to its verdicts.", Buckets: dispatch.LatencyBuckets,
	})
	mux.Handle("GET "+apiv1.TeamsPath, call.Handle(a.teamsForGateway))
	mux.Handle("POST /internal/v1/batches", call.Handle(a.batches))
	mux.Handle("POST "+holdup.Path, call.Handle(a.holdUps))
	mux.Handle("GET /internal/v1/plan", call.Handle(a.producerPlan))
	mux.Handle("GET /internal/v1/cluster", call.Handle(a.directory))
	return a.forOwnCluster(mux)
}
