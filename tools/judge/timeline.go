package main

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	infinite = 1e9 // stands for a time that never ended, since JSON has no such number

	bucketWidth Millis = 10_000
	// grace is how long a target has to take a backlog. After that, its refusals are its own fault.
	grace Millis = 60_000
)

// A cause is why enough producers were missing for a refusal as `incomplete`. The most innocent comes first.
type cause int

const (
	noRefusal cause = iota
	heldBack
	inBacklog
	notTaken // This one and the next are no excuse.
	nobodyMissing
)

func (c cause) String() string {
	return [...]string{"", "excused: producers dead or held back", "excused: their backlog",
		"unexcused: pushes not taken", "unexcused: too few were missing"}[c]
}

// refresh is one sending of a dashboard, or of a single query.
type refresh struct {
	due       Millis
	ms        float64
	latecomer bool // it was closed at the start
	failed    bool // other than as incomplete
	refused   cause
	unfed     cause   // why over 1% of the fleet was far behind with its pushes at the time, if it was
	stale     float64 // how far its oldest watermark lay behind the time asked for, in ms
}

func (r *refresh) latency() float64 {
	if r.failed || max(r.refused, r.unfed) >= notTaken {
		return infinite
	}
	return r.ms
}

type refusal struct {
	*refresh
	Query
	sent, done time.Time
	catchingUp bool // its certificate may name some host so
}

// Timeline collects what happened when in a measured phase. Things count at the time that they were due.
type Timeline struct {
	st       *Stage
	operands *operands

	mu         sync.Mutex
	buckets    []Bucket
	dashboards []*refresh
	refusals   []refusal
	pages      []*refresh
}

type Bucket struct {
	From            float64 `json:"from_s"`
	Dashboards      int     `json:"dashboards"`
	Slow            int     `json:"slow"`    // took 1 s or more
	Excused         int     `json:"excused"` // lacked panels only by excused refusals
	Failed          int     `json:"failed"`
	DashboardP50    float64 `json:"dashboard_p50_ms"`
	DashboardP99    float64 `json:"dashboard_p99_ms"`
	AllDashboardP99 float64 `json:"all_dashboard_p99_ms"`
	Queries         int     `json:"queries"`
	FailedQueries   int     `json:"failed_queries"`
	ScrapesOwed     int     `json:"scrapes_owed"` // made and not yet acknowledged, at its end
	Cores           float64 `json:"cores"`
	PeakRSSMiB      float64 `json:"peak_rss_mib"`
	PageDelayMax    float64 `json:"page_delay_max_ms,omitempty"`

	// Pushes count when their reply came, or failed to.
	Acks             Spread    `json:"push_ack_ms"`
	PushShares       []float64 `json:"push_shares"` // of the acknowledged ones, by URL
	PushesRefused    int       `json:"pushes_refused"`
	PushesUnanswered int       `json:"pushes_unanswered"`
	acks             []float64
}

// WorstMinute has each figure from the 60 s, in steps of a bucket, in which that figure was highest.
type WorstMinute struct {
	From            float64 `json:"from_s"`
	DashboardP99    float64 `json:"dashboard_p99_ms"` // of the dashboards that were open from the start
	BadShare        float64 `json:"bad_share"`        // failed or slow; it still moves when the p99 is infinite
	AllFrom         float64 `json:"all_from_s"`
	AllDashboardP99 float64 `json:"all_dashboard_p99_ms"`
	AllBadShare     float64 `json:"all_bad_share"`
	StalenessP50    float64 `json:"staleness_p50_ms"` // of all dashboards; older answers are cheaper
	PageDelayP99    float64 `json:"page_delay_p99_ms,omitempty"`
}

func newTimeline(st *Stage) *Timeline {
	tl := &Timeline{st: st, operands: st.fleet.newOperands(st.until), buckets: make([]Bucket, (st.until-st.zero+bucketWidth-1)/bucketWidth)}
	for i := range tl.buckets {
		tl.buckets[i].PushShares = make([]float64, len(st.target.Push))
	}
	return tl
}

// at changes the bucket of time t, unless that is in the warm-up or tl is nil.
func (tl *Timeline) at(t Millis, change func(*Bucket)) {
	if tl != nil && t >= tl.st.zero {
		tl.mu.Lock()
		defer tl.mu.Unlock()
		change(&tl.buckets[min(int((t-tl.st.zero)/bucketWidth), len(tl.buckets)-1)])
	}
}

