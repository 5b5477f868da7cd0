package rawstore

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func (f *fixture) delete(series int, first, last int64) {
	f.Helper()
	f.must(f.db.Delete([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "n", strconv.Itoa(series))}, first, last, func([]labels.Labels) {}))
	maps.DeleteFunc(f.points, func(p point, _ bool) bool { return p.series == series && first <= p.t && p.t <= last })
}

// Deleted times are filled again, and deletions fall between a checkpoint's mark and its saving, and into merges.
func TestDeletionsHoldThroughMergesAndCrashes(t *testing.T) {
	coldSoon(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng, f := rand.New(rand.NewPCG(seed, 0)), start(t)
			var compacting sync.WaitGroup
			defer compacting.Wait()
			var save func()
			for i := range int64(150) {
				at := rng.Int64N(1+i) * 60_000
				switch rng.IntN(9) {
				case 0:
					f.delete(rng.IntN(6), at, at+rng.Int64N(hour))
				case 1:
					f.delete(rng.IntN(6), math.MinInt64, math.MaxInt64)
				case 2:
					f.spill()
				case 3, 4:
					compacting.Go(func() {
						if err := f.db.Compact(t.Context()); err != nil {
							t.Error(err)
						}
					})
				case 5:
					if save == nil {
						save = f.mark()
						continue
					}
					compacting.Wait()
					save()
					save = nil
					if rng.IntN(2) == 0 {
						f.crash()
					}
				default:
					for series := range 6 {
						f.add(point{series, at}, point{series, i * 60_000})
					}
				}
				f.check()
			}
		})
	}
}

func TestDeletedSamplesLeaveTheDiskAndTheirSeriesTheCatalog(t *testing.T) {
	f := withEverything(t)
	f.scrape(12*hour, 13*hour)
	f.delete(0, math.MinInt64, math.MaxInt64)
	f.delete(1, 0, 6*hour)
	f.delete(2, 0, 6*hour)
	f.save()
	f.crash()
	for range len(f.db.segments) + 1 {
		f.compact()
	}
	f.save()
	f.crash()
	stored := 0
	for _, s := range f.db.segments {
		stored += int(s.Samples)
	}
	if stored != len(f.points) || len(f.db.tombstones) > 0 || f.db.Series() != 2 || len(f.segmentFiles()) != len(f.db.segments) {
		t.Errorf("%d samples are left, and %d on disk, of %d series and with %d tombstones", len(f.points), stored, f.db.Series(), len(f.db.tombstones))
	}
}

func TestADeletedSeriesThatAColdIndexHasCanComeBack(t *testing.T) {
	coldSoon(t)
	f := start(t)
	f.churn(0, 3)
	f.add(point{5, 3 * hour}) // The live catalog has its bundle again.
	f.delete(6, math.MinInt64, math.MaxInt64)
	f.save()
	f.add(point{6, 3 * hour}, point{5, 3*hour + 1})
	f.save()
	f.check()
}
