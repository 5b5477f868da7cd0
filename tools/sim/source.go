package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
	"vouch/tools/faults/produced"
)

// A route is how a source's samples reach the cluster.
type route string

const (
	scraped     route = "a collector"
	remoteWrite route = "remote write"
	otlp        route = "OTLP"
)

// A source is one stream of a producer. Its application produces at every interval, whatever has become of
// the collector or the queues that should carry the samples.
type source struct {
	*fleet
	produced.Habits
	quirks
	id, job, cluster string
	route            route
	born             int64

	gone     bool // the application has ended
	failing  bool // it runs, but cannot be scraped
	unmarked bool // its series end without stale markers
	batch    int  // the label of a series that churns
	extra    int  // more series than a limit allows
	padding  int  // of their labels
	work     float64
	live     []*produced.Series
	scraped  []*produced.Series // by the collector's last scrape

	agent     *host
	collector *collector // nil while there is none
	lapsesAt  int64      // until when one that has lost its spool may pass for cut off
	queues    [3]queue
}

// A queue is one of a pusher's. It sends in order, and again until it is acknowledged.
type queue struct {
	link    link
	waiting []request
	busy    bool
	dropped int // how many more requests it will give up on
}

type request struct {
	samples []stream.Sample
	ends    []*produced.Series // that it is the first export to leave out
	t       int64
}

func (f *fleet) start(s *source) *source {
	s.fleet, s.born, s.Scraped, f.sources = f, f.now, s.route == scraped, append(f.sources, s)
	s.Exported = s.route == otlp
	f.tell("%s starts: every %s, %s late", s, duration(s.Every), duration(s.Delay))
	if s.Scraped && s.shares == nil {
		s.agent = &host{world: f.world, id: s.id}
		s.agent.startClock()
		s.startCollector(s.newSpool(), false)
	}
	f.every(f.between(1, s.Every), s.Every, s.produce)
	return s
}

func (s *source) String() string {
	return fmt.Sprintf("%s (%s in %s, by %s)", s.id, s.job, s.cluster, s.route)
}

func (s *source) newSpool() string {
	s.agent.spools = s.fleet.spools // Twins must not share a folder.
	s.fleet.spools++
	return s.agent.newSpool()
}

func (s *source) startCollector(dir string, kept bool) {
	sp, err := spool.Open(dir, 1<<20, s.now, discard)
	s.must(err)
	s.collector = &collector{host: s.agent, dir: dir,
		sequencer: stream.NewSequencer(s.id, sp.Queue(s.id), duration(s.between(50, 350)), s.agent.time(), s.random, discard)}
	s.recall(kept && s.untidy)
	s.collector.advance(nil)
}

func (s *source) series(name string, more ...string) *produced.Series {
	job := s.job
	if s.honored && name != "up" {
		job += "-exported"
	}
	return s.ledger.Series(labels.FromStrings(append(more, "__name__", name, producerLabel, s.id, "job", job, "cluster", s.cluster)...), s.Habits)
}

// read returns the application's series, after up.
func (s *source) read() []*produced.Series {
	all := []*produced.Series{s.series("up"), s.series("level", "lane", "a"), s.series("level", "lane", "b"),
		s.series("work_total"), s.series("rows", "batch", strconv.Itoa(s.batch))}
	for i := range s.extra {
		all = append(all, s.series("level", "lane", strconv.Itoa(i)+strings.Repeat("x", s.padding)))
	}
	if s.route == otlp {
		return all[1:]
	}
	return all
}

func (s *source) produce() bool {
	if s.reloaded {
		s.reloaded, s.loop = false, nil
		s.every(s.between(1, s.Every-100), s.Every, s.produce)
		return false
	}
	s.began = cmp.Or(s.began, s.now)
	var now []*produced.Series
	if !s.gone {
		now = s.read()
	}
	r := request{t: s.now}
	s.work += float64(s.between(1, 100))
	for _, series := range now {
		v := float64(s.between(1, 1e6))
		switch series.Labels.Get("__name__") {
		case "work_total":
			v = s.work
		case "up":
			v = map[bool]float64{false: 1}[s.failing]
		}
		sample := stream.Sample{Labels: series.Labels, T: s.now, F: v, Stamped: s.stamped(series)}
		if sample.Stamped {
			early := s.between(1, s.Every/3)
			// Until a scrape has shown that the target dates its samples, one that is missed is due at its scrape.
			if s.dated || !s.failing && s.owner().collector != nil {
				sample.T -= early
			}
		}
		series.Add(sample.T, v)
		r.samples = append(r.samples, sample)
	}
	for _, series := range s.live {
		switch {
		case slices.Contains(now, series):
		case s.stamped(series):
			series.LeftOut(s.now)
		case s.route == otlp && !s.gone:
			series.LeftOut(s.now)
			r.ends = append(r.ends, series)
		case s.route != otlp && !s.unmarked:
			series.Add(s.now, produced.Stale)
			r.samples = append(r.samples, stream.Sample{Labels: series.Labels, T: s.now, F: produced.Stale})
		}
	}
	s.live = now
	if s.Scraped {
		s.scrape(r.samples)
	} else {
		s.after(s.Delay, func() { s.push(r) })
	}
	return !s.gone
}

// scrape does as Prometheus's loop does. A scrape that fails has only up, and marks the others stale.
func (s *source) scrape(samples []stream.Sample) {
	if s.owner().collector == nil || len(samples) == 0 {
		return
	} else if s.untidy {
		s.account(samples)
		return
	}
	now := s.live
	if s.failing && !s.gone {
		samples, now = samples[:1:1], now[:1]
		for _, series := range s.scraped {
			if series != now[0] {
				samples = append(samples, stream.Sample{Labels: series.Labels, T: s.now, F: produced.Stale})
			}
		}
	}
	s.scraped = now
	s.collector.advance([]stream.Scrape{{Samples: samples}})
}

// push sends an export whole. Remote write gives each series to one of its queues, for good.
func (s *source) push(r request) {
	parts := [len(s.queues)]request{r}
	if s.route == remoteWrite {
		parts[0].samples = nil
		for _, x := range r.samples {
			part := &parts[x.Labels.Hash()%uint64(len(parts))]
			part.samples = append(part.samples, x)
		}
	}
	for i, part := range parts {
		if q := &s.queues[i]; len(part.samples) > 0 && q.dropped > 0 {
			q.dropped--
		} else if len(part.samples) > 0 {
			q.waiting = append(q.waiting, part)
			s.after(s.between(0, 900), func() { s.drain(q) })
		}
	}
}

func (s *source) drain(q *queue) {
	if q.busy || len(q.waiting) == 0 {
		return
	}
	q.busy = true
	r, b := q.waiting[0], new(batch.Batch)
	s.must(b.Decode(encode(s.id, batch.Push, r.samples)[0]))
	if s.route == otlp {
		b.Stream = batch.Stream(2*slices.Index(s.sources, s) + 1)
	}
	s.send([][]byte{b.AppendTo(nil)}, q.link, func(verdicts []batch.Verdict) {
		if verdicts != nil {
			q.waiting = q.waiting[1:]
			for _, series := range r.ends {
				series.Acked(r.t, s.now, false)
			}
		}
		q.busy = false
		s.after(50, func() { s.drain(q) })
	})
}
