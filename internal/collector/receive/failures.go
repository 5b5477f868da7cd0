package receive

import (
	"bytes"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/wire/batch"
)

const (
	// A generation of failedScrapes ends after failuresLife, or once it has failuresBytes.
	failuresLife  = int64(5 * time.Minute / time.Millisecond)
	failuresBytes = 8 << 20
	// failureOverhead is about what one entry takes, besides a producer's name.
	failureOverhead = 64
	// maxFailing is how many times a shard takes from one batch.
	maxFailing = 64
)

// upName is the label __name__="up" as a push holds it, after its tag and length. Its first bytes begin any metric's name.
var upName, anyName = []byte("\x0a\x08__name__\x12\x02up"), []byte("\x0a\x08__name__")

// failedScrapes tells producers of failures that another producer's up shows.
//
// Under honor_labels, as for a Pushgateway, a target's series need not have its instance. When its scrape fails, their
// shard sees only stale markers, and would take them for endings. But the markers are stamped exactly like the up that
// turns to 0, and both pass through here, in either order. Later zeros leave no markers, and are too many to tell by time.
type failedScrapes struct {
	mu          sync.Mutex // guards the rest
	now, before failureGeneration
}

type failureGeneration struct {
	since  int64
	bytes  int
	down   map[uint64]bool           // the ups whose last sample was 0, by a hash of their labels
	began  map[int64]string          // the times at which an up turned to 0, and its producer
	marked map[int64]map[string]bool // the producers that have had a stale marker, by its time
}

// A sighting is a sample of an up, or a stale marker.
type sighting struct {
	group *group
	t     int64
	up    uint64 // a hash of its labels
	zero  bool
}

// match gives each group of a push the times at which its markers are those of a failure. It
// returns the like for the producers whose markers came in earlier pushes.
func (f *failedScrapes) match(p *push, now int64) (earlier map[string][]int64) {
	ups, markers := p.sightings()
	if len(ups)+len(markers) == 0 {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.age(now)
	var failed map[int64]string
	for _, s := range ups {
		if s.zero && !f.now.down[s.up] && !f.before.down[s.up] {
			f.add(now, s.group.producer).began[s.t] = s.group.producer
		}
		if !s.zero {
			delete(f.now.down, s.up)
			delete(f.before.down, s.up)
			continue
		} else if !f.now.down[s.up] {
			f.add(now, "").down[s.up] = true
		}
		if producer, ok := f.beganAt(s.t); ok { // Also if the push is sent again, since the first may have failed.
			if failed == nil {
				failed, earlier = map[int64]string{}, map[string][]int64{}
			}
			failed[s.t] = producer
		}
	}
	for t, own := range failed {
		for _, marked := range [...]map[string]bool{f.before.marked[t], f.now.marked[t]} {
			for producer := range marked {
				if producer != own {
					earlier[producer] = addTime(earlier[producer], t)
				}
			}
		}
	}
	for _, s := range markers {
		if own, ok := f.beganAt(s.t); ok && own != s.group.producer {
			s.group.failing = addTime(s.group.failing, s.t)
		} else if !ok && !f.now.marked[s.t][s.group.producer] {
			marked := f.add(now, s.group.producer).marked
			if marked[s.t] == nil {
				marked[s.t], f.now.bytes = map[string]bool{}, f.now.bytes+4*failureOverhead
			}
			marked[s.t][s.group.producer] = true
		}
	}
	return earlier
}

func addTime(times []int64, t int64) []int64 {
	if len(times) == maxFailing || slices.Contains(times, t) {
		return times
	}
	return append(times, t)
}

func (f *failedScrapes) beganAt(t int64) (producer string, ok bool) {
	if producer, ok = f.now.began[t]; !ok {
		producer, ok = f.before.began[t]
	}
	return producer, ok
}

// add returns the generation in which an entry for a producer is to go.
func (f *failedScrapes) add(now int64, producer string) *failureGeneration {
	f.age(now)
	f.now.bytes += failureOverhead + len(producer)
	return &f.now
}

func (f *failedScrapes) age(now int64) {
	if f.now.down == nil || now > f.now.since+failuresLife || f.now.bytes > failuresBytes {
		f.before = f.now
		f.now = failureGeneration{since: now, down: map[uint64]bool{}, began: map[int64]string{}, marked: map[int64]map[string]bool{}}
	}
}

// sightings leaves out a marker that is like the one before it, as most are.
func (p *push) sightings() (ups, markers []sighting) {
	for i := range p.groups {
		g := &p.groups[i]
		for _, s := range g.series {
			up := isUp(s.labels)
			for n := s.from; n < s.to; n++ {
				t, v, plain := p.samples.Times[n], p.samples.Floats[n], p.samples.Histograms == nil || p.samples.Histograms[n] == nil
				if !plain {
					v = p.samples.Histograms[n].Sum
				}
				if up {
					ups = append(ups, sighting{g, t, maphash.Bytes(seed, s.labels), plain && v == 0})
				} else if one := (sighting{group: g, t: t}); value.IsStaleNaN(v) && (len(markers) == 0 || markers[len(markers)-1] != one) {
					markers = append(markers, one)
				}
			}
		}
	}
	return ups, markers
}

// isUp seldom has to search, since the name nearly always comes first.
func isUp(labels []byte) bool {
	if len(labels) > 2 && bytes.HasPrefix(labels[2:], anyName) {
		return bytes.HasPrefix(labels[2:], upName)
	}
	return bytes.Contains(labels, upName)
}

// addFailing adds a batch without samples for each producer that has to be told of failures.
func (o *outgoing) addFailing(p *push, failing map[string][]int64) {
	for _, producer := range slices.Sorted(maps.Keys(failing)) {
		o.add(p, &batch.Batch{Producer: producer, Kind: batch.Push, Failing: failing[producer]}, pending{})
	}
}
