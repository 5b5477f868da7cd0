package scraper

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

// In milliseconds.
const (
	// leastWait lets a collector to which a target has moved send a batch before we send the target's stale
	// markers. Seals wait this long for a removed target's markers, and no longer.
	leastWait = 6000
	// safeAfter is when a stale marker is sure to have been acknowledged or spooled.
	safeAfter = 20_000
	// watchFor is how long after a failing target's removal another collector may report it for that to be a move.
	watchFor = 5 * 60_000
	// forgetAfter is how long a target of an earlier run may take to be discovered again.
	forgetAfter = 24 * 3600_000
)

// targetOf returns what is known of a target. The caller holds mu.
func (s *sink) targetOf(scraped *scrape.Target) *target {
	if s.targets[scraped] == nil {
		id := s.identityOf(scraped)
		interval, _ := model.ParseDuration(scraped.GetValue(model.ScrapeIntervalLabel)) // The library has checked it.
		t := &target{
			identity: id, scraped: scraped, born: s.reviews, home: s.home, interval: time.Duration(interval).Milliseconds(),
			series: map[labels.Labels]*series{}, ended: map[labels.Labels]ending{}, producers: []string{id.labels.Get(s.ProducerLabel)},
		}
		s.targets[scraped] = t
		// Its first scrape may come before the next review, and would overwrite the file of an orphan with its identity.
		if i := slices.IndexFunc(s.orphans, func(o *target) bool { return o.identity == id }); i >= 0 {
			orphan := s.orphans[i]
			s.orphans = slices.Delete(s.orphans, i, i+1)
			orphan.mu.Lock()
			defer orphan.mu.Unlock()
			t.job = orphan.job
			t.tracks = orphan.tracks
			s.passOn(orphan, t)
		}
	}
	return s.targets[scraped]
}

func (s *sink) identityOf(scraped *scrape.Target) identity {
	builder := labels.NewBuilder(labels.EmptyLabels())
	return identity{s.withExternal(scraped.Labels(builder), builder), xxhash.Sum64String(scraped.URL().String())}
}

// orphanOf returns a target if it has been removed and is waiting to end. Its loop commits once more, two intervals after its last
// scrape. If that passed for its return, its markers would be dated only then, and it would be missed until that time. The caller holds mu.
func (s *sink) orphanOf(scraped *scrape.Target) *target {
	if s.targets[scraped] != nil {
		return nil
	}
	// One that has been scraped and is not known has been removed. The target may have come and gone again since, with another loop.
	var id identity
	former := !scraped.LastScrape().IsZero()
	if former {
		id = s.identityOf(scraped)
	}
	if i := slices.IndexFunc(s.orphans, func(o *target) bool { return o.scraped == scraped || former && o.identity == id }); i >= 0 {
		return s.orphans[i]
	}
	return nil
}

