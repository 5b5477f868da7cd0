package paging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/refusal"
)

const (
	// MostBytes bounds a page of several series. One of the usual size, which is a third of that, takes a quarter of a second.
	MostBytes = 24 << 20
	// seriesBytes is what a series takes beside its samples, in the store's list and in the page.
	seriesBytes = 400
	// seriesWork and sampleBytes convert a page's size to the exact budget's unit.
	seriesWork, sampleBytes = 100, 2
	// usualInterval, in milliseconds, is assumed until a page has shown better.
	usualInterval = 15_000
	// chargeEvery is how far a page may get ahead of its meter.
	chargeEvery = 256 << 10
	retryAfter  = 250 * time.Millisecond
)

// A Source is the series of one selector, at a cut.
type Source struct {
	Selector   []*labels.Matcher
	Start, End int64
	// Saved has those of the shards, and Over lays over them those that the cluster makes up.
	Saved storage.Queryable
	Over  func(saved storage.Queryable) storage.Queryable
	// Count guesses how many saved series some matchers select, and adds up how long they have samples for.
	Count func(context.Context, []*labels.Matcher) (series, alive int64)
	// Confirm fails if some of the series have been deleted since the cut. Lists of labels are not as of the cut, so they may have lacked those.
	Confirm func(context.Context) error
	// Metered gives each step a meter of its own.
	Metered   func(context.Context) (_ context.Context, done func())
	PageBytes int64
}

// A Sink takes a source's series.
type Sink interface {
	// Encode is called within the exact budget, in no order. It may change the samples, and must not keep them. It returns nil to leave a series out.
	Encode(promql.Series) ([]byte, error)
	// Send is called outside the budget, with the encoded series of one page in order.
	Send(page [][]byte) error
	// HasBegun reports whether it is too late to tell the client to retry. A busy server or team is then waited for.
	HasBegun() bool
}

// Stream gives a sink the series after one, in order. Each step may take so long, with its waiting.
func (s Source) Stream(ctx context.Context, after labels.Labels, timeout time.Duration, to Sink) error {
	st := &stream{Source: s, sink: to, timeout: timeout, last: after, density: float64(sampleBytes) / usualInterval}
	err := st.listMadeUp(ctx)
	if err == nil {
		err = Walk(ctx, st, after)
	}
	if err == nil && st.hasListed {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return s.Confirm(ctx)
	}
	return err
}

// A stream is a source as a Book.
type stream struct {
	Source
	sink    Sink
	timeout time.Duration

	madeUp    []labels.Labels
	hasListed bool
	last      labels.Labels // that was sent
	guess     guess         // the last one
	density   float64       // a page's bytes for each millisecond of each series
}

type guess struct{ series, alive int64 }

func (st *stream) bytesOf(g guess) int64 {
	return g.series*seriesBytes + int64(float64(g.alive)*st.density)
}

// step does some work in a slot of the exact budget.
func (st *stream) step(ctx context.Context, work int64, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(exact.WithClaim(ctx, exact.Claim{Class: exact.Person, FirstTime: true}), st.timeout)
	defer cancel()
	try := func() error {
		ctx, done := st.Metered(ctx)
		defer done()
		if err := meter.Of(ctx).Admit(ctx, work); err != nil {
			return err
		}
		return do(ctx)
	}
	for {
		err := try()
		refused, _ := errors.AsType[*refusal.Error](err)
		isBusy := refused != nil && refused.Reason == refusal.Overloaded && !refused.Final
		if !isBusy || !st.sink.HasBegun() || !pause.For(ctx, retryAfter) {
			return err
		}
	}
}

func (st *stream) query(from storage.Queryable, do func(storage.Querier) error) error {
	q, err := from.Querier(st.Start, st.End)
	if err != nil {
		return err
	}
	defer q.Close()
	return do(q)
}

func (st *stream) each(ctx context.Context, saved storage.Queryable, visit func(storage.Series) error) error {
	return st.query(st.Over(saved), func(q storage.Querier) error {
		set := q.Select(ctx, false, &storage.SelectHints{Start: st.Start, End: st.End}, slices.Clone(st.Selector)...)
		for set.Next() {
			if err := visit(set.At()); err != nil {
				return err
			}
		}
		return set.Err()
	})
}

// listMadeUp keeps the labels of the series that no store can list. Their samples are in memory already.
func (st *stream) listMadeUp(ctx context.Context) error {
	none := storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return storage.NoopQuerier(), nil })
	return st.each(ctx, none, func(s storage.Series) error {
		st.madeUp = append(st.madeUp, s.Labels())
		return nil
	})
}

