package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"vouch/internal/roster/moved"
	"vouch/internal/sched/meter"
)

const (
	// cheapBytes take less time to receive than another request takes to begin.
	cheapBytes = 64 << 10
	// requestBytes is the most that one request is for, unless a part is larger.
	requestBytes = 4 << 20
	// A round is fetched together, and held until it has been used. It has at most roundBytes, unless a part is larger.
	roundBytes = 32 << 20
	// fewShards is the least number of rounds that a request is taken to hold at once.
	fewShards = 8
)

// roundSize lets the rounds of all a cluster's shards take a quarter of the memory that a request has left. Reading ahead
// only saves time, and must not be why a query is refused.
func roundSize(ctx context.Context, shards int) int64 {
	return min(roundBytes, meter.Of(ctx).Spare()/int64(4*max(fewShards, shards)))
}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errChecksum = fmt.Errorf("%w: it fails its checksum", ErrDamaged)
	errNoBucket = errors.New("this server has no --object-store")
)

// A want is a part of a day's object, and has its bytes once it is fetched.
type want struct {
	day *moved.Day
	moved.Part
	data []byte
}

// isLost reports whether it has been fetched, and is damage that its day does without.
func (w *want) isLost() bool { return w.data != nil && len(w.data) == 0 }

func (w *want) key() cacheKey { return cacheKey{w.day.Name, w.At} }

// A source fetches parts for one reader.
type source struct {
	*Bucket
	uncached bool // the reader is after what the bucket has now
}

type asideKey struct{}

// WhileWaiting returns a context whose reads wait for the bucket inside aside, for a caller whose slot is not its meter's.
func WhileWaiting(ctx context.Context, aside func(wait func())) context.Context {
	return context.WithValue(ctx, asideKey{}, aside)
}

// fetch fills in all the wants, or refuses. It charges peak for the memory.
func (s source) fetch(ctx context.Context, wants []*want, peak *meter.Peak) (err error) {
	if s.Bucket == nil && len(wants) > 0 {
		return refuse(datesOf(wants), errNoBucket)
	}
	var lacking []*want
	for _, w := range wants {
		if !s.uncached {
			w.data = s.cache.get(w.key())
		}
		if w.data == nil {
			lacking = append(lacking, w)
		}
	}
	if lacking == nil {
		return nil
	}
	runs := runsOf(lacking)
	bytes := spreadOfAll(runs)
	if err := peak.Reach(ctx, bytes); err != nil {
		return err
	}
	aside, given := ctx.Value(asideKey{}).(func(func()))
	if !given {
		aside = meter.Of(ctx).Aside
	}
	aside(func() { err = s.fetchRuns(ctx, runs) })
	isWorthKeeping := !s.uncached && bytes <= s.cache.limit/4 // A long read would push out all that short ones need.
	for i := 0; err == nil && isWorthKeeping && i < len(lacking); i++ {
		if !lacking[i].isLost() {
			s.cache.add(lacking[i].key(), lacking[i].data)
		}
	}
	return err
}

// runsOf sorts some wants, and divides them into those that one request gets.
func runsOf(wants []*want) (runs [][]*want) {
	slices.SortFunc(wants, func(a, b *want) int { return cmp.Or(cmp.Compare(a.day.Date, b.day.Date), cmp.Compare(a.At, b.At)) })
	for len(wants) > 0 {
		n := 1
		for n < len(wants) && wants[n].follows(wants[n-1]) && spread(wants[:n+1]) <= requestBytes {
			n++
		}
		runs, wants = append(runs, wants[:n]), wants[n:]
	}
	return runs
}

func (w *want) follows(before *want) bool {
	return w.day.Name == before.day.Name && w.At <= before.At+before.Bytes+cheapBytes
}

// spread is how many bytes lie from the start of a run to its end.
func spread(run []*want) int64 {
	last := run[len(run)-1]
	return last.At + last.Bytes - run[0].At
}

func spreadOfAll(runs [][]*want) (bytes int64) {
	for _, run := range runs {
		bytes += spread(run)
	}
	return bytes
}

// fetchRuns goes on after damage, so as to name every day that has some. After any other failure, all the days are in doubt.
func (s source) fetchRuns(ctx context.Context, runs [][]*want) error {
	var mu sync.Mutex // guards the next two
	damaged := map[moved.Date]bool{}
	var damage error
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, run := range runs {
		group.Go(func() error {
			err := running.Err()
			if err == nil {
				err = s.fetchRun(running, run)
			}
			if !errors.Is(err, ErrDamaged) {
				return err
			}
			s.noteDamage(*run[0].day)
			mu.Lock()
			defer mu.Unlock()
			damaged[run[0].day.Date] = true
			damage = cmp.Or(damage, fmt.Errorf("%s is %w", run[0].day.Name, err))
			return nil
		})
	}
	switch err := group.Wait(); {
	case errors.Is(ctx.Err(), context.Canceled):
		return ctx.Err()
	case errors.Is(err, context.DeadlineExceeded):
		return refuse(datesOf(slices.Concat(runs...)), errors.New("the time for the query is over, as the bucket is slow or the query is large"))
	case err != nil:
		return refuse(datesOf(slices.Concat(runs...)), err)
	case damage != nil:
		return refuse(damaged, damage)
	}
	return nil
}

func (s source) fetchRun(ctx context.Context, run []*want) error {
	data, err := s.request(ctx, run[0].day.Name, run[0].At, spread(run))
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	for _, w := range run {
		if err == nil {
			w.data = data[w.At-run[0].At:][:w.Bytes]
		}
		if err == nil && crc32.Checksum(w.data, castagnoli) == w.CRC {
			continue
		} else if !w.day.DoesWithout(w.Part) {
			return cmp.Or(err, errChecksum)
		}
		w.data = []byte{}
	}
	return nil
}

func datesOf(wants []*want) map[moved.Date]bool {
	dates := map[moved.Date]bool{}
	for _, w := range wants {
		dates[w.day.Date] = true
	}
	return dates
}

// each fetches some wants a round at a time, and passes each to use once it is inflated. Its memory lasts only for that call.
func (s source) each(ctx context.Context, wants []*want, use func(i int, inflated []byte) error) error {
	var peak meter.Peak
	defer peak.Release()
	var inflated []byte
	for first := 0; first < len(wants); {
		end, most := first+1, roundSize(ctx, wants[first].day.Shards)
		for bytes := wants[first].Bytes; end < len(wants) && bytes < most; end++ {
			bytes += wants[end].Bytes
		}
		if err := s.fetch(ctx, wants[first:end], &peak); err != nil {
			return err
		}
		for ; first < end; first++ {
			var err error
			if wants[first].isLost() {
				continue
			} else if inflated, err = inflater.DecodeAll(wants[first].data, inflated[:0]); err != nil {
				return malformed(wants[first].day, err)
			}
			wants[first].data = nil
			if err := cmp.Or(ctx.Err(), meter.Charge(ctx, meter.Cost{Work: int64(len(inflated)) / bytesPerWork}), use(first, inflated)); err != nil {
				return err
			}
		}
	}
	return nil
}

// bytesPerWork of an index take as long to go through as a sample does to evaluate.
const bytesPerWork = 16

// malformed is for what passes its checksum, and yet cannot be read.
func malformed(day *moved.Day, err error) error {
	return refuse(map[moved.Date]bool{day.Date: true}, fmt.Errorf("%s is %w: %w", day.Name, ErrDamaged, err))
}
