package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/wire/batch"
	"vouch/tools/faults/produced"
)

// A fleet is a world whose producers have troubles, and whose answers are held to what those produced.
type fleet struct {
	*world
	ledger  *produced.Ledger
	markers map[stamp]bool // that have been sent or written
	lists   map[batch.Digest][]labels.Labels
	seals   map[string]int64 // the newest of each producer that is saved
	sources []*source
	spools  int
	panels  []panel
	untidy  bool // see untidy.go
}

var fleetQueries = []string{
	`level`,
	`sum by (job) (level)`,
	`sum by (cluster) (level)`,
	`sum(rows)`,
	`count_over_time(level[45s])`,
	`sum by (instance) (count_over_time(level{lane="b"}[20s]))`,
	`sum by (job) (rate(work_total[2m]))`,
	`sum by (job) (sum_over_time(rows[1m]))`,
	`sum by (job) (sum_over_time(level[30m]))`,
	`sum by (job) (count_over_time(up[1m]))`,
}

// troubles are what can befall a source. Each reports whether it applies to this one.
var sourceTroubles = map[string]func(*source) bool{
	"failing scrapes": (*source).failScrapes,
	"dead collectors": (*source).loseCollector,
	"limits":          (*source).exceedLimit,
	"twins":           (*source).addTwin,
	"stalled queues":  (*source).stall,
	"lost requests":   (*source).loseRequests,
	"churn":           (*source).churn,
	"deploys":         (*source).deploy,
	"scale-downs":     (*source).scaleDown,
	"server faults":   (*source).harmServer,
}

// The limits leave room for two streams of a producer, and for the series that churn has yet to end.
const fleetSeries, fleetLabelBytes = 40, 8000

func newFleet(seed uint64, dir string) *fleet {
	limits := roster.DefaultLimits()
	limits.MaxSeries, limits.MaxLabelBytes = fleetSeries, fleetLabelBytes
	f := &fleet{world: newWorld(setup{seed: seed, shards: 1 + int(seed%2), servers: 2, limits: limits, dir: dir}),
		ledger: produced.New(), markers: map[stamp]bool{}, lists: map[batch.Digest][]labels.Labels{}, seals: map[string]int64{}}
	f.witness = f
	return f
}

// happen plays a fleet with some of the troubles.
func (f *fleet) happen(troubles []string) {
	f.servers[1].lag = pick[int64](f.world, 0, 200, 800)
	for _, job := range []string{"api", "web", "db"} {
		like := source{fleet: f, job: job, cluster: "east", route: pick(f.world, scraped, remoteWrite, otlp)}
		like.Every = pick(f.world, 5*second, 10*second, 15*second, 15*second, minute)
		if like.route != scraped && f.chance(0.3) {
			like.Delay = pick(f.world, 3*second, 20*second, 30*second, 2*minute)
		}
		like.unmarked = like.route == remoteWrite && f.chance(0.5)
		if f.untidy {
			like.drawQuirks()
		}
		for range f.between(1, 4) {
			f.startLike(&like)
		}
	}
	queries, all := fleetQueries, maps.Clone(sourceTroubles)
	if f.untidy {
		queries = slices.Concat(queries, untidyQueries)
		maps.Copy(all, untidyTroubles)
	}
	for _, expr := range queries {
		f.panels = append(f.panels, panel{Query: plan.Query{Expr: expr, Step: 15 * time.Second, Range: pick(f.world, 0, 2*time.Minute, 20*time.Minute)}})
	}
	f.declare(f.panels, 0)
	f.every(5*second, 3*second+f.between(0, 999), f.visit)
	f.run(pick(f.world, 30*second, 4*minute))
	for range 10 {
		name := pick(f.world, troubles...)
		for _, i := range f.random.Perm(len(f.sources)) {
			if s := f.sources[i]; !s.gone && all[name](s) {
				f.reached[name]++
				break
			}
		}
		f.run(f.between(0, minute))
	}
	f.run(pick(f.world, minute, minute, 6*minute, 17*minute))
}

func (f *fleet) startLike(s *source) *source {
	return f.start(&source{id: fmt.Sprint(s.job, "-", len(f.sources)), job: s.job, cluster: s.cluster, route: s.route, Habits: s.Habits, unmarked: s.unmarked,
		quirks: quirks{honored: s.honored}})
}