func (tl *Timeline) meter(cpu, rss float64) {
	tl.at(now(), func(b *Bucket) { b.Cores, b.PeakRSSMiB = b.Cores+cpu, max(b.PeakRSSMiB, rss/(1<<20)) })
}

func (tl *Timeline) addAnswer(r *refresh, a *Answer) {
	tl.at(r.due, func(b *Bucket) {
		b.Queries++
		if a.Failure == "" {
			if c := a.Certificate; c != nil {
				r.stale = max(r.stale, float64(a.End-fromSeconds(c.Watermark)))
			}
			return
		}
		b.FailedQueries++
		if a.Failure == "refused incomplete" {
			tl.refusals = append(tl.refusals, refusal{r, a.Query, a.Sent, a.Done, a.Certificate.mayNameCatchingUp()})
		} else {
			r.failed = true
		}
	})
}

func (tl *Timeline) addDashboard(r *refresh, took time.Duration) {
	tl.at(r.due, func(*Bucket) { r.ms, tl.dashboards = 1000*took.Seconds(), append(tl.dashboards, r) })
}

func (tl *Timeline) addPage(due Millis, ms float64) {
	tl.at(due, func(b *Bucket) {
		b.PageDelayMax, tl.pages = max(b.PageDelayMax, ms), append(tl.pages, &refresh{due: due, ms: ms})
	})
}

// report is called once, when every answer is in.
func (tl *Timeline) report(r *StageReport) {
	st := tl.st
	tl.explain()
	for _, list := range [][]*refresh{tl.dashboards, tl.pages} {
		slices.SortFunc(list, func(a, b *refresh) int { return cmp.Compare(a.due, b.due) })
	}
	tl.markUnfed()
	early := slices.DeleteFunc(slices.Clone(tl.dashboards), func(r *refresh) bool { return r.latecomer })
	for i := range tl.buckets {
		b, from := &tl.buckets[i], st.zero+Millis(i)*bucketWidth
		to := min(from+bucketWidth, st.until)
		b.From, b.Cores, b.ScrapesOwed = (from - st.zero).Seconds(), b.Cores/(to-from).Seconds(), st.fleet.owed(to, to.Time())
		for _, d := range between(tl.dashboards, from, to) {
			switch b.Dashboards++; {
			case d.latency() == infinite:
				b.Failed++
			case d.ms >= 1000:
				b.Slow++
			case d.refused != noRefusal:
				b.Excused++
			}
		}
		b.Acks = spreadOf(b.acks)
		for url := range b.PushShares {
			b.PushShares[url] /= float64(max(1, b.Acks.N))
		}
		some, _ := latencies(between(early, from, to))
		all, _ := latencies(between(tl.dashboards, from, to))
		b.DashboardP50, b.DashboardP99, b.AllDashboardP99 = some.P50, some.P99, all.P99
	}
	w := &r.WorstMinute
	w.From, w.DashboardP99, w.BadShare = worstMinute(early, st.zero, st.until)
	w.AllFrom, w.AllDashboardP99, w.AllBadShare = worstMinute(tl.dashboards, st.zero, st.until)
	_, w.PageDelayP99, _ = worstMinute(tl.pages, st.zero, st.until)
	w.StalenessP50 = worstStaleness(tl.dashboards, st.zero, st.until)
	if end, found := st.w.lastFaultEnd(); found {
		r.FaultsEndedAt, r.RecoveredAfter = new(end.Seconds()), new(recovery(tl.dashboards, st.zero+end, st.until))
	}
	r.WholeFrom, r.CalmFor = wholeFrom(tl.dashboards, st.zero, st.until), st.producers.calmFor.Seconds()
	r.Timeline = tl.buckets
}

// between returns those of a sorted list that were due in [from, to).
func between(list []*refresh, from, to Millis) []*refresh {
	index := func(t Millis) int { return sort.Search(len(list), func(i int) bool { return list[i].due >= t }) }
	return list[index(from):index(to)]
}

// latencies also gives the share that took a second or more.
func latencies(list []*refresh) (s Spread, bad float64) {
	var values []float64
	for _, r := range list {
		values = append(values, r.latency())
		if r.latency() >= 1000 {
			bad++
		}
	}
	return spreadOf(values), bad / float64(max(1, len(list)))
}

