package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/roster/moved"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/rawstore/bundle"
)

// ErrDiffers means that an object is sound, and yet not what another replica has.
var ErrDiffers = errors.New("the object differs from this replica")

// Check reads the uploaded object back as a query would, and fails unless it has just what the cargo has.
func (c Cargo) Check(ctx context.Context) error {
	day := moved.Day{Date: c.Move.Date, Object: *c.Move.Uploaded}
	if day.Shards != c.Shards {
		return fmt.Errorf("%w: it is of %d shards", ErrDiffers, day.Shards)
	}
	var unread error
	next, stop := iter.Pull2(func(yield func(key, *bundle.Points) bool) {
		unread = c.Bucket.readBack(ctx, c.Owner, day, func(k key, p *bundle.Points) error {
			if !yield(k, p) {
				return context.Canceled
			}
			return nil
		})
	})
	defer stop()
	first, samples := int64(math.MaxInt64), int64(0)
	err := c.eachSeries(ctx, func(k key, own *bundle.Points) error {
		switch theirs, points, more := next(); {
		case !more && unread != nil:
			return unread
		case !more || k.compare(theirs) != 0:
			return fmt.Errorf("%w: it has %s where this has %s", ErrDiffers, theirs.labels, k.labels)
		case !areSame(own, points):
			return fmt.Errorf("%w: it has other samples of %s", ErrDiffers, k.labels)
		}
		first, samples = min(first, own.Span().First), samples+int64(own.Len())
		return nil
	})
	if err != nil {
		return err
	} else if extra, _, more := next(); more {
		return fmt.Errorf("%w: it also has %s", ErrDiffers, extra.labels)
	} else if unread != nil {
		return unread
	} else if samples != day.Samples || samples > 0 && first != day.First {
		return fmt.Errorf("%w: it says that it has %d samples from %d on, and this has %d from %d", ErrDiffers, day.Samples, day.First, samples, first)
	}
	return c.checkDepartures(ctx, day)
}

func (c Cargo) checkDepartures(ctx context.Context, day moved.Day) error {
	own, reach, err := c.departures(ctx)
	var theirs []byte
	unread := c.eachDeparture(ctx, source{c.Bucket, true}, []moved.Day{day}, func(d rosterview.Departure) error {
		theirs = append(theirs, d.Encoded...)
		return nil
	})
	if err = cmp.Or(err, unread); err != nil {
		return err
	} else if !bytes.Equal(own, theirs) || len(own) > 0 && reach != day.Reach {
		return fmt.Errorf("%w: other producers leave with it", ErrDiffers)
	}
	return nil
}

func areSame(a, b *bundle.Points) bool {
	return slices.EqualFunc(a.Floats, b.Floats, func(a, b promql.FPoint) bool { return a.T == b.T && math.Float64bits(a.F) == math.Float64bits(b.F) }) &&
		slices.EqualFunc(a.Histograms, b.Histograms, func(a, b promql.HPoint) bool { return a.T == b.T && areSameHistograms(a.H, b.H) })
}

// areSameHistograms takes plain ones. Equals compares their bits.
func areSameHistograms(a, b *histogram.FloatHistogram) bool {
	return a.Equals(b) && a.CounterResetHint == b.CounterResetHint
}

// readBack visits all the series of one object. Its index passes through the cache, since each metric needs that again. So this
// first reads it past the cache, which may have it from an earlier check.
func (b *Bucket) readBack(ctx context.Context, o Owner, day moved.Day, visit func(key, *bundle.Points) error) error {
	everything := o.selecting(nil, bundle.Always)
	if err := cmp.Or(b.Probe(ctx, []moved.Day{day}), source{b, true}.eachPiece(ctx, []moved.Day{day}, everything, func(labels.Labels, piece) error { return nil })); err != nil {
		return err
	}
	alone := Cargo{
		Reading: Reading{Bucket: b, Owner: o, Days: (*moved.Days)(nil).With(day), Shown: bundle.Always},
		Move:    &moved.Move{Date: day.Date},
		Disk:    storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return storage.NoopQuerier(), nil }),
		Pace:    func() error { return nil },
	}
	return alone.eachSeries(ctx, visit)
}

