package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/roster/moved"
	"vouch/internal/storage/backup/place"
	"vouch/internal/wire/refusal"
)

const (
	// requestsAtOnce is for all of a server's queries. At 30 ms each, that is 2,000 a second.
	requestsAtOnce = 64
	// A request may bring nothing for defaultTimeout, and longer by its size at leastRate bytes a second.
	defaultTimeout, leastRate = 5 * time.Second, 1 << 20
)

// ErrDamaged means that an object is missing, or is not what was written.
var ErrDamaged = errors.New("missing or damaged")

var errSilent = errors.New("the bucket does not answer")

// Config describes a server's bucket.
type Config struct {
	Location   string // a folder, or s3://BUCKET/PATH
	CacheBytes int64
	Timeout    time.Duration // zero for the default
	// Open replaces place.Of in tests.
	Open func(ctx context.Context, location string) (place.Place, error)
}

// A Bucket is safe for concurrent use. A nil one refuses every read.
type Bucket struct {
	cfg    Config
	cache  *cache
	slots  chan struct{} // has one for each request that is under way
	chores chan struct{} // likewise, for all other work

	silent atomic.Bool // the last request to end has timed out

	Requests, Failures, BytesRead atomic.Uint64 // for operators

	opening chan struct{} // is held to use the next
	opened  place.Place

	unsaved atomic.Pointer[unsavedRecord] // nil unless the last sweep has failed to write its record

	mu      sync.Mutex
	damaged map[damagedKey]bool
}

// New does not reach the bucket, so a server starts while that is down.
func New(cfg Config) *Bucket {
	cfg.Timeout = cmp.Or(cfg.Timeout, defaultTimeout)
	if cfg.Open == nil {
		cfg.Open = place.Of
	}
	return &Bucket{cfg: cfg, cache: newCache(cfg.CacheBytes), slots: make(chan struct{}, requestsAtOnce), chores: make(chan struct{}, choresAtOnce),
		opening: make(chan struct{}, 1), damaged: map[damagedKey]bool{}}
}

// Location is as in the Config.
func (b *Bucket) Location() string { return b.cfg.Location }

// place returns the bucket for requests that end with ctx.
func (b *Bucket) place(ctx context.Context) (place.Place, error) {
	select {
	case b.opening <- struct{}{}:
		defer func() { <-b.opening }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if b.opened == nil {
		opened, err := b.cfg.Open(ctx, b.cfg.Location)
		if err != nil {
			return nil, err
		}
		b.opened = opened
	}
	return b.opened.Within(ctx), nil
}

// request reads some bytes of an object. It may outlast the call, and keeps its slot till then: a folder's read cannot be
// interrupted, and one that finds out whether a silent bucket is back must not be.
func (b *Bucket) request(ctx context.Context, name string, at, size int64) ([]byte, error) {
	if err := b.awaitSlot(ctx); err != nil {
		return nil, err
	}
	within := ctx
	if b.silent.Load() {
		within = context.WithoutCancel(ctx)
	}
	limit := b.cfg.Timeout + time.Duration(size)*time.Second/leastRate
	shared, cancel := context.WithTimeoutCause(within, requestsAtOnce*limit, errSilent) // It may have only its share of the link.
	limited, _, stop := untilSilent(shared, limit)
	data := make([]byte, size, size+int64(decodingSlack))
	done := make(chan error, 1)
	go func() {
		defer func() { stop(); cancel(); <-b.slots }()
		from, err := b.place(limited)
		if err == nil {
			err = from.ReadAt(name, data, at)
		}
		if err == nil || limited.Err() == nil {
			b.silent.Store(false)
		} else {
			err = context.Cause(limited)
		}
		done <- err
	}()
	err := errSilent
	select {
	case err = <-done:
	case <-ctx.Done():
	case <-limited.Done():
		if len(done) > 0 { // It has ended by itself.
			err = <-done
		}
	}
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err := b.note(err, size); err != nil {
		return nil, err
	}
	return data, nil
}

// awaitSlot lets one request at a time find out whether a silent bucket is back. The others wait only briefly for that.
func (b *Bucket) awaitSlot(ctx context.Context) error {
	const looks = 20
	for looked := 0; ; {
		slots := b.slots
		if b.silent.Load() && len(slots) > 0 {
			slots, looked = nil, looked+1
		}
		if looked > looks {
			return errSilent
		}
		select {
		case slots <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(b.cfg.Timeout / 10 / looks):
		}
	}
}

// note takes the outcome of a request, and returns what that means.
func (b *Bucket) note(err error, size int64) error {
	b.Requests.Add(1)
	if err == errSilent {
		b.silent.Store(true)
	} else if err == nil {
		b.BytesRead.Add(uint64(size))
		return nil
	}
	b.Failures.Add(1)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: there is no such object", ErrDamaged)
	} else if errors.Is(err, place.ErrShort) {
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	}
	return err
}

// A damagedKey is an object, as far as it has not been given up.
type damagedKey struct {
	name    string
	givenUp moved.Damage
}

// noteDamage remembers that a read has found some in a day's object.
func (b *Bucket) noteDamage(d moved.Day) {
	const most = 10_000 // A wrong prefix has all objects missing.
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.damaged) < most {
		b.damaged[damagedKey{d.Name, d.GivenUp}] = true
	}
}

// Damaged returns those of some days whose objects have been found missing or damaged, and not sound since.
func (b *Bucket) Damaged(days []moved.Day) (found []moved.Day) {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, d := range days {
		if b.damaged[damagedKey{d.Name, d.GivenUp}] {
			found = append(found, d)
		}
	}
	return found
}

// An unreadable is the refusal of a read, with its cause.
type unreadable struct {
	refused *refusal.Error
	cause   error
}

func (u unreadable) Error() string   { return u.refused.Message }
func (u unreadable) Unwrap() []error { return []error{u.refused, u.cause} }

func refuse(dates map[moved.Date]bool, cause error) error {
	text := "cannot read %s from the bucket: %v; leave out that time, or see VouchBucketFailing in the runbook"
	return unreadable{refusal.New(refusal.Unavailable, text, NameDates(slices.Sorted(maps.Keys(dates))), cause), cause}
}

// NameDates lists some, which are in order, for a person.
func NameDates(dates []moved.Date) string {
	const mostRuns = 10
	var runs []string
	for len(dates) > 0 {
		n := 1
		for n < len(dates) && (int64(dates[n]) == dates[n-1].End() || len(runs) == mostRuns-1) {
			n++
		}
		if n == 1 {
			runs = append(runs, dates[0].String())
		} else {
			runs = append(runs, fmt.Sprint(dates[0], " to ", dates[n-1]))
		}
		dates = dates[n:]
	}
	return strings.Join(runs, ", ")
}

// readAll is for the small files that are not days.
func readAll(from place.Place, name string) ([]byte, error) {
	f, err := from.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}
