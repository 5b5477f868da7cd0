package recorder

import (
	"context"

	"vouch/internal/query"
	"vouch/internal/query/recording/rulebook"
)

// Foresee is [query.Engine.Foresee], and also evaluates the history that those queries' new rules read.
// It passes over the rules with pinned steps behind them, since their terms are not in force yet.
func Foresee(ctx context.Context, e *query.Engine, book *rulebook.Book, options query.Options) {
	e.Foresee(ctx, book, func(before, after *rulebook.Query) {
		known := map[*rulebook.Rule]bool{}
		for r := range before.Rules {
			known[r] = true
		}
		for r := range after.Rules {
			needsTerms := r.Term != 0 || r.IsPinned() || r.Query == nil || r.Query.HasTerms
			if !known[r] && !needsTerms && ctx.Err() == nil {
				_, _ = Advance(ctx, e, r, options) // Its first reader hears of any error.
			}
		}
	})
}