func (f *fleet) visit() bool {
	server, p := pick(f.world, f.servers...), pick(f.world, f.panels...)
	if !server.up() {
		return true
	}
	req := f.request(p)
	req.MinCoverage = pick(f.world, 0, 0.9, 0.9, 1)
	if f.chance(0.15) {
		req.Source = certificate.Exact
	}
	answer, err := server.engine.Query(context.Background(), req)
	reply := map[string]any{"certificate": answer.Certificate}
	if err != nil {
		reply["error"] = err.Error()
	} else {
		reply["data"] = json.RawMessage(answer.Data)
	}
	body, err := json.Marshal(reply)
	f.must(err)
	a := produced.Answer{Expr: req.Expr, Start: req.Grid.Start, End: req.Grid.End, Step: req.Grid.Step,
		MinCoverage: req.MinCoverage, MaxStaleness: req.MaxStaleness.Milliseconds(), Asked: f.now, Returned: f.now, Body: body}
	f.after(verdictWait, func() { f.judge(a) }) // By then it knows what became of the batches in flight.
	return true
}

func (f *fleet) judge(a produced.Answer) {
	if err := f.ledger.Check(a); errors.Is(err, produced.ErrBlameless) {
		f.noteCaution(err)
	} else {
		f.must(err)
	}
}

func (f *fleet) sent(b *batch.Batch) {
	if len(b.Samples.SeriesList) > 0 {
		list, err := b.Samples.SeriesList.Decode()
		f.must(err)
		f.lists[b.Samples.Digest] = list
	}
	for i, l := range f.lists[b.Samples.Digest] {
		for j, end := b.Samples.Bounds(i); j < end; j++ {
			if value.IsStaleNaN(b.Samples.Floats[j]) {
				f.markers[stamp{l.Hash(), b.Samples.Times[j]}] = true
			}
		}
	}
	f.each(b, func(s *produced.Series, t int64) { s.Sent(t, f.now) })
}

func (f *fleet) acked(b *batch.Batch, v batch.Verdict) {
	f.seals[b.Producer] = max(f.seals[b.Producer], b.Seal)
	f.each(b, func(s *produced.Series, t int64) { s.Acked(t, f.now, v.Refused > 0) })
}

// A stamp is a series, by the hash of its labels, and a time.
type stamp struct {
	series uint64
	t      int64
}

// stored tells the ledger of the stale markers that a shard has written itself.
func (f *fleet) stored(all []promql.Series) {
	for _, s := range all {
		for _, p := range s.Floats {
			if at := (stamp{s.Metric.Hash(), p.T}); value.IsStaleNaN(p.F) && !f.markers[at] && !s.Metric.Has("__sender__") {
				f.markers[at] = true
				f.ledger.Series(s.Metric, produced.Habits{}).Marked(p.T)
			}
		}
	}
}

// each visits a batch's samples, but for the stale markers of failed scrapes, which no application produced.
func (f *fleet) each(b *batch.Batch, visit func(*produced.Series, int64)) {
	list := f.lists[b.Samples.Digest]
	for _, n := range b.Samples.Notes {
		if n.Kind == batch.Gone {
			visit(f.ledger.Series(list[n.Series], produced.Habits{}), n.T)
		}
	}
	var failed []int64
	for i, l := range list {
		for j, end := b.Samples.Bounds(i); j < end && l.Get("__name__") == "up"; j++ {
			if b.Samples.Floats[j] == 0 {
				failed = append(failed, b.Samples.Times[j])
			}
		}
	}
	for i, l := range list {
		for j, end := b.Samples.Bounds(i); j < end; j++ {
			if !value.IsStaleNaN(b.Samples.Floats[j]) || !slices.Contains(failed, b.Samples.Times[j]) {
				visit(f.ledger.Series(l, produced.Habits{}), b.Samples.Times[j])
			}
		}
	}
}

// lasting says how long a trouble will last.
func (s *source) lasting(what string) int64 {
	span := pick(s.world, s.between(second, 40*second), s.between(second, 3*minute), s.between(minute, 8*minute), 30*minute)
	s.tell("%s %s for %s", s, what, duration(span))
	return span
}

func (s *source) failScrapes() bool {
	if !s.Scraped || s.failing {
		return false
	}
	s.failing = true
	s.after(s.lasting("cannot be scraped"), func() { s.failing = false })
	return true
}

