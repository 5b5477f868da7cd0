package share

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestAQueueIsLikeOneSortedList(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var q Queue[int]
		var list []entry[int] // the first to go is first
		ranks := 1 + rng.IntN(300)
		for item := range 8 * maxRun {
			e := entry[int]{item, Rank{OverQuota: rng.IntN(2) == 0, Bytes: float64(rng.IntN(ranks))}, 1}
			q.Push(e.item, e.rank, e.bytes)
			at := slices.IndexFunc(list, func(o entry[int]) bool { return o.rank.Compare(e.rank) > 0 })
			if at < 0 {
				at = len(list)
			}
			list = slices.Insert(list, at, e)
			switch some := rng.IntN(len(list) + 1); rng.IntN(4 * maxRun) {
			case 0:
				for ; len(list) > some; list = list[1:] {
					if q.Pop() != list[0].item {
						t.Fatalf("seed %d: another went first", seed)
					}
				}
			case 1:
				q.Shed(some, func(item int) {
					if item != list[len(list)-1].item {
						t.Fatalf("seed %d: another was shed", seed)
					}
					list = list[:len(list)-1]
				})
			case 2:
				kept := slices.Clone(list[:rng.IntN(2)*some])
				q.Remove(func(item int) bool {
					return !slices.ContainsFunc(kept, func(e entry[int]) bool { return e.item == item })
				})
				list = kept
			}
			if q.Len() != len(list) || q.Bytes() != len(list) || len(list) > 0 && q.First() != list[0].item {
				t.Fatalf("seed %d: it has %d items of %d bytes, and not %d, or another is first", seed, q.Len(), q.Bytes(), len(list))
			}
		}
		for _, e := range list {
			if q.Pop() != e.item {
				t.Fatalf("seed %d: at the end, another went first", seed)
			}
		}
	}
}

// Each of a host's batches ranks behind the one before. The time is the processor's, which a busy machine does not stretch much.
func TestAPushToALongQueueTakesNoLongerThanOneToAShortOne(t *testing.T) {
	took := func(length int) time.Duration {
		var before, after syscall.Rusage
		var q Queue[*int]
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before) // It fails only on a bad argument.
		for i := range 100_000 {
			q.Push(nil, Rank{Bytes: float64(i)}, 1)
			if q.Len() > length {
				q.Pop()
			}
		}
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		return time.Duration(after.Utime.Nano() - before.Utime.Nano())
	}
	if short, long := took(1000), took(100_000); long > 10*short+100*time.Millisecond {
		t.Errorf("it takes %v, against %v", long, short)
	}
}
