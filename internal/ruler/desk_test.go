package ruler

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/util/teststorage"

	"vouch/internal/certificate"
	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
	"vouch/internal/storage/filestore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

const epoch = querytest.Epoch

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func vectorOf(answer *query.Answer) promql.Vector {
	if s, ok := answer.Value.(promql.Scalar); ok {
		return promql.Vector{{T: s.T, F: s.V}}
	}
	v, _ := answer.Value.(promql.Vector)
	return v
}

// A desk is a ruler on real shards, worked by hand on a simulated clock.
type desk struct {
	*querytest.Rig
	*Ruler
	t     testing.TB
	slots map[rule.ID]*slot
	exact int      // steps that summaries could not decide
	told  []string // what fired and resolved
}

func alone(t testing.TB) *filestore.Store {
	return &filestore.Store{Dir: t.TempDir(), Peers: func() []string { return nil }}
}

func newDesk(t testing.TB, start int64) *desk { return deskOn(t, querytest.New(t, 2, start)) }

func deskOn(t testing.TB, rig *querytest.Rig) *desk {
	r := &Ruler{
		cfg:    Config{Engine: rig.Engine, Options: query.Defaults(), Overdue: rig.Limits.Overdue, Registry: prometheus.NewRegistry(), Logger: quiet, ArchiveFiles: alone(t)},
		ledger: alert.NewLedger(), applied: make(chan struct{}), whatIf: whatif.New(rig.Engine),
	}
	r.cfg.Control = control.New(control.Config{ProducerLabel: querytest.Label, Logger: quiet})
	r.metrics = newMetrics(r)
	r.notifier = r.newNotifier()
	r.evaluator = evaluate.New(r.whatIf, r.cfg.Options, "")
	rig.Engine.Derive(r)
	d := &desk{Rig: rig, Ruler: r, t: t, slots: map[rule.ID]*slot{}}
	d.record(alert.Record{})
	d.readers() // So that its mirrors see everything happen.
	return d
}

func (d *desk) record(r alert.Record) (bytes int) {
	if e := r.Edit; e != nil {
		e.Terms = d.changeOf(d.ledger, e.Against(d.ledger.Rules()))
	}
	data := statelog.EncodeQuickly(&entry{Format: format.Current, Record: r, Time: d.Now()})
	for _, e := range must(d.apply(shardlog.Entry{Position: d.ledger.Position + 1, Data: data})).Notify {
		d.told = append(d.told, news(e.EndedAt != 0, e.Labels))
	}
	return len(data)
}

func news(resolved bool, l labels.Labels) string {
	return map[bool]string{false: "firing ", true: "resolved "}[resolved] + l.Get("alertname") + " " + l.Get("depot") + l.Get("instance")
}

func (d *desk) load(name, content string) {
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: map[string]rule.File{name: must(rule.Parse([]byte(content)))}}})
	d.Declare(planned(d.rules.Load(), d.KnownRecordings().Book(), nil)...)
}

func (d *desk) slot(r *rule.Rule) *slot {
	if s := d.slots[r.ID]; s == nil || s.rule != r || s.watch.Load() != nil && d.isOutdated(s, s.watch.Load()) {
		s = &slot{rule: r}
		d.prepare(d.t.Context(), s)
		d.slots[r.ID] = s
	}
	if state := d.state(r.ID); state != nil {
		d.slots[r.ID].last = state.Last // As the scheduler would.
	}
	return d.slots[r.ID]
}

func (d *desk) readers() []shard.Reader { return must(d.Engine.Shards(d.t.Context())) }

func (d *desk) watch(r *rule.Rule) *whatif.Watch { return d.slot(r).watch.Load() }

func (d *desk) complete(s *slot) bool {
	return d.isDue(s, batch.Forever) && s.step() <= d.Now() && s.task.Watch.Complete(d.readers(), s.step())
}

// advanceFrom tries again as the scheduler would, since an attempt evaluates recorded steps for only a second.
func (d *desk) advanceFrom(source certificate.Source, r *rule.Rule) ([]alert.Decision, error) {
	for turn := 0; ; turn++ {
		decisions, err := d.evaluator.Advance(d.t.Context(), &d.slot(r).task, d.state(r.ID), source, d.Now())
		if turn == 4 || !errors.Is(err, evaluate.ErrNotYet) {
			return decisions, err
		}
		d.ServeReaders() // The shards' writers work only when they are told to.
	}
}