// loseCollector stops or kills a collector. It may have been cut off first, and may lose its spool.
func (s *source) loseCollector() bool {
	c := s.collector
	if c == nil || s.agent.link.cut || c.stopping {
		return false
	}
	if slices.ContainsFunc(s.sources, func(job *source) bool { return job.owner() == s && job.turning }) {
		return false // That may be a gap between scrapes which the samples' own timestamps do not show to the ledger.
	}
	fate, cutOff := pick(s.world, "stopped", "killed", "killed with its spool"), pick(s.world, 0, 25*second)
	away := s.lasting(fmt.Sprintf("is cut off for %s, and then its collector is %s", duration(cutOff), fate))
	silent := s.now
	if seal := s.seals[s.id]; seal > 0 { // The servers may have been away since. Later seals die with the collector, as a spool has none.
		silent = min(silent, seal+overdueAfter)
	}
	for _, job := range s.sources {
		if job.owner() == s {
			s.ledger.Silent(s.id, silent, s.now+cutOff+away+job.Every+overdueAfter)
		}
	}
	if fate == "killed with its spool" {
		s.lapsesAt = s.now + cutOff + lapseAfter + s.Every
	}
	s.agent.link.cut = cutOff > 0
	s.after(cutOff, func() {
		s.collector, s.agent.link.cut, c.stopping, c.killed = nil, false, true, fate != "stopped"
		c.advance(nil)
	})
	s.after(cutOff+min(away, 5*second), func() { c.killed = true })
	s.after(cutOff+away, func() {
		if fate == "killed with its spool" {
			c.dir = s.newSpool()
		}
		s.startCollector(c.dir, fate != "killed with its spool")
	})
	return true
}

const (
	overdueAfter = 10 * second
	lapseAfter   = 360 * second // five minutes, and one until a producer that sends nothing is looked at
)

func (s *source) exceedLimit() bool {
	if s.extra > 0 {
		return false
	}
	s.extra, s.padding = fleetSeries, 0
	if s.chance(0.5) {
		s.extra, s.padding = 10, fleetLabelBytes/8
	}
	s.after(s.lasting(fmt.Sprintf("has %d more series, padded by %d", s.extra, s.padding)), func() { s.extra = 0 })
	return true
}

// addTwin gives a producer another stream: a prober, or a pod of another cluster that has the same address.
func (s *source) addTwin() bool {
	if slices.ContainsFunc(s.sources, func(o *source) bool { return o != s && o.id == s.id }) {
		return false
	}
	twin := &source{id: s.id, job: s.job, cluster: "west", route: s.route, Habits: s.Habits, unmarked: s.unmarked}
	if s.chance(0.5) {
		twin = &source{id: s.id, job: "probe", cluster: s.cluster, route: pick(s.world, scraped, remoteWrite), Habits: produced.Habits{Every: 10 * second}}
	}
	if twin.job == s.job && twin.cluster == s.cluster { // It has replaced a twin, and the two must not write the same series.
		twin.cluster = map[string]string{"east": "west", "west": "east"}[s.cluster]
	}
	s.start(twin)
	return true
}

func (s *source) stall() bool {
	i := s.random.IntN(len(s.queues))
	if s.Scraped || s.route == otlp && i > 0 || s.queues[i].link.cut {
		return false
	}
	s.queues[i].link.cut = true
	s.after(s.lasting(fmt.Sprint("has queue ", i, " stalled")), func() { s.queues[i].link.cut = false })
	return true
}

func (s *source) loseRequests() bool {
	i := s.random.IntN(len(s.queues))
	if s.Scraped || s.route == otlp && i > 0 {
		return false
	}
	s.queues[i].dropped = pick(s.world, 1, 1, 2, 5, 15)
	s.tell("%s loses %d requests of queue %d", s, s.queues[i].dropped, i)
	return true
}

func (s *source) churn() bool {
	s.tell("%s replaces a series", s)
	s.batch++
	return true
}

// deploy replaces the pods of a job in turn. Each ends once the one that takes its place has been heard.
func (s *source) deploy() bool {
	if len(s.sources) > 20 {
		return false
	}
	for i, old := range slices.Clone(s.sources) {
		if old.job == s.job && old.cluster == s.cluster {
			s.after(int64(i)*5*second, func() {
				if !old.gone {
					s.startLike(old)
					s.after(old.Every, func() { old.end("is replaced") })
				}
			})
		}
	}
	return true
}

func (s *source) scaleDown() bool {
	s.end("is scaled away")
	return true
}

func (s *source) end(why string) {
	s.tell("%s %s", s, why)
	s.gone = true
	if host := s.owner(); s.now < host.lapsesAt { // Only its next collector says so.
		s.ledger.Lapsing(s.id, s.now, host.lapsesAt)
	}
	for _, series := range s.live {
		series.Removed(s.now)
	}
}

func (s *source) harmServer() bool {
	pick(s.world, s.servers...).checkpoint()
	if s.chance(0.7) {
		crashServer(&scenario{world: s.world})
		return true
	}
	awhile(&scenario{world: s.world}, "a log is down", &pick(s.world, s.logs...).down, true, 4*second)
	for _, young := range s.sources { // Just after an outage, nobody can tell whose delay it is.
		if learned := young.born + young.Delay + 4*young.Every; young.Delay > 0 && s.now < learned {
			s.ledger.Silent(young.id, s.now, learned+2*overdueAfter+2*young.Every)
		}
	}
	return true
}
