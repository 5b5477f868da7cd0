package server

import (
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/sched/admission"
)

func (s *server) newGate() *admission.Gate {
	gate := admission.NewGate(runtime.GOMAXPROCS(0))
	promauto.With(s.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vouch_query_overloaded", Help: "1 while queries give way, because logs or summaries are behind or refreshes are refused.",
	}, func() float64 {
		if gate.Overloaded() {
			return 1
		}
		return 0
	})
	promauto.With(s.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vouch_query_patient", Help: "Queries of panels that are under way, and may wait for up to 25 s however many they are.",
	}, func() float64 { return float64(gate.Seated()) })
	return gate
}