// review follows discovery. Streams seal for a target from when it is found. One that has gone
// passes its series on to another with its labels, or else they end.
func (s *sink) review(configured []*config.ScrapeConfig, list func() map[string][]*scrape.Target, sources watchedSources) {
	s.mu.Lock()
	s.reviews++
	s.mu.Unlock()
	pools := list() // This may wait for a scrape, and so for mu.
	s.mu.Lock()
	defer s.mu.Unlock()

	if s.reviews%60 == 0 {
		s.leaders.expire(s.streams.Clock().Now().UnixMilli())
	}
	jobs := map[string]*config.ScrapeConfig{}
	active := map[*target]bool{}
	unknown := false
	for _, job := range configured {
		jobs[job.JobName] = job
		for _, scraped := range pools[job.JobName] {
			t := s.targetOf(scraped)
			active[t] = true
			if reached := s.discover(t, job); !reached && mayRelabel(job) {
				unknown = true
			}
		}
	}
	s.streams.UnknownTarget.Store(unknown)
	maps.DeleteFunc(s.targets, func(scraped *scrape.Target, t *target) bool {
		gone := !active[t] && t.born < s.reviews && t.scrapes.Load() == 0
		if gone {
			t.part = partOf(scraped.DiscoveredLabels(labels.NewBuilder(labels.EmptyLabels())).Get)
			s.orphans = append(s.orphans, t)
		}
		return gone
	})
	if len(s.orphans) == 0 {
		return
	}
	others := s.surveyOf(active)
	s.orphans = slices.DeleteFunc(s.orphans, func(t *target) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		if successor := cmp.Or(others.successors[t.identity], others.successors[identity{labels: t.labels}]); successor != nil && !t.empty() {
			s.passOn(t, successor)
			return true
		}
		_, listed := pools[t.job]
		s.forgetEnded(t)
		if t.orphaned == 0 && sources.mayReturn(t.job, t.part) { // It keeps its hold, or seals would vouch for its last values.
			return false
		}
		// One with a hold has been discovered in this run.
		sure := t.next != nil || t.last != 0 || t.home == s.home && (jobs[t.job] == nil ||
			listed && sources.haveAnswered(t.job, cmp.Or(t.part, partByLabels(jobs[t.job], t.labels))))
		// If only its labels have changed, its series must end at the very scrape at which the new ones begin, or both would be counted.
		removed := t.last != 0 || sure && t.unsure != 0 && s.streams.Clock().Now().UnixMilli() > t.unsure+leastWait
		newcomers := others.newcomers[s.endpointOf(t)]
		if newcomers == nil && t.last == 0 { // While we waited to be sure, its successor may have been scraped several times.
			newcomers = others.unsettled[s.endpointOf(t)]
		}
		if newcomers != nil && removed && t.waited == 0 {
			successor := t.pickFrom(newcomers)
			for l, state := range t.series {
				// The old up is about to end, and with it the failure that it has shown. Series that go on failing need one of their own.
				state.marked = false
				if state.stamped > 0 {
					state.becomes = t.nameUnder(successor, cmp.Or(state.becomes, l))
				}
			}
			s.passOn(t, successor)
			return true
		}
		return s.end(t, sure, others) && t.empty()
	})
}

// mayRelabel reports whether a job's series can have another job or producer than their up.
func mayRelabel(job *config.ScrapeConfig) bool {
	return job.HonorLabels || slices.ContainsFunc(job.MetricRelabelConfigs, func(c *relabel.Config) bool {
		return !slices.Contains([]relabel.Action{relabel.Keep, relabel.Drop, relabel.KeepEqual, relabel.DropEqual}, c.Action)
	})
}

func (s *sink) discover(t *target, job *config.ScrapeConfig) (reached bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.config = job
	if t.job != job.JobName || t.tracks != job.TrackTimestampsStaleness {
		t.job, t.tracks = job.JobName, job.TrackTimestampsStaleness
		s.save(t)
	}
	if t.next == nil {
		t.next = s.streams.Expect(t.producers, batch.Forever)
	}
	s.forgetEnded(t)
	return t.reached
}

func (s *sink) forgetEnded(t *target) {
	before, now := len(t.ended), s.streams.Clock().Now().UnixMilli()
	for l, e := range t.ended {
		if e.noticed == 0 {
			t.ended[l] = ending{e.stamped, now}
		} else if now > e.noticed+safeAfter {
			delete(t.ended, l)
		}
	}
	if len(t.ended) < before {
		s.save(t)
	}
}

// passOn makes an orphan's series those of the target that has taken its place. The next scrape then shows what has become of them.
func (s *sink) passOn(t, successor *target) {
	successor.mu.Lock()
	defer successor.mu.Unlock()
	s.leaders.passOn(t, successor)
	for l, state := range t.series {
		if successor.series[l] == nil {
			successor.series[l] = state
			delete(successor.ended, l)
		}
	}
	for l, e := range t.ended {
		if successor.series[l] == nil {
			successor.ended[l] = e
		}
	}
	dated := false
	for _, state := range t.series {
		dated = dated || state.stamped > 0
	}
	t.series = nil
	t.ended = nil
	successor.changed, successor.succeeds = true, true
	successor.usuallyDropped, successor.droppedBefore = t.usuallyDropped, max(t.usuallyDropped, t.droppedBefore)
	s.save(t) // The successor's file may have the same name, and so is written after this one is deleted.
	switch {
	case successor.last > t.last: // It has been scraped already.
		s.account(successor, nil, scrapes{})
	case successor.last != 0:
		s.handOver(successor, nil, scrapes{}, 0, successor.last+successor.interval)
	case t.waited != 0: // It was only being watched, and its last turn is long past.
		s.handOver(successor, nil, scrapes{}, 0, batch.Forever)
	case t.next != nil && t.last != 0 && dated: // Once a seal had passed their turn, they would be overdue.
		s.handOver(successor, nil, scrapes{}, 0, t.last+t.interval)
	case t.next != nil && t.last != 0: // Its first scrape may take a whole interval, and must not be passed over.
		s.handOver(successor, nil, scrapes{}, 0, t.last+t.interval+successor.interval)
	default:
		s.handOver(successor, nil, scrapes{}, 0, batch.Forever)
	}
	t.changed = true
	s.handOver(t, nil, scrapes{}, 0, batch.Never) // Its failures end only now that they are the successor's.
}

