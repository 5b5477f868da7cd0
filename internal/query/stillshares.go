package query

import (
	"context"
	"maps"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/reading"
	"vouch/internal/query/reading/still"
)

// What a silent producer gives to the next steps is known already. So it is worked out once for several, and kept (package still).

// stillProducers are those of a query, by their IDs.
type stillProducers map[string]still.Producer

func (all stillProducers) has(id string) bool {
	_, is := all[id]
	return is
}

// mayKeepShares reports whether the request recurs, and each producer's share in it follows from that producer alone.
func (a *attempt) mayKeepShares() bool {
	recurs := a.req.Watch != nil && a.req.Watch.Every > 0 && a.grid.Step == 0
	if !recurs || a.completeness.Unsummarized || !a.query.forReadings().uses.AreSeparateIn(a.req.Reading.Kind) {
		return false
	}
	placeholders, _ := a.markedPlaceholders() // The exchange meets the same error.
	for _, h := range placeholders {
		if h.Nested() || !plan.Local(h.expr, a.cfg.ProducerLabel) {
			return false
		}
	}
	return placeholders != nil
}

// findStill returns the producers that lack nothing but the time since they fell silent, and whose series the reading changes.
func (a *cutState) findStill(f *reading.Fleet) stillProducers {
	reads := a.reads(a.grid)
	found := stillProducers{}
	for i, list := range a.completeness.Lists {
		r := a.shards[i].Roster()
		position := a.cut.Positions[i]
		for _, p := range list.Absentees {
			if f.IsStill(p, a.req.Reading.Kind, reads) && p.Through <= a.evidence.Watermark {
				found[p.ID] = still.ProducerOf(p, r, position)
			}
		}
	}
	return found
}

// addStill adds the shares of some producers to the exchange for a placeholder.
func (a *attempt) addStill(ctx context.Context, x *exchange, h markedPlaceholder, f *reading.Fleet, producers stillProducers) error {
	shares, err := a.stillShares(ctx, h, f, producers)
	if err != nil {
		return err
	}
	for _, share := range shares {
		share.At(a.grid.End, func(group string, side still.Side, s promql.Sample) { x.shareOf(0, group).add(side, s) })
	}
	return nil
}

// stillShares works out those that are not kept.
func (a *attempt) stillShares(ctx context.Context, h markedPlaceholder, f *reading.Fleet, producers stillProducers) (map[string]*still.Share, error) {
	const fewProducers = 8 // The series of more are not worth counting, to see whether the exchange is tiny.
	key := still.Key{Uses: a.query.forReadings().uses, Part: h.Part.Key, Kind: a.req.Reading.Lasting().Kind, Every: a.req.Watch.Every}
	shelf := a.shares.still.Shelf(key, a.now)
	ahead := key.Ahead(a.grid.End)
	shares, lacking := shelf.Find(producers, a.query.selectors, a.grid.End)
	if len(lacking) == 0 {
		return shares, nil
	} else if len(lacking) > fewProducers && a.req.Source == certificate.Summary {
		return nil, errNeedsRaw
	}
	if shelf.AreDraining(lacking) {
		ahead = a.grid
	}
	overlay := a.layFor(f, ahead, lacking)
	if _, err := a.admitExchange(ctx, overlay); err != nil { // Nobody must wait for one that is itself waiting for a turn.
		return nil, err
	} else if err := shelf.Lock(ctx); err != nil {
		return nil, err
	}
	defer shelf.Unlock()
	if since, stillLacking := shelf.Find(producers, a.query.selectors, a.grid.End); len(stillLacking) == 0 {
		return since, nil
	}
	more, err := a.workOutStill(ctx, h, overlay, lacking, ahead)
	if Failed(err) { // That may have been at a later step.
		more, err = a.workOutStill(ctx, h, overlay, lacking, a.grid)
	}
	if err != nil {
		return nil, err
	}
	maps.Copy(shares, more)
	a.shares.still.Keep(shelf, shares, a.cache.limit/sharesRoom)
	return shares, nil
}

// layFor returns the overlay for some producers on some steps. It may be nil.
func (a *attempt) layFor(f *reading.Fleet, g engine.Grid, producers stillProducers) *reading.Overlay {
	return a.req.Reading.Lasting().Lay(a.query.forReadings().expr, a.reads(g), f.Only(producers.has), nil)
}

func (a *attempt) workOutStill(ctx context.Context, h markedPlaceholder, overlay *reading.Overlay, producers stillProducers, g engine.Grid) (map[string]*still.Share, error) {
	shares := make(map[string]*still.Share, len(producers))
	for id, p := range producers {
		shares[id] = still.NewShare(p, g)
	}
	if overlay == nil {
		return shares, nil
	}
	return shares, a.evaluateSides(ctx, h, g, overlay, func(group string, side still.Side, s promql.Series) {
		shares[s.Metric.Get(a.cfg.ProducerLabel)].Add(group, side, s)
	})
}
