package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
)

const (
	// How long a query is not learned again, after an operator has dropped it, or it has gone over budget.
	operatorBan, budgetBan = 24 * time.Hour, 30 * time.Minute
	// auditEvery is how often a node looks for learned queries that have gone over budget.
	auditEvery = 10 * time.Second
	maxBlamed  = 64
)

// A Learned is a query that was planned because it recurred.
type Learned struct {
	ID          string
	Query       plan.Query
	Status      Status
	Why         string    // it was dropped
	Used, Until time.Time // its last recorded use or its drop, and when its status ends
}

func (id keyID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

func idOf(key string) keyID { return keyID(xxhash.Sum64String(key)) }

// Learned returns the learned queries: the dropped, the planned and the idle, each by latest use.
func (c *Control) Learned() []Learned {
	c.mu.Lock()
	all := make([]Learned, 0, len(c.state.Learned))
	for id, l := range c.state.Learned {
		all = append(all, Learned{id.String(), l.Query, l.Status, l.Why, time.UnixMilli(l.Used), time.UnixMilli(l.Used + l.lifetime())})
	}
	c.mu.Unlock()
	rank := func(l Learned) int { return slices.Index([]Status{Dropped, Planned, Idle}, l.Status) }
	slices.SortFunc(all, func(a, b Learned) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), b.Used.Compare(a.Used), cmp.Compare(a.ID, b.ID))
	})
	return all
}

// WhyDropped says why a key that is given to Saw will not be learned now, or is "" if it can be.
func (c *Control) WhyDropped(key string) string {
	if dropped := c.dropped.Load(); dropped != nil {
		return (*dropped)[idOf(key)]
	}
	return ""
}

// ErrNotLearned is the error for an ID that no learned query has.
var ErrNotLearned = errors.New("no learned query has that ID")

// Drop takes a learned query out of the plan, and keeps it from being learned for a day. It returns
// a version without it, once Plan is at least that new.
func (c *Control) Drop(ctx context.Context, id string) (version uint64, err error) {
	key, err := strconv.ParseUint(id, 16, 64)
	c.mu.Lock()
	_, known := c.state.Learned[keyID(key)]
	c.mu.Unlock()
	if err != nil || !known {
		return 0, ErrNotLearned
	}
	position, err := c.append(ctx, record{Learn: &learn{Drop: map[keyID]drop{keyID(key): {"an operator dropped it", operatorBan}}}})
	for err == nil && c.published.Load() < position {
		pause.For(ctx, exportPoll)
		err = ctx.Err()
	}
	if err != nil {
		return 0, fmt.Errorf("the change is not confirmed; send it again: %w", err)
	}
	return c.Plan().Version, nil
}

// Blame has the learned queries with an expression dropped at the next audit, because answering it panics.
func (c *Control) Blame(expr string) {
	select {
	case c.blamed <- expr:
	default: // It will be blamed again if it is asked again.
	}
}

// audit drops the learned queries that are blamed, or of which a shard has given up some view. They cannot be answered
// from summaries, and would be tried again at every start.
func (c *Control) audit(ctx context.Context) error {
	planned := map[keyID]plan.Query{}
	blamed := map[string]bool{}
	c.mu.Lock()
	for range len(c.blamed) {
		blamed[<-c.blamed] = true
	}
	for id, l := range c.state.Learned {
		if l.Status == Planned {
			planned[id] = l.Query
		}
	}
	c.mu.Unlock()
	if len(planned) == 0 || c.cfg.OverBudget == nil {
		return nil
	}
	overBudget, err := c.cfg.OverBudget(ctx)
	if err != nil {
		return nil // The shards say so themselves, and the next audit will do.
	}
	p := c.Plan()
	drops := map[keyID]drop{}
	for id, q := range planned {
		if blamed[q.Expr] {
			drops[id] = drop{"answering it meets a bug, which the server's log has", budgetBan}
		}
		for view := range p.Views(q) {
			if why := overBudget(view); why != "" {
				drops[id] = drop{why, budgetBan}
			}
		}
	}
	if len(drops) == 0 {
		return nil
	}
	c.cfg.Logger.Warn("dropping learned queries that are over budget or meet a bug; `vouch plan learned` lists them", "queries", len(drops))
	_, err = c.append(ctx, record{Learn: &learn{Drop: drops}})
	return err
}