// A survey is what a review knows of the targets that are being scraped.
type survey struct {
	successors map[identity]*target   // with no URL, for one whose own URL has changed
	newcomers  map[endpoint][]*target // those that have had one scrape at most
	unsettled  map[endpoint][]*target // those that have had more, which all failed or were under labels that are new in this run
	byProducer map[string][]*target
	unscraped  bool // one has yet to show its series
}

// An endpoint is what a target scrapes, and for which producer.
type endpoint struct {
	producer string
	url      uint64
}

func (s *sink) endpointOf(t *target) endpoint { return endpoint{t.labels.Get(s.ProducerLabel), t.url} }

func (s *sink) surveyOf(active map[*target]bool) survey {
	v := survey{successors: map[identity]*target{}, newcomers: map[endpoint][]*target{}, unsettled: map[endpoint][]*target{}, byProducer: map[string][]*target{}}
	for t := range active {
		t.mu.Lock()
		v.successors[t.identity], v.successors[identity{labels: t.labels}], v.unscraped = t, t, v.unscraped || t.last == 0
		e := s.endpointOf(t)
		if t.last == 0 || t.first {
			v.newcomers[e] = append(v.newcomers[e], t)
		} else if !t.reached || !t.succeeds {
			v.unsettled[e] = append(v.unsettled[e], t)
		}
		for _, producer := range t.producers {
			v.byProducer[producer] = append(v.byProducer[producer], t)
		}
		t.mu.Unlock()
	}
	return v
}

// pickFrom returns the newcomer that has most of an orphan's labels, since several jobs may scrape one endpoint.
// That one goes to the back, so that orphans which labels do not tell apart get one each.
func (t *target) pickFrom(newcomers []*target) *target {
	shared := func(other *target) (n int) {
		t.labels.Range(func(l labels.Label) {
			if other.labels.Get(l.Name) == l.Value {
				n++
			}
		})
		return n
	}
	best := slices.MaxFunc(newcomers, func(a, b *target) int { return shared(a) - shared(b) })
	i := slices.Index(newcomers, best)
	copy(newcomers[i:], newcomers[i+1:])
	newcomers[len(newcomers)-1] = best
	return best
}

// nameUnder returns the labels that one of a target's series would have as its successor's.
func (t *target) nameUnder(successor *target, l labels.Labels) labels.Labels {
	b := labels.NewBuilder(successor.labels)
	t.labels.Range(func(own labels.Label) {
		if !l.Has(own.Name) { // Metric relabeling has dropped it.
			b.Del(own.Name)
		}
	})
	l.Range(func(l labels.Label) {
		if t.labels.Get(l.Name) != l.Value {
			b.Set(l.Name, l.Value)
		}
	})
	return b.Labels()
}

func (v survey) has(producer string, l labels.Labels) bool {
	return slices.ContainsFunc(v.byProducer[producer], func(t *target) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.series[l] != nil
	})
}

// owns reports whether a series has all of a target's labels. With honor_labels or relabeling it may not, and
// another target can then have the very same series, as when an exporter's address changes.
func (t *target) owns(l labels.Labels) bool {
	owns := true
	t.labels.Range(func(own labels.Label) { owns = owns && l.Get(own.Name) == own.Value })
	return owns
}

