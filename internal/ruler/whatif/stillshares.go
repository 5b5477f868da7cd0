package whatif

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif/overlay"
	"vouch/internal/ruler/whatif/still"
)

// What a silent producer gives to the next steps is known already. So it is worked out once for several, and kept (package still).

// stillProducers are those of a query's that a reading gives one fate.
type stillProducers struct {
	fate reading.Kind
	all  []still.Producer
}

// mayKeepShares reports whether the request recurs, and each producer's share in it follows from that producer alone.
func (a *assumption) mayKeepShares() bool {
	recurs := a.watch != nil && a.watch.Every > 0 && a.Grid().Step == 0
	if !recurs || a.Completeness().Unsummarized || !a.marked().uses.AreSeparateIn(a.reading.Kind) {
		return false
	}
	placeholders, _ := a.markedPlaceholders() // The exchange meets the same error.
	for _, h := range placeholders {
		if h.Nested() || !plan.Local(h.expr, a.producerLabel()) {
			return false
		}
	}
	return placeholders != nil
}

// findStill returns the producers that lack nothing but the time since they fell silent, and whose series the reading changes.
// It also returns the IDs of the others that the reading may change.
func (a *assumption) findStill(f *overlay.Fleet) (found []stillProducers, others map[string]bool) {
	reads, completeness := a.Reads(a.Grid()), a.Completeness()
	others = map[string]bool{}
	for i, list := range completeness.Lists {
		r := a.Shards()[i].Roster()
		position := a.Cut().Positions[i]
		for _, p := range list.Absentees {
			if !f.IsStill(p, a.reading.Kind, reads) || p.Through > a.Watermark() {
				if completeness.Names(p) {
					others[p.ID] = true
				}
				continue
			}
			fate := overlay.FateOf(p, a.reading)
			n := slices.IndexFunc(found, func(alike stillProducers) bool { return alike.fate == fate })
			if n < 0 {
				n, found = len(found), append(found, stillProducers{fate, make([]still.Producer, 0, completeness.Count())})
			}
			found[n].all = append(found[n].all, still.ProducerOf(p, r, position))
		}
	}
	return found, others
}

// addStill adds the shares of some producers to the exchange for a placeholder.
func (a *assumption) addStill(ctx context.Context, x *exchange, h markedPlaceholder, f *overlay.Fleet, producers stillProducers) error {
	shares, err := a.stillShares(ctx, h, f, producers)
	if err != nil {
		return err
	}
	for _, share := range shares {
		share.At(a.Grid().End, func(group string, side still.Side, s promql.Sample) { x.shareOf(0, group).add(side, s) })
	}
	return nil
}

// stillShares works out those that are not kept.
func (a *assumption) stillShares(ctx context.Context, h markedPlaceholder, f *overlay.Fleet, producers stillProducers) ([]*still.Share, error) {
	const fewProducers = 8 // The series of more are not worth counting, to see whether the exchange is tiny.
	key := still.Key{Uses: a.marked().uses, Part: h.Part.Key, Kind: producers.fate, Every: a.watch.Every}
	shelf := a.engine.shares.still.Shelf(key, a.Now())
	ahead := key.Ahead(a.Grid().End)
	shares, lacking := shelf.Find(producers.all, a.Query().Selectors(), a.Grid().End)
	if len(lacking) == 0 {
		return shares, nil
	} else if len(lacking) > fewProducers && a.Options().Source == certificate.Summary {
		return nil, errNeedsRaw
	}
	if shelf.AreDraining(lacking) {
		ahead = a.Grid()
	}
	laid := a.layFor(f, ahead, stillProducers{producers.fate, lacking})
	if _, err := a.admitExchange(ctx, laid); err != nil { // Nobody must wait for one that is itself waiting for a slot.
		return nil, err
	} else if err := shelf.Lock(ctx); err != nil {
		return nil, err
	}
	defer shelf.Unlock()
	if since, stillLacking := shelf.Find(producers.all, a.Query().Selectors(), a.Grid().End); len(stillLacking) == 0 {
		return since, nil
	}
	more, err := a.workOutStill(ctx, h, laid, lacking, ahead)
	if query.Failed(err) { // That may have been at a later step.
		more, err = a.workOutStill(ctx, h, laid, lacking, a.Grid())
	}
	if err != nil {
		return nil, err
	}
	shares = slices.AppendSeq(shares, maps.Values(more))
	a.engine.shares.still.Keep(shelf, shares, a.Grid().End, a.engine.queries.CacheLimit()/sharesRoom)
	return shares, nil
}

// layFor returns the overlay for some producers on some steps. It may be nil.
func (a *assumption) layFor(f *overlay.Fleet, g engine.Grid, producers stillProducers) *overlay.Overlay {
	ids := make(map[string]bool, len(producers.all))
	for _, p := range producers.all {
		ids[p.ID()] = true
	}
	return overlay.Lay(reading.Reading{Kind: producers.fate}.About(a.reading.At), a.marked().expr, a.Reads(g), f.Only(ids), nil)
}

func (a *assumption) workOutStill(ctx context.Context, h markedPlaceholder, laid *overlay.Overlay, producers []still.Producer, g engine.Grid) (map[string]*still.Share, error) {
	shares := make(map[string]*still.Share, len(producers))
	for _, p := range producers {
		shares[p.ID()] = still.NewShare(p, g)
	}
	if laid == nil {
		return shares, nil
	}
	return shares, a.evaluateSides(ctx, h, g, laid, func(group string, side still.Side, s promql.Series) {
		shares[s.Metric.Get(a.producerLabel())].Add(group, side, s)
	})
}
