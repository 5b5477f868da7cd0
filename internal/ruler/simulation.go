package ruler

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
	"vouch/internal/wire/format"
)

// A Simulation is a ruler with no log, goroutine or Alertmanager. It goes by its engine's time, which must be in the past.
type Simulation struct {
	ruler *Ruler
	slots []*slot // of the alerting rules, in their order
}

// Simulate loads rules now. Of the configuration it needs only Engine, Options, Overdue and ExternalURL.
func Simulate(ctx context.Context, cfg Config, files map[string]rule.File, external labels.Labels, shift evaluate.Shift) (*Simulation, error) {
	cfg.Registry, cfg.Logger = prometheus.NewRegistry(), slog.New(slog.DiscardHandler)
	cfg.Members = func() []string { return nil }
	r := &Ruler{cfg: cfg, ledger: alert.NewLedger(), applied: make(chan struct{}), whatIf: whatif.New(cfg.Engine)}
	r.metrics, r.notifier = newMetrics(r), r.newNotifier()
	r.evaluator = evaluate.New(r.whatIf, cfg.Options, cfg.ExternalURL)
	r.evaluator.SetExternalLabels(external)
	r.evaluator.Shift = shift
	cfg.Engine.Derive(r)
	s := &Simulation{ruler: r}
	edit := &alert.Edit{Put: files}
	rules := edit.Against(r.ledger.Rules())
	if err := errors.Join(check(rules), s.record(alert.Record{})); err != nil {
		return nil, err
	}
	edit.Terms = r.changeOf(r.ledger, rules)
	if err := s.record(alert.Record{Edit: edit}); err != nil {
		return nil, err
	}
	shards, err := cfg.Engine.Shards(ctx)
	for _, each := range r.ledger.Rules().Rules {
		if err == nil && !each.Records {
			one := &slot{rule: each}
			err, s.slots = r.watchFor(one, shards), append(s.slots, one)
		}
	}
	return s, err
}

func (s *Simulation) record(record alert.Record) error {
	data := statelog.EncodeQuickly(&entry{Format: format.Current, Record: record, Time: s.ruler.cfg.Engine.Now()})
	_, err := s.ruler.apply(shardlog.Entry{Position: s.ruler.ledger.Position + 1, Data: data})
	return err
}

// Rules returns the alerting rules.
func (s *Simulation) Rules() (all []*rule.Rule) {
	for _, one := range s.slots {
		all = append(all, one.rule)
	}
	return all
}

// State is that of an alerting rule after its last step.
func (s *Simulation) State(r *rule.Rule) *alert.State { return s.ruler.state(r.ID) }

// Decide takes, one at a time, every step whose producers are complete, as a server would. It calls decided after each.
func (s *Simulation) Decide(ctx context.Context, decided func()) error {
	r, now := s.ruler, s.ruler.cfg.Engine.Now()
	shards, err := r.cfg.Engine.Shards(ctx)
	if err != nil {
		return err
	}
	for _, one := range s.slots {
		for r.isDue(one, now) && one.task.Watch.Complete(shards, one.step()) && r.inTurn(one, one.step()) {
			d, err := r.evaluator.Decide(ctx, &one.task, s.State(one.rule), certificate.Auto)
			if err != nil { // The step cannot be decided yet.
				break
			} else if err := s.record(alert.Record{Decisions: alert.Decisions{d}}); err != nil {
				return err
			} else if d.Step == d.After {
				break
			}
			decided()
		}
	}
	return ctx.Err()
}
