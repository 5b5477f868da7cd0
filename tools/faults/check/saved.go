package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// A write is samples of one producer and time that are saved together or not at all.
type write struct {
	producer    *history
	t           int64
	readings    []workload.Reading
	sent, acked time.Time // first of each; zero if never, or for a scrape, whose ack we cannot see
	late        bool
	collector   string // of a scrape
}

func (w *write) ackedBy(t time.Time) bool { return !w.acked.IsZero() && w.acked.Before(t) }

func (w *write) note(e record.Exchange) {
	if w.sent.IsZero() {
		w.sent = e.Sent
	}
	if e.OK() && !w.ackedBy(e.Done) {
		w.acked = e.Done
	}
}

// A history is a producer's writes in the order of their timestamps, without the late ones.
type history struct {
	workload.Producer
	writes []*write
	gaps   []hole
	named  map[int64]time.Time // of a host: each through that it was named absent with, and when last
}

// pushes finds when each write was sent and acknowledged, and checks the verdicts.
func (c *checker) pushes() {
	for _, push := range c.Pushes {
		p := c.producers[push.Producer]
		switch push.Kind {
		case record.Scrapes:
			for half := len(p.writes); half < push.To; half++ {
				p.writes = append(p.writes, &write{producer: p, t: p.Time(half / 2), readings: p.Scrape(half / 2)[half%2]})
			}
			for _, w := range p.writes[push.From:push.To] {
				w.note(push.Exchange)
			}
		case record.Late:
			if n := len(c.late); n == 0 || c.late[n-1].readings[0].V != push.V {
				c.late = append(c.late, &write{producer: p, t: push.T, readings: []workload.Reading{{Labels: p.Gauge(), V: push.V}}, late: true})
			}
			c.late[len(c.late)-1].note(push.Exchange)
		}
		valid := push.Kind == record.Scrapes || push.Kind == record.Late
		if !push.Retryable() && (push.OK() != valid || !valid && push.Body == "") {
			c.broke(Verdicts, push.Done, "a push (%s) of %s got %d %q", push.Kind, p.ID, push.Status, push.Body)
		}
	}
}

// A sample is a series, as text, and a time.
type sample struct {
	series string
	t      int64
}

// dumps compares each server's raw samples with what was sent, and fills the oracle. Hosts' timestamps
// can be learned only from a dump, so without one it returns false.
func (c *checker) dumps() (ok bool) {
	for _, q := range c.Queries {
		if q.Class != record.Dump {
			continue
		}
		reply := q.Reply()
		if !q.OK() || reply.Data == nil {
			c.broke(Recovers, q.Sent, "%s gives no raw samples: %d %s", q.URL, q.Status, q.Body)
			continue
		}
		if !ok {
			ok = true
			for _, p := range c.Header.Fleet {
				c.scrapes(c.producers[p.ID], reply.Data.Result)
				c.store.add(c.producers[p.ID].writes)
			}
			c.store.add(c.late)
			c.figure("sent: %d scrapes, %d pushes, %d late samples", len(c.Scrapes), len(c.Pushes), len(c.late))
		}
		c.compareDump(q, reply.Data.Result, func(w *write) bool {
			return w.t <= c.end.UnixMilli() && (!w.producer.Pushes || w.ackedBy(q.Sent))
		})
	}
	if !ok {
		c.broke(Recovers, c.end, "no server gave its raw samples, so no answer could be checked")
	}
	return ok
}

// scrapes learns from a dump when a host's scrapes were stamped. Each must be there once, stamped at
// about the time it was served, unless its collector had an excuse.
func (c *checker) scrapes(p *history, dump []record.Series) {
	if p.Pushes {
		return
	}
	points := func(name string) []record.Point {
		i := slices.IndexFunc(dump, func(s record.Series) bool { return labels.Equal(labels.FromMap(s.Metric), p.Series(name)) })
		if i < 0 {
			return nil
		}
		return dump[i].Values
	}
	stamps := c.keptStamps(p.ID)
	for _, point := range points(workload.Ordinal) {
		stamps[int(point.V)] = point.T // A second copy is left over when the dump is compared.
	}
	var failed []time.Time
	for _, up := range points("up") {
		w := &write{producer: p, t: up.T, readings: []workload.Reading{{Labels: p.Series("up"), V: up.V}}}
		if up.V == 0 {
			failed = append(failed, time.UnixMilli(up.T))
			for _, r := range whole(p.Scrape(0)) {
				w.readings = append(w.readings, workload.Reading{Labels: r.Labels, V: math.Float64frombits(value.StaleNaN)})
			}
			p.writes = append(p.writes, w)
		}
	}
	for _, s := range c.Scrapes {
		if s.Producer != p.ID {
			continue
		}
		t, saved := stamps[s.N]
		switch ago := s.At.Sub(time.UnixMilli(t)); {
		case saved && (ago < -interval/2 || ago > 2*interval && !c.happened(record.Paused, s.Collector, time.UnixMilli(t), s.At)):
			c.broke(Saved, s.At, "scrape %d of %s is stamped %v before it was served", s.N, p.ID, ago)
		case saved:
			p.writes = append(p.writes, &write{producer: p, t: t, readings: p.scraped(s.N), sent: s.At, collector: s.Collector})
		case s.At.Before(c.end) && !c.hasRival(s) && !c.neverPromised(s, failed) && !c.sharesStamp(s, stamps):
			c.broke(Saved, s.At, "scrape %d of %s by %s is lost", s.N, p.ID, s.Collector)
		}
	}
	slices.SortFunc(p.writes, func(a, b *write) int { return cmp.Compare(a.t, b.t) })
	if c.happened(record.Contested, p.ID, c.begin, c.end) {
		c.keepShown(p, dump)
	}
	p.gaps = append(p.gaps, p.holes()...)
}

