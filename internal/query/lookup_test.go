package query_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

func TestALookupTakesATurnThatFitsItsSize(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	series := make([]promql.Series, 40_000)
	for i := range series {
		series[i] = promql.Series{Metric: labels.FromStrings("__name__", "x", "i", fmt.Sprint(i), "instance", fmt.Sprint(i%10)), Floats: []promql.FPoint{{T: epoch}}}
	}
	r.Push(series...)
	e := query.New(query.Config{
		Shards: func(context.Context) ([]shard.Reader, error) { return r.Readers(), nil },
		Budget: exact.NewBudget(exact.Config{Slots: 1, Samples: 1_100_000, Wait: 10 * time.Millisecond}),
	})
	lookup := func(instance string) (func(), *refusal.Error) {
		ctx, release := e.Metered(t.Context())
		_, err := e.Lookup(ctx, [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "instance", instance)}}, 0, 1)
		refused, _ := errors.AsType[*refusal.Error](err)
		return release, refused
	}
	if _, refused := lookup(".+"); refused == nil || !refused.Final {
		t.Fatalf("a lookup larger than the whole budget: %v", refused)
	}
	release, refused := lookup("1")
	if refused != nil {
		t.Fatal(refused)
	}
	if _, refused := lookup("1"); refused == nil || refused.Reason != refusal.Overloaded || refused.Final {
		t.Fatalf("a lookup with no slot free: %v", refused)
	}
	release()
	if _, refused := lookup("1"); refused != nil {
		t.Fatal(refused)
	}
}

// The store's tests show what such a read gets.
func TestAReadWithoutAWatermarkAsksForTheTimelySamplesToo(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	var timely []bool
	e := query.New(query.Config{Budget: r.Budget, ShardsFor: func(_ context.Context, need shard.Need) ([]shard.Reader, string, error) {
		timely = append(timely, need.Timely)
		return r.Readers(), "", nil
	}})
	ctx, release := e.Metered(t.Context())
	defer release()
	x := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")}}
	_, lookedUp := e.Lookup(ctx, x, 0, 1)
	_, read := e.Samples(ctx, x[0], 0, 1)
	if err := errors.Join(lookedUp, read); err != nil || !slices.Equal(timely, []bool{true, true}) {
		t.Errorf("a look-up and a remote read ask for them: %v (%v)", timely, err)
	}
}