// catchUp decides every step that is complete, and returns how many records that took.
func (d *desk) catchUp() (records int) {
	for _, r := range d.rules.Load().Rules {
		for ; !r.Records && d.complete(d.slot(r)); records++ {
			decisions, err := d.advanceFrom(certificate.Summary, r)
			if errors.Is(err, evaluate.ErrNeedsExact) {
				d.exact++
				decisions, err = d.advanceFrom(certificate.Auto, r)
			}
			if err != nil {
				d.t.Fatalf("%s is complete after %d, but: %v", r.Name, d.state(r.ID).Last, err)
			}
			d.record(alert.Record{Decisions: decisions})
		}
	}
	return records
}

func (d *desk) named(name string) (*rule.Rule, *alert.State) {
	all := d.rules.Load().Rules
	r := all[slices.IndexFunc(all, func(r *rule.Rule) bool { return r.Name == name })]
	return r, d.state(r.ID)
}

// A reference is Prometheus's own rule engine, over its own TSDB.
type reference struct {
	t      *testing.T
	db     *teststorage.TestStorage
	engine *promql.Engine
	groups []*rules.Group
	firing map[uint64]bool
	told   []string
}

func newReference(t *testing.T) *reference {
	return &reference{
		t: t, db: teststorage.New(t, func(o *tsdb.Options) { o.OutOfOrderTimeWindow = time.Hour.Milliseconds() }), firing: map[uint64]bool{},
		engine: promql.NewEngine(promql.EngineOpts{MaxSamples: 1e7, Timeout: time.Minute, EnableAtModifier: true, EnableNegativeOffset: true}),
	}
}

func (p *reference) load(content string) {
	path := filepath.Join(p.t.TempDir(), "rules.yml")
	must(0, os.WriteFile(path, []byte(content), 0o644))
	groups, errs := rules.NewManager(&rules.ManagerOptions{
		QueryFunc: rules.EngineQueryFunc(p.engine, p.db), AppendableV2: p.db, Queryable: p.db, NotifyFunc: p.notify,
		Context: p.t.Context(), Logger: quiet, NameValidationScheme: model.UTF8Validation,
	}).LoadGroups(15*time.Second, labels.EmptyLabels(), "", nil, false, path)
	must(0, errors.Join(errs...))
	for _, g := range groups {
		for _, r := range g.AlertingRules() {
			r.SetRestored(true)
		}
		p.groups = append(p.groups, g)
	}
}

func (p *reference) notify(_ context.Context, _ string, alerts ...*rules.Alert) {
	for _, a := range alerts {
		if firing := a.ResolvedAt.IsZero(); firing != p.firing[a.Labels.Hash()] {
			p.firing[a.Labels.Hash()], p.told = firing, append(p.told, news(!firing, a.Labels))
		}
	}
}

func (p *reference) push(series ...promql.Series) {
	app := p.db.Appender(p.t.Context())
	for _, s := range series {
		for _, point := range s.Floats {
			must(app.Append(0, s.Metric, point.T, point.F))
		}
	}
	must(0, app.Commit())
}

// tick evaluates the groups that have a step now.
func (p *reference) tick(now int64) {
	for _, g := range p.groups {
		if now%g.Interval().Milliseconds() == 0 {
			g.Eval(p.t.Context(), time.UnixMilli(now))
		}
	}
}

// A host scrapes itself every 15 s, at a second of its own.
type host struct {
	id, depot       string
	phase           int64
	good, bad, load float64
}

func newHosts(depots, each int) (all []*host) {
	for i := range depots * each {
		depot := fmt.Sprint("d", i/each)
		all = append(all, &host{id: fmt.Sprint("/", i%each, depot), depot: depot, phase: int64(i*4%15) * 1000})
	}
	return all
}

// scrape returns nothing unless it is time. Since the last one, the host has served so many requests.
func (h *host) scrape(now int64, good, bad float64) (all []promql.Series) {
	if now%15_000 != h.phase {
		return nil
	}
	add := func(v float64, pairs ...string) {
		l := labels.FromStrings(append(pairs, "instance", h.id, "depot", h.depot)...)
		all = append(all, promql.Series{Metric: l, Floats: []promql.FPoint{{T: now, F: v}}})
	}
	h.good, h.bad = h.good+good, h.bad+bad
	add(1, "__name__", "up")
	add(h.good, "__name__", "requests_total", "code", "200")
	add(h.bad, "__name__", "requests_total", "code", "500")
	add(h.load, "__name__", "load")
	return all
}