func (st *stream) eachMadeUp(within []*labels.Matcher, visit func(labels.Labels)) {
	for _, series := range st.madeUp {
		if engine.Matches(within, series) {
			visit(series)
		}
	}
}

func (st *stream) Pages(ctx context.Context, within []*labels.Matcher) (int, error) {
	err := st.step(ctx, 0, func(ctx context.Context) error {
		st.guess.series, st.guess.alive = st.Count(ctx, slices.Concat(st.Selector, within))
		return ctx.Err()
	})
	st.eachMadeUp(within, func(labels.Labels) { st.guess.series++ })
	bytes := st.bytesOf(st.guess)
	if bytes <= st.PageBytes*2/3 { // Parts are planned smaller than this, so that uneven ones need not be divided again.
		return 1, err
	}
	return int(bytes/(st.PageBytes/3) + 1), err
}

func (st *stream) Names(ctx context.Context, within []*labels.Matcher) ([]string, error) {
	return st.list(ctx, within, func(l labels.Label) string { return l.Name }, func(ctx context.Context, q storage.Querier, matchers []*labels.Matcher) ([]string, error) {
		names, _, err := q.LabelNames(ctx, nil, matchers...)
		return names, err
	})
}

func (st *stream) Values(ctx context.Context, within []*labels.Matcher, name string) ([]string, error) {
	pick := func(l labels.Label) string {
		if l.Name != name {
			return ""
		}
		return l.Value
	}
	return st.list(ctx, within, pick, func(ctx context.Context, q storage.Querier, matchers []*labels.Matcher) ([]string, error) {
		values, _, err := q.LabelValues(ctx, name, nil, matchers...)
		return values, err
	})
}

// list returns in order what the shards list, and what pick finds in the labels that are made up.
func (st *stream) list(ctx context.Context, within []*labels.Matcher, pick func(labels.Label) string,
	ofSaved func(context.Context, storage.Querier, []*labels.Matcher) ([]string, error)) (all []string, _ error) {
	st.hasListed = true
	err := st.step(ctx, 0, func(ctx context.Context) error {
		return st.query(st.Saved, func(q storage.Querier) (err error) {
			all, err = ofSaved(ctx, q, slices.Concat(st.Selector, within))
			return err
		})
	})
	st.eachMadeUp(within, func(series labels.Labels) { series.Range(func(l labels.Label) { all = append(all, pick(l)) }) })
	all = slices.DeleteFunc(all, func(text string) bool { return text == "" })
	slices.Sort(all)
	return slices.Compact(all), err
}

func (st *stream) Read(ctx context.Context, page Page) error {
	guessed := st.guess
	if page.IsOneSeries { // Nobody has guessed at it.
		guessed = guess{}
	}
	var b *pageBuilder
	paid := guessed.series*seriesWork + int64(float64(guessed.alive)*st.density)/sampleBytes
	err := st.step(ctx, paid, func(ctx context.Context) error {
		b = &pageBuilder{stream: st, page: page}
		err := st.each(ctx, narrowed(st.Saved, page.Matchers), func(s storage.Series) error { return b.add(ctx, s) })
		if !page.IsOneSeries && isForSize(err) {
			err = fmt.Errorf("%w: %v", ErrTooLarge, err)
		}
		return cmp.Or(payTeam(ctx, b.samples-paid), err)
	})
	if b != nil && b.alive > 0 && b.bytes > st.PageBytes/16 { // Less would say little of the next page.
		st.density = float64(b.sampleBytes) / float64(b.alive)
	}
	if err != nil {
		return err
	}
	return st.send(b.series)
}

// isForSize reports whether a smaller read might not have failed.
func isForSize(err error) bool {
	refused, _ := errors.AsType[*refusal.Error](err)
	_, isTooMany := errors.AsType[promql.ErrTooManySamples](err)
	return isTooMany || (refused != nil && refused.Reason == refusal.Overloaded)
}

// payTeam settles the difference between the samples that a slot was asked for and those that were read. The slot is still held, so this does not wait.
func payTeam(ctx context.Context, samples int64) error {
	payer := exact.PayerOf(ctx)
	if payer == nil {
		return nil
	}
	settle, err := payer.Pay(ctx, samples)
	if err == nil {
		settle(true)
	}
	return err
}

func (st *stream) send(series []encoded) error {
	slices.SortFunc(series, func(a, b encoded) int { return labels.Compare(a.labels, b.labels) })
	page := make([][]byte, len(series))
	for i, s := range series {
		if labels.Compare(s.labels, st.last) <= 0 { // A reader would merge its series wrongly, and in silence.
			return fmt.Errorf("the series %s would come after %s, which is out of order; this is a bug in Vouch", s.labels, st.last)
		}
		page[i], st.last = s.data, s.labels
	}
	return st.sink.Send(page)
}
