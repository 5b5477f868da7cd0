package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/unconfirmed"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

// needOf finds the producers that some selectors can match, from their text alone. No roster can help:
// that of a shard which cannot be confirmed may lack a series that has been acknowledged since.
func needOf(selectors [][]*labels.Matcher, producerLabel string) shard.Need {
	need := shard.Need{All: len(selectors) == 0}
	for _, matchers := range selectors {
		producers := valuesOf(matchers, producerLabel)
		if len(producers) == 0 || ownseries.SelectsBuiltin(matchers) {
			return shard.Need{All: true}
		}
		need.Producers = append(need.Producers, producers...)
	}
	return need
}

func needOfExpr(expr parser.Expr, producerLabel string) shard.Need {
	if engine.CallsInfo(expr) { // It selects as it runs.
		return shard.Need{All: true}
	}
	return needOf(parser.ExtractSelectors(expr), producerLabel)
}

// valuesOf returns a list that has every value of a label that the matchers allow, or nothing if none of them gives one.
func valuesOf(matchers []*labels.Matcher, name string) (values []string) {
	for _, m := range matchers {
		switch {
		case m.Name != name:
		case m.Type == labels.MatchEqual:
			return []string{m.Value}
		case m.Type == labels.MatchRegexp && len(values) == 0:
			values = m.SetMatches()
		}
	}
	return values
}

func (e *Engine) shardsFor(ctx context.Context, need shard.Need) ([]shard.Reader, error) {
	if e.cfg.ShardsFor == nil {
		return e.cfg.Shards(ctx)
	}
	doubt := unconfirmed.DoubtOf(ctx)
	need.Unconfirmed = doubt != nil
	shards, why, err := e.cfg.ShardsFor(ctx, need)
	if why != "" {
		doubt.Note(why)
	}
	return shards, err
}

// ShardsAtHand returns the shards that are confirmed as current, with shard.Omitted for the others.
func (e *Engine) ShardsAtHand(ctx context.Context) ([]shard.Reader, error) {
	return e.shardsFor(ctx, shard.Need{})
}

// lacks reports whether a shard that the query needs is omitted.
func (q *Prepared) lacks(shards []shard.Reader) bool {
	for i, s := range shards {
		if s == shard.Omitted && q.need.Includes(i, len(shards)) {
			return true
		}
	}
	return false
}

// omitAlike leaves out, of a cut that a client gave and of the shards, whatever either lacks.
func (a *cutState) omitAlike() error {
	for i, position := range a.cut.Positions {
		if (position == shard.NoPosition) != (a.shards[i] == shard.Omitted) {
			a.shards = slices.Clone(a.shards)
			a.shards[i], a.cut.Positions[i] = shard.Omitted, shard.NoPosition
		}
	}
	if a.query.lacks(a.shards) {
		return refusal.New(refusal.CutExpired, "that cut was taken without a shard that this query needs; ask again without cut").ForGood()
	}
	return nil
}
