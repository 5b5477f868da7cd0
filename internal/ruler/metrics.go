package ruler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	delay                                         prometheus.Histogram
	decided, skipped, exact, retries, corrections prometheus.Counter
}

func newMetrics(r *Ruler) metrics {
	with := promauto.With(r.cfg.Registry)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_rules_owned", Help: "Alerting rules that this server evaluates."},
		func() float64 { return float64(len(*r.share.Load())) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_rule_steps_bytes", Help: "The memory that the steps of recording rules take."},
		func() float64 { return float64(r.cfg.Engine.TileBytes()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_rule_archive_bytes", Help: "The size of the recording rules' archives."},
		func() float64 { return float64(r.ArchiveBytes()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_rule_archive_files_missing", Help: "Files of those archives that this server cannot get a sound copy of."},
		func() float64 { return float64(r.ArchiveFilesMissing()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_rule_archives_failing", Help: "Recorded names whose steps this server has failed to archive."},
		func() (n float64) {
			for range r.unarchived.Range {
				n++
			}
			return n
		})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_rule_files_refused", Help: "1 while the files of --rules have a mistake, and the old rules run."},
		func() float64 {
			if r.RefusesFiles() {
				return 1
			}
			return 0
		})
	return metrics{
		delay: with.NewHistogram(prometheus.HistogramOpts{
			Name: "vouch_rule_decision_seconds", Help: "Time from a step being complete until this server's decision on it is committed.",
			Buckets: []float64{0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2, 3, 4, 5, 7.5, 15, 60, 300},
		}),
		decided:     counter("vouch_rule_steps_decided_total", "Steps that any server has decided."),
		skipped:     counter("vouch_rule_steps_skipped_total", "Steps that were missed, and whose samples were no longer retained."),
		exact:       counter("vouch_rule_exact_evaluations_total", "Times that summaries could not decide a live step on this server."),
		retries:     counter("vouch_rule_retries_total", "Times that this server tried a step and had to put it off."),
		corrections: counter("vouch_rule_corrections_total", "Times that late samples have contradicted decisions."),
	}
}

// ArchiveFilesMissing counts the files of archives that this server cannot get a sound copy of.
func (r *Ruler) ArchiveFilesMissing() int { return r.cfg.ArchiveFiles.Missing() }