// Probe reads an object's contents and departures, past the cache. They are at its end, so that shows that it is there.
func (b *Bucket) Probe(ctx context.Context, days []moved.Day) error {
	var wants []*want
	for i := range days {
		for _, part := range []moved.Part{days[i].Contents, days[i].Departures} {
			if part.Bytes > 0 {
				wants = append(wants, &want{day: &days[i], Part: part})
			}
		}
	}
	return source{b, true}.each(ctx, wants, func(int, []byte) error { return nil })
}

// Lacking probes all of some days, and returns those whose objects are missing or damaged, in order. It fails if it cannot tell.
func (b *Bucket) Lacking(ctx context.Context, days []moved.Day) (dates []moved.Date, _ error) {
	const together = 32
	for some := range slices.Chunk(days, together) {
		err := b.Probe(ctx, some)
		for i := 0; i < len(some) && errors.Is(err, ErrDamaged); i++ {
			if own := b.Probe(ctx, some[i:i+1]); errors.Is(own, ErrDamaged) {
				dates = append(dates, some[i].Date)
			} else if own != nil {
				return nil, own
			}
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	slices.Sort(dates)
	return slices.Compact(dates), nil
}

// Scrub reads all of a day's object, past the cache, and checks every checksum. It calls pace with the bytes of each round.
func (b *Bucket) Scrub(ctx context.Context, day moved.Day, pace func(bytes int64)) error {
	from := source{b, true}
	var round []*want
	var held int64
	flush := func() error {
		var peak meter.Peak
		defer peak.Release()
		err := from.fetch(ctx, round, &peak)
		pace(held)
		round, held = nil, 0
		return err
	}
	everything := Owner{Shards: day.Shards}.selecting(nil, bundle.Always)
	err := from.eachPiece(ctx, []moved.Day{day}, everything, func(_ labels.Labels, p piece) error {
		round, held = append(round, &p.want), held+p.Bytes
		if held < requestBytes {
			return nil
		}
		return flush()
	})
	if err == nil {
		err = cmp.Or(flush(), b.Probe(ctx, []moved.Day{day}))
	}
	if err == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.damaged, damagedKey{day.Name, day.GivenUp})
	}
	return err
}

// Survey reads all of a day's object, and says how much of it is damaged. It fails if it cannot tell, as when this is not
// where the days were moved to, and has none of the others.
func (b *Bucket) Survey(ctx context.Context, days *moved.Days, day moved.Day) (moved.Damage, error) {
	if b == nil {
		return moved.Sound, errNoBucket
	}
	day.GivenUp = moved.Sound
	err := b.Scrub(ctx, day, func(int64) {})
	if !errors.Is(err, ErrDamaged) {
		return moved.Sound, err
	}
	isThere := func(d moved.Day) bool {
		d.GivenUp = moved.Sound
		return d.Name != "" && b.Probe(ctx, []moved.Day{d}) == nil
	}
	if b.Location() != days.Where && !slices.ContainsFunc(days.List, isThere) {
		return moved.Sound, fmt.Errorf("its --object-store is %s, which has none of the days that were moved to %s", b.Location(), days.Where)
	}
	day.Contents = moved.Part{}
	if err := b.Probe(ctx, []moved.Day{day}); !errors.Is(err, ErrDamaged) {
		return moved.InSamples, err
	}
	return moved.InDepartures, nil
}

// IsErased reports whether some erasure has deleted a sample, or may have, that a day's object still has.
func (r Reading) IsErased(ctx context.Context, day moved.Day) (bool, error) {
	day.GivenUp = moved.Sound // What cannot be read now may be put back.
	erasures, err := r.erasures()
	found := errors.New("found")
	for i := 0; i < len(erasures) && err == nil; i++ {
		if e := erasures[i]; e.Concerns(day) {
			err = source{Bucket: r.Bucket}.eachPiece(ctx, []moved.Day{day}, r.selecting(e.matchers, e.span()), func(labels.Labels, piece) error { return found })
		}
	}
	if err == found {
		return true, nil
	}
	return false, err
}