// scraped returns what a collector has of a host's scrape that succeeded.
func (p *history) scraped(n int) []workload.Reading {
	return append(whole(p.Scrape(n)), workload.Reading{Labels: p.Series("up"), V: 1})
}

func whole(halves [2][]workload.Reading) []workload.Reading {
	return slices.Concat(halves[0], halves[1])
}

// sharesStamp reports whether a scrape began in the millisecond of the one before it, whose values then stay.
// A collector that thaws takes two at once. A scrape is stamped before it is served, by up to a millisecond here.
func (c *checker) sharesStamp(s record.Scrape, stamps map[int]int64) bool {
	before, saved := stamps[s.N-1]
	return saved && s.At.UnixMilli() <= before+1 && c.happened(record.Resumed, s.Collector, s.At.Add(-interval), s.At)
}

// inHand is how long a collector may keep a scrape in memory alone: it sends a batch every five seconds.
const inHand = 5500 * time.Millisecond

// neverPromised reports whether a scrape is on record as failed, or its collector died with it in hand or lost its spool before it was acknowledged.
func (c *checker) neverPromised(s record.Scrape, failed []time.Time) bool {
	if slices.ContainsFunc(failed, func(t time.Time) bool { return t.Sub(s.At).Abs() < interval }) {
		return true
	}
	_, atRisk := c.since(record.AtRisk, record.Started, s.Collector, s.At.Add(inHand))
	_, wasAtRisk := c.since(record.AtRisk, record.Started, s.Collector, s.At)
	killed := c.happened(record.Killed, s.Collector, s.At.Add(-interval), s.At.Add(inHand))
	fenced := c.happened(record.Contested, s.Producer, s.At, s.At.Add(inHand))
	return (atRisk || wasAtRisk || killed || fenced) && !c.vouchedFor(s, fenced)
}

// vouchedFor reports whether an answer counted the host complete past a scrape while the collector that
// made it had not been restarted. We cannot see a collector's acks, but that implies one, unless a second
// collector fenced the first with the scrape in hand, and it was the second that made the host complete.
func (c *checker) vouchedFor(s record.Scrape, fenced bool) bool {
	return slices.ContainsFunc(c.Queries, func(q record.Query) bool {
		if !q.OK() || q.Done.Before(s.At) || q.Params.Get("query") != workload.ReadBack.Expr ||
			c.happened(record.Started, s.Collector, s.At, q.Done) || fenced && c.happened(record.Contested, s.Producer, s.At, q.Done) {
			return false
		}
		certificate := q.Reply().Certificate
		return certificate != nil && record.Millis(certificate.Watermark) >= s.At.UnixMilli() &&
			!slices.ContainsFunc(certificate.Producers.Absent, func(a record.Absent) bool { return a.ID == s.Producer })
	})
}

// restored requires a cluster that began with a backup to hold what was acknowledged before that. Of scrapes,
// those are the ones up to the watermark of an answer that lacked nobody.
func (c *checker) restored() {
	began, _ := c.since(record.BackingUp, "", "", c.end)
	var complete int64
	for _, q := range c.Queries {
		if q.OK() && q.Done.Before(began) && q.Params.Get("query") == workload.ReadBack.Expr {
			if certificate := q.Reply().Certificate; certificate != nil && certificate.Producers.AbsentCount == 0 {
				complete = max(complete, record.Millis(certificate.Watermark))
			}
		}
	}
	for _, q := range c.Queries {
		if q.Class != record.Restored {
			continue
		}
		reply := q.Reply()
		if !q.OK() || reply.Data == nil || reply.Certificate == nil {
			c.broke(Recovers, q.Sent, "%s gives no raw samples: %d %s", q.URL, q.Status, q.Body)
			continue
		}
		c.figure("restored: %s has %d series up to %.0f; the backup began at %d", q.URL, len(reply.Data.Result), reply.Certificate.Watermark, began.Unix())
		c.compareDump(q, reply.Data.Result, func(w *write) bool { return w.ackedBy(began) || !w.producer.Pushes && w.t <= complete })
	}
}

// compareDump requires a server to hold every sample that is due, and none that nobody sent.
func (c *checker) compareDump(q record.Query, dump []record.Series, due func(*write) bool) {
	got := map[sample]float64{}
	for _, s := range dump {
		name, series := s.Metric["__name__"], labels.FromMap(s.Metric).String()
		if c.producers[s.Metric["instance"]] == nil || slices.Contains(scrapeReports, name) {
			continue
		}
		for _, point := range s.Values {
			if _, twice := got[sample{series, point.T}]; twice {
				c.broke(Saved, q.Sent, "%s has %s at %d twice", q.URL, series, point.T)
			}
			got[sample{series, point.T}] = point.V
		}
	}
	for series, stored := range c.store {
		for _, s := range stored.samples {
			v, found := got[sample{series, s.t}]
			delete(got, sample{series, s.t})
			if found && v != s.v || !found && !value.IsStaleNaN(s.v) && due(s.write) {
				c.broke(Saved, q.Sent, "%s has %v (found: %t) for %s at %d, not %v", q.URL, v, found, series, s.t, s.v)
			}
		}
	}
	for s := range got {
		c.broke(Saved, q.Sent, "%s has %s at %d, which nobody sent", q.URL, s.series, s.t)
	}
}

// scrapeReports are what a collector adds to a scrape, besides up.
var scrapeReports = []string{"scrape_duration_seconds", "scrape_samples_scraped", "scrape_samples_post_metric_relabeling", "scrape_series_added"}
