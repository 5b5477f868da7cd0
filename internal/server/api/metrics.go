package api

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/certificate"
)

type metrics struct {
	answers   *prometheus.HistogramVec
	failures  *prometheus.CounterVec
	forwarded prometheus.Counter
	batches   prometheus.Histogram
	oldFormat prometheus.Counter
}

func newMetrics(r prometheus.Registerer) metrics {
	with, buckets := promauto.With(r), prometheus.ExponentialBuckets(0.00025, 4, 9)
	return metrics{
		answers: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "vouch_answer_seconds", Help: "Time taken by answered queries, by source.", Buckets: buckets,
		}, []string{"source"}),
		failures: with.NewCounterVec(prometheus.CounterOpts{
			Name: "vouch_query_failures_total", Help: "Queries not answered, by reason of refusal or type of error.",
		}, []string{"reason"}),
		forwarded: with.NewCounter(prometheus.CounterOpts{
			Name: "vouch_forwarded_requests_total", Help: "Requests that a peer answered in this server's place.",
		}),
		oldFormat: with.NewCounter(prometheus.CounterOpts{
			Name: "vouch_old_format_requests_total", Help: "Requests from collectors that write an older format than the cluster's.",
		}),
		batches: with.NewHistogram(prometheus.HistogramOpts{
			Name: "vouch_submit_seconds", Help: "Time from a collector's request to its verdicts.", Buckets: buckets,
		}),
	}
}

func (m *metrics) answered(source certificate.Source, took time.Duration) {
	m.answers.WithLabelValues(string(source)).Observe(took.Seconds())
}

func (m *metrics) failed(f *failure) {
	m.failures.WithLabelValues(cmp.Or(string(f.refused), f.kind)).Inc()
}
