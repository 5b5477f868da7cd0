package sim

import (
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
	"vouch/tools/faults/produced"
)

// Real fleets are untidy. Their series do not have the labels of their up, some targets date their own samples, a collector
// has several jobs and is reloaded, history is imported, and queries group by labels that they have made.

// The ledger knows a group by its series' labels, so these make labels that the series happen to have.
var untidyQueries = []string{
	`sum by (cluster) (label_replace(level, "cluster", "$1", "cluster", "(.*)"))`,
	`sum by (job) (level * on (instance, job, cluster) group_left () work_total)`,
}

var untidyTroubles = map[string]func(*source) bool{
	"second jobs": (*source).addJob,
	"reloads":     (*source).reload,
	"imports":     (*source).importHistory,
}

// quirks are a source's, in an untidy fleet.
type quirks struct {
	honored bool    // its series have a job of their own, as with honor_labels
	shares  *source // whose collector scrapes it, if it has none of its own

	began     int64 // the time of its first samples
	imported  bool
	dated     bool       // a scrape has had its own timestamps
	reloaded  bool       // its next scrape has another turn
	turning   bool       // and that has yet to come
	loop      *collector // that made its last scrape in this turn
	reachedBy *collector // that last scraped it with success
	failedAt  int64      // the first of the scrapes that have failed since that collector started, or 0
}

// stampedMargin covers what a collector and the roster add to a lag for jitter and rounding.
const stampedMargin = 5 * second

func (s *source) drawQuirks() {
	s.honored = s.route != otlp && s.chance(0.4)
	if s.route == scraped && s.chance(0.4) {
		s.Lag = s.Every/3 + stampedMargin
	}
}

func (s *source) owner() *source {
	if s.shares != nil {
		return s.shares
	}
	return s
}

// stamped reports whether the target dates a series' samples.
func (s *source) stamped(series *produced.Series) bool {
	return s.Lag > 0 && series.Labels.Get("__name__") != "up"
}

// account does what a collector's scraper does: it says of each series that the scrape lacks why that is.
func (s *source) account(samples []stream.Sample) {
	c := s.owner().collector
	scrape := stream.Scrape{At: s.now, Interval: s.Every, First: s.loop != c}
	failed, marked := s.failing && !s.gone, s.failedAt != 0
	switch {
	case failed && !marked && len(s.scraped) > 1:
		s.failedAt, scrape.Failed = s.now, []int64{s.now}
		for _, series := range s.scraped {
			series.Failed(s.now)
		}
	case !failed && marked:
		s.failedAt, scrape.Recovered = 0, []int64{s.failedAt}
	}
	has, why := s.live, batch.Gone
	if failed {
		has, why = s.live[:1], batch.Failed
	}
	scrape.Samples = slices.Clone(samples[:len(has)])
	for _, series := range s.scraped {
		switch {
		case slices.Contains(has, series):
		case s.stamped(series):
			scrape.Lacking = append(scrape.Lacking, stream.Lack{Labels: series.Labels, Why: why})
		case !marked || series == s.scraped[0]:
			scrape.Samples = append(scrape.Samples, stream.Sample{Labels: series.Labels, T: s.now, F: produced.Stale})
		}
	}
	s.dated = s.dated || !failed
	if !failed || len(s.scraped) == 0 {
		s.scraped = has
	}
	s.loop, s.turning = c, false
	if !failed {
		s.reachedBy = c
	}
	s.owner().tellUnreached()
	others := slices.ContainsFunc(s.sources, func(job *source) bool { return job.owner() == s.owner() && !job.gone })
	if others && len(scrape.Samples)+len(scrape.Lacking) == 0 { // It went before this collector began. A real one would expect its others, and not sign off.
		return
	}
	c.advance([]stream.Scrape{scrape})
}

// tellUnreached has a collector say whether it has a target with honor_labels that it has yet to reach.
func (s *source) tellUnreached() {
	s.collector.sequencer.UnknownTarget = slices.ContainsFunc(s.sources, func(job *source) bool {
		return job.owner() == s && job.honored && !job.gone && job.reachedBy != s.collector
	})
}

// recall is for a collector that starts. If it has its folder, it knows its targets' series, and tells of their failures first.
func (s *source) recall(kept bool) {
	s.tellUnreached()
	var failing stream.Scrape
	for _, job := range s.sources {
		if job.owner() != s {
			continue
		} else if !kept || job.gone {
			job.scraped, job.failedAt = nil, 0
		} else if job.failedAt != 0 {
			failing.Failed = append(failing.Failed, job.failedAt)
		}
	}
	if failing.Failed != nil {
		s.collector.advance([]stream.Scrape{failing})
	}
}

// addJob has a collector scrape another exporter of its host, at an interval of its own.
func (s *source) addJob() bool {
	if s.collector == nil || s.job == "node" || slices.ContainsFunc(s.sources, func(o *source) bool { return o != s && o.id == s.id }) {
		return false
	}
	job := &source{fleet: s.fleet, id: s.id, job: "node", cluster: s.cluster, route: scraped}
	job.Every = pick(s.world, 5*second, 15*second, minute)
	job.drawQuirks()
	job.shares = s
	s.start(job)
	return true
}

func (s *source) reload() bool {
	if !s.Scraped || s.turning || s.loop == nil || s.loop != s.owner().collector {
		return false
	}
	s.tell("%s is reloaded, and gets another turn", s)
	s.reloaded, s.turning = true, true
	return true
}

// importHistory sends the minutes before the source began.
func (s *source) importHistory() bool {
	if s.began == 0 || s.imported || s.route == otlp {
		return false
	}
	s.tell("%s has its history imported", s)
	s.imported = true
	b := batch.Batch{Producer: s.id, Kind: batch.Push, Imported: true}
	for i, series := range s.read()[:3] {
		var points []promql.FPoint
		end := s.began
		if s.stamped(series) && s.began%2 == 0 { // Prometheus may have kept the target's timestamps too.
			end -= s.Every / 3
		}
		for t := end - 10*minute; t < end; t += s.Every {
			points = append(points, promql.FPoint{T: t, F: 1})
			series.Add(t, 1)
		}
		b.Samples.Add(series.Labels, points, nil)
		b.Samples.Notes = append(b.Samples.Notes, batch.Note{T: points[0].T, Series: uint32(i), Interval: uint32(s.Every)})
	}
	b.Samples.Digest = b.Samples.SeriesList.Digest()
	var send func([]batch.Verdict)
	send = func(verdicts []batch.Verdict) {
		if verdicts == nil {
			s.after(second, func() { s.send([][]byte{b.AppendTo(nil)}, link{}, send) })
		}
	}
	send(nil)
	return true
}
