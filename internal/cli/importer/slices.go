package importer

import (
	"context"
	"errors"
	"maps"
	"runtime"

	"golang.org/x/sync/errgroup"

	"vouch/internal/wire/batch"
)

const (
	// shortestSlice is in milliseconds. It is less than the 5 minutes by which a series may lag its producer's others before
	// it ends, as it would when a large producer's slice takes several batches. A longer slice takes one batch for each producer.
	shortestSlice = 4 * 60_000
	longestSlice  = 7 * 24 * 3600_000
	// sliceSize bounds the numbers in a longer slice, each of which takes about 20 bytes.
	sliceSize = 4_000_000
	// mostGrowth is how many times as long as the last a slice may be.
	mostGrowth = 16
)

var errTooLong = errors.New("the slice is too long")

// A slice is all producers' samples of some time.
type slice struct {
	end       int64
	producers map[string]*history
	size      int // as by sizeOf
	largest   int // of one producer
}

// sizeOf counts the numbers in a series' first n samples.
func sizeOf(one *batch.Samples, n int) int {
	size := n
	for _, h := range one.Histograms[:min(n, len(one.Histograms))] {
		if h != nil {
			size += batch.CountBuckets(h)
		}
	}
	return size
}

// fullness is over 1 for a slice that should be shorter.
func (s *slice) fullness() float64 {
	return max(float64(s.size)/sliceSize, float64(s.largest)/batchSamples)
}

// each visits the slices from one time to another, both included. Each is about as long as its batches have room for:
// every slice waits for the cluster's log, and decodes again the chunks that it shares with the last.
func (r *reader) each(ctx context.Context, start, last int64, visit func(*slice) error) error {
	for start <= last {
		s, err := r.tryToRead(ctx, start, min(start+r.length-1, last))
		if errors.Is(err, errTooLong) {
			r.length = max(min(r.length, last-start)/4, shortestSlice)
			r.growth = 1
			continue
		} else if err != nil {
			return err
		}
		const aim = 0.8
		length := float64(r.length) * min(r.growth, aim/s.fullness())
		r.length = min(max(int64(length), shortestSlice), longestSlice)
		r.growth = min(r.growth*1.25, mostGrowth)
		start = s.end + 1
		if err := visit(s); err != nil {
			return err
		}
	}
	return nil
}

// tryToRead leaves the reader as it was if it returns errTooLong.
func (r *reader) tryToRead(ctx context.Context, start, end int64) (*slice, error) {
	if isShortest(start, end) {
		return r.read(ctx, start, end)
	}
	paces := maps.Clone(r.paces)
	down := maps.Clone(r.down)
	s, err := r.read(ctx, start, end)
	if err == nil {
		err = s.encodeWhole()
	}
	if errors.Is(err, errTooLong) {
		r.paces = paces
		r.down = down
	}
	return s, err
}

func isShortest(start, end int64) bool { return end-start < shortestSlice }

func (s *slice) encodeWhole() error {
	var encoding errgroup.Group
	encoding.SetLimit(runtime.GOMAXPROCS(0))
	for _, h := range s.producers {
		encoding.Go(func() error {
			if h.whole() == nil {
				return errTooLong
			}
			return nil
		})
	}
	return encoding.Wait()
}