// worstMinute gives the highest p99 of any minute, when that began, and the highest bad share of any.
func worstMinute(list []*refresh, zero, until Millis) (at, p99, bad float64) {
	for from := zero; from == zero || from+60_000 < until+bucketWidth; from += bucketWidth {
		s, share := latencies(between(list, from, from+60_000))
		if s.P99 > p99 || s.P99 == p99 && share > bad {
			at, p99 = (from - zero).Seconds(), s.P99
		}
		bad = max(bad, share)
	}
	return at, p99, bad
}

// worstStaleness is the highest median of any minute.
func worstStaleness(list []*refresh, zero, until Millis) (worst float64) {
	for from := zero; from == zero || from+60_000 < until+bucketWidth; from += bucketWidth {
		var values []float64
		for _, r := range between(list, from, from+60_000) {
			if !r.failed && r.refused == noRefusal {
				values = append(values, r.stale)
			}
		}
		worst = max(worst, spreadOf(values).P50)
	}
	return worst
}

// farBehind is how long a scrape may go unacknowledged, or a rule's step undecided, before that spoils other figures.
func (st *Stage) farBehind() Millis {
	limit := fromSeconds((&Query{Params: merged(st.w.Params, st.o.Params)}).param("max_staleness", 60)) / 2
	if st.w.Senders.Hosts > 0 {
		limit += st.w.Senders.Flush
	}
	return limit
}

// markUnfed marks the dashboards of each second in which over 1% of the producers, or of the series, were far behind
// and no fault was holding them. A target that takes no pushes need not refuse: it can name everybody as absent,
// withhold the newest points, and answer at once.
func (tl *Timeline) markUnfed() {
	st, f := tl.st, tl.st.fleet
	outages, limit, series := st.outages(), st.farBehind(), make([]int, len(f.hosts))
	for i, h := range f.hosts {
		series[i] = f.seriesCount(h)
	}
	parallel(int((st.until-st.zero+999)/1000), runtime.GOMAXPROCS(0), func(second int) {
		t := st.zero + 1000*Millis(second)
		var hosts, weight [notTaken + 1]int // of those with this cause or a worse one
		for i, h := range f.hosts {
			acked, why := h.ackedBy(t.Time()), noRefusal
			if f.timeOf(h, h.first) > t || acked >= int(h.end.Load()) {
				continue
			}
			if acked < f.scrapedBy(h, t-limit) {
				why = causeAfter(h.excusedUntil(t, outages), t)
			}
			for c := range why + 1 {
				hosts[c], weight[c] = hosts[c]+1, weight[c]+series[i]
			}
		}
		for _, why := range []cause{notTaken, inBacklog} {
			if 100*hosts[why] > hosts[noRefusal] || 100*weight[why] > weight[noRefusal] {
				for _, d := range between(tl.dashboards, t, t+1000) {
					d.unfed = why
					st.stats.count("dashboards_while_far_behind", why.String())
				}
				return
			}
		}
	})
}

// lastFaultEnd is when the last process event or cut-off ends. One that is for good ends as it begins.
func (w *Workload) lastFaultEnd() (end Millis, found bool) {
	add := func(at, lasts Millis) {
		if at+lasts < w.Duration {
			at += lasts
		}
		if at < w.Duration {
			end, found = max(end, at), true
		}
	}
	for _, e := range w.Events {
		if oneOf(e.Do, "kill pause wipe") {
			add(e.At, e.For)
		}
	}
	for _, f := range w.Faults {
		switch {
		case f.Kind != "cutoff":
		case f.Ago > 0:
			add(0, f.For)
		case f.At != nil:
			add(*f.At, f.For)
		}
	}
	return end, found
}

// recovery is the whole seconds after end from which, in every 10 s until the run's last, 99% of dashboards were
// whole in under 1 s. Those refused for producers that are still dead or held back are left out, but not those
// refused for a backlog. None is whole until the backlog has been taken.
func recovery(dashboards []*refresh, end, until Millis) (seconds float64) {
	for from := end; ; from += 1000 {
		counted, good := 0, 0
		for _, d := range between(dashboards, from, from+bucketWidth) {
			if d.latency() >= 1000 || d.refused != heldBack || d.unfed != noRefusal {
				counted++
			}
			if d.latency() < 1000 && max(d.refused, d.unfed) == noRefusal {
				good++
			}
		}
		switch bad, last := 100*good < 99*counted, from+bucketWidth >= until; {
		case bad && last:
			return infinite
		case last:
			return seconds
		case bad:
			seconds = (from + 1000 - end).Seconds()
		}
	}
}

