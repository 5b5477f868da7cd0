package main

import (
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"vouch/internal/sched/pause"
)

// triesPerInterval is how often a backup that fails is tried again before the next one is due.
const triesPerInterval = 10

// A backupSchedule is the flags that make `vouch backup` a service.
type backupSchedule struct {
	every  time.Duration
	status string
}

// run takes backups until the command is stopped. Last is when the newest one began, so that a
// service that restarts often neither pushes out its older backups nor hides that they are overdue.
func (s backupSchedule) run(cmd *cobra.Command, last time.Time, take func() error) error {
	registry := prometheus.NewRegistry()
	metrics := promauto.With(registry)
	metrics.NewGauge(prometheus.GaugeOpts{Name: "vouch_backup_interval_seconds", Help: "How often a backup is due."}).Set(s.every.Seconds())
	failures := metrics.NewCounter(prometheus.CounterOpts{Name: "vouch_backup_failures_total", Help: "Attempts at a backup that failed."})
	success := metrics.NewGauge(prometheus.GaugeOpts{Name: "vouch_backup_last_success_timestamp_seconds", Help: "When the newest whole backup began, or 0 if there is none."})
	success.Set(float64(max(0, last.Unix())))
	if s.status != "" {
		listener, err := net.Listen("tcp", s.status)
		if err != nil {
			return fmt.Errorf("cannot serve --status: %w", err)
		}
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
		server := &http.Server{Handler: mux, ReadTimeout: time.Minute}
		defer server.Close()
		go server.Serve(listener)
	}

	wait := min(s.every, time.Until(last.Add(s.every))) // The newest may be dated by a clock that was ahead.
	for pause.For(cmd.Context(), max(0, wait)) {
		began := time.Now()
		if err := take(); err == nil {
			success.Set(float64(began.Unix()))
			wait = s.every - time.Since(began)
		} else if cmd.Context().Err() == nil {
			failures.Inc()
			wait = s.every / triesPerInterval
			cmd.PrintErrf("The backup of %s failed, and is tried again in %s: %v\n", began.UTC().Format(time.RFC3339), wait, err)
		}
	}
	return nil
}
