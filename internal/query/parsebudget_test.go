package query_test

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/meter"
	"vouch/internal/team"
)

func TestEveryWayToAQueryChargesForParsingFirst(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	query.ShrinkRoom(r.Engine, 8<<20)
	own := &team.Team{}
	own.Selector = `{team="a"}`
	own.Matchers, _ = engine.ParseSelector(own.Selector)
	askAt := func(at int64) func(string) error {
		return func(expr string) error {
			_, err := query.KeepingStarts(t.Context(), r.Engine, query.Request{Expr: expr, Grid: querytest.At(at), Options: query.Defaults()})
			return err
		}
	}
	confine := func(expr string) error {
		ctx, done := r.Engine.Metered(t.Context())
		defer done()
		_, err := own.ConfineFor(ctx, expr)
		return err
	}
	for way, ask := range map[string]func(string) error{"now": askAt(epoch), "the future": askAt(epoch + 60*minute), "a team": confine} {
		rng := rand.New(rand.NewPCG(1, 0))
		for _, unit := range []string{"a.", "[ab]", "(a|b)c"} {
			expr := `increase(x{a=~"` + strings.Repeat(unit, (100_000+rng.IntN(50_000))/len(unit)) + `"}[1d])`
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := ask(expr)
			runtime.ReadMemStats(&after)
			if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, meter.ErrLimit) || taken > 4<<20 {
				t.Errorf("for %s, many of %s took %d bytes, and gave %.200v", way, unit, taken, err)
			}
		}
	}
}