// wholeFrom is the second from which no dashboard lacked a panel or a backlog, however slow it was, and infinite if one
// did in the last 10 s. Only those refused for producers that are still dead or held back are left out.
func wholeFrom(dashboards []*refresh, zero, until Millis) float64 {
	for _, d := range slices.Backward(dashboards) {
		switch {
		case !d.failed && max(d.refused, d.unfed) <= heldBack:
		case d.due+bucketWidth >= until:
			return infinite
		default:
			return (d.due + 1 - zero).Seconds()
		}
	}
	return 0
}

// outages are the times when nobody could push.
func (st *Stage) outages() (outages [][2]Millis) {
	for i, e := range st.w.Events {
		if !oneOf(e.Do, "kill pause wipe") {
			continue
		}
		if found, err := st.target.find(e.Target, mix(st.fleet.seed, uint64(i))); err == nil && st.target.wholeRole(found) {
			outages = append(outages, [2]Millis{st.zero + e.At, st.zero + e.At + e.For})
		}
	}
	return outages
}

// excusedUntil is the end of the last fault that kept back any of the host's samples up to time t.
func (h *Host) excusedUntil(t Millis, outages [][2]Millis) Millis {
	until := h.heldUntil(t)
	for _, outage := range outages {
		if outage[0] <= t {
			until = max(until, outage[1])
		}
	}
	return until
}

// causeAfter is why a live host is behind at time t, if faults held it until a time.
func causeAfter(until, t Millis) cause {
	switch {
	case until >= t:
		return heldBack
	case until+grace >= t:
		return inBacklog
	}
	return notTaken
}

func (r *StageReport) printTimeline(w io.Writer) {
	const row = "  %6v %10v %6v %7v %6v %8.5v %8.5v %8.5v %14v %12v %6.3v\n"
	fmt.Fprintf(w, "\n  from s dashboards   slow excused failed   p50 ms   p99 ms  all p99 failed queries scrapes owed  cores\n")
	for _, b := range r.Timeline[:min(len(r.Timeline), 90)] {
		fmt.Fprintf(w, row, b.From, b.Dashboards, b.Slow, b.Excused, b.Failed, b.DashboardP50, b.DashboardP99,
			b.AllDashboardP99, b.FailedQueries, b.ScrapesOwed, b.Cores)
	}
	fmt.Fprintf(w, "\n  from s   pushes ack p50 ms ack p99 ms refused unanswered  share of each URL\n")
	for _, b := range r.Timeline[:min(len(r.Timeline), 90)] {
		fmt.Fprintf(w, "  %6v %8d %10.1f %10.1f %7d %10d  %.2f\n", b.From, b.Acks.N, b.Acks.P50, b.Acks.P99, b.PushesRefused, b.PushesUnanswered, b.PushShares)
	}
	punctual, late := r.Spreads["calm_ack_punctual_ms"], r.Spreads["calm_ack_late_ms"]
	fmt.Fprintf(w, "  acks in calm, the first %g s: of %d punctual pushes p50 %.1f ms, p99 %.1f ms; of %d late ones p50 %.1f ms, p99 %.1f ms\n",
		r.CalmFor, punctual.N, punctual.P50, punctual.P99, late.N, late.P50, late.P99)
	fmt.Fprintf(w, "  every dashboard that was due from %.5g s on was whole\n", r.WholeFrom)
	m := r.WorstMinute
	fmt.Fprintf(w, "  worst minute: dashboard p99 %.5g ms from %g s, %.2f%% failed or slow; with those opened later, %.5g ms from %g s, %.2f%%\n",
		m.DashboardP99, m.From, 100*m.BadShare, m.AllDashboardP99, m.AllFrom, 100*m.AllBadShare)
	fmt.Fprintf(w, "  in the stalest minute, the median dashboard was %.5g ms behind\n", m.StalenessP50)
	if r.RecoveredAfter != nil {
		fmt.Fprintf(w, "  recovered %g s after the last fault ended at %g s\n", *r.RecoveredAfter, *r.FaultsEndedAt)
	}
	if p := r.Ruler; p != nil {
		fmt.Fprintf(w, "  ruler: %d rules; of %d pages, %d lost and %d false; delay p50 %.5g ms, p99 %.5g ms, and %.5g in the worst minute\n",
			p.Rules, p.PageDelay.N, p.Lost, p.False, p.PageDelay.P50, p.PageDelay.P99, m.PageDelayP99)
	}
}