// end ends an orphan's series when it is time to, and reports whether they have. A target of an earlier run has been
// removed only if that is sure. Otherwise discovery may just be failing, and the cluster must go on missing its series.
func (s *sink) end(t *target, sure bool, others survey) bool {
	now := s.streams.Clock().Now().UnixMilli()
	first := t.orphaned == 0
	t.orphaned = cmp.Or(t.orphaned, now)
	if first || !sure {
		t.unsure = now
	}
	// As Prometheus does, we date the markers at the first scrape that was not made, and wait for the target to come back.
	at := t.last + t.interval
	wait := max(t.interval*11/10, leastWait)
	switch {
	case t.last != 0:
	case len(t.series) == 0, now > t.unsure+leastWait:
		at, wait = now, 0
	case now < t.orphaned+forgetAfter:
		return false
	default:
		at = now
		wait = 0
		t.series = nil
		t.changed = true
	}
	over := now >= at+wait
	found := scrapes{}
	due := batch.Never
	if over && t.waited == 0 {
		t.waited = now
	} else if over { // What is left has been failing until now.
		at = now
	}
	// A collector to which a failing target has moved has never seen its series. The shard can tell by the target's up that
	// they have not ended, but only if they have its labels. The others stay ours, and failing, until that up is no longer 0.
	moved, judged := s.streams.FailsElsewhere(t.labels.Get(s.ProducerLabel))
	for l, w := range t.watched {
		if moved && !others.has(l.Get(s.ProducerLabel), l) { // It has not ended after all.
			t.series[l], t.changed = &series{failedAt: w.since}, true
			delete(t.ended, l)
			t.lack(found.of(l.Get(s.ProducerLabel)), l, w.since, batch.Failed)
		}
		if moved || now > w.until {
			delete(t.watched, l)
		}
	}
	for l, state := range t.series {
		// One that its target dates would be overdue before the wait was over.
		if !over && (state.stamped == 0 || now < at) {
			continue
		}
		switch producer := l.Get(s.ProducerLabel); {
		case others.has(producer, l):
			delete(t.series, l)
			t.changed = true
		case t.last == 0 && others.unscraped && !t.owns(l):
		case !t.owns(l) && (moved || state.failedAt != 0 && (!over || judged <= t.waited)):
			if state.failedAt == 0 {
				state.failedAt = at
				t.changed = true
				t.lack(found.of(producer), l, at, batch.Failed)
			}
			due = batch.Forever // The streams must go on, or no verdict would come.
		case state.stamped == 0:
			t.watch(l, at)
			t.lack(found.of(producer), l, at, batch.Removed)
		case over || !t.tracks:
			t.watch(l, at)
			t.lack(found.of(producer), l, at, batch.Gone)
		default: // Its marker waits like any other.
			found.of(producer).Lacking = append(found.of(producer).Lacking, stream.Lack{Labels: l, Why: batch.Gone})
			state.stamped = 0
			t.changed = true
		}
	}
	if !over && wait == leastWait {
		due = at
	} else if len(t.watched) > 0 {
		due = batch.Forever
	}
	if first || over || t.changed {
		s.handOver(t, nil, found, at, due)
	}
	return over && len(t.watched) == 0
}

// watch is for a series of a removed target that is about to end. If only we know whose it is, and it was failing, it
// is failing again should another collector soon report the target so. A dated one ends too early to have waited for a verdict.
func (t *target) watch(l labels.Labels, at int64) {
	state, w := t.series[l], watch{since: cmp.Or(t.last, at) + 1}
	switch {
	case t.owns(l):
		return
	case state.failedAt != 0:
		w.until = t.orphaned + watchFor
	case state.stamped > 0:
		w.until = at + t.interval + 2*leastWait
	default:
		return
	}
	if t.watched == nil {
		t.watched = map[labels.Labels]watch{}
	}
	t.watched[l] = w
}

// signOff ends the series of this run's targets as if those had been removed. Retiring alone would leave their last values in
// the lookback, beside those of whatever takes their place. The markers are dated now: a later run may scrape at the next turn.
func (s *sink) signOff() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range slices.AppendSeq(slices.Clone(s.orphans), maps.Values(s.targets)) {
		t.mu.Lock()
		if t.next != nil || t.last != 0 {
			hold := s.streams.Hold(t.producers)
			at := max(s.streams.Clock().Now().UnixMilli(), t.last+1)
			found := scrapes{}
			moved, _ := s.streams.FailsElsewhere(t.labels.Get(s.ProducerLabel))
			for l, state := range t.series {
				producer := l.Get(s.ProducerLabel)
				if !moved || t.owns(l) {
					t.lack(found.of(producer), l, at, batch.Left)
					continue
				}
				// Nobody else knows that it is of the failing target. It stays failing, as if this collector had died.
				s.streams.Stay(producer)
				if state.failedAt == 0 {
					state.failedAt = at
					t.changed = true
					t.lack(found.of(producer), l, at, batch.Failed)
				}
			}
			s.handOver(t, hold, found, at, batch.Never)
		}
		t.mu.Unlock()
	}
}
