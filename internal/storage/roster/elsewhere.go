package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Behind a Pushgateway, a series' up is another producer's, and mostly in another shard. All that connects the two is
// that a failed scrape stamps its markers and its up alike. So each shard publishes when its pushed targets began to fail, which
// every server has in a replica or a mirror, and lists the pushed markers that it has taken for endings for want of an up. A server that
// finds one time in both tells the marker's shard, through its log. Nothing that the roster decides depends on either list.

// maxElsewhere bounds both. The oldest go.
const maxElsewhere = 1 << 14

// A bareEnding is a producer's stale markers at one time, of series that have no up.
type bareEnding struct {
	at       int64
	producer string
	heard    int64
}

func compareEndings(a, b bareEnding) int {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.producer, b.producer))
}

// speaksOfOthers reports whether a batch may be a part of a scrape that had other producers' series too. Nothing that a
// host's token sends goes into either list, or it could have others named, or crowd their failures out.
func (in *Intake) speaksOfOthers() bool {
	return in.batch.Kind == batch.Push && !in.batch.Imported && !in.batch.Confined()
}

func (r *Roster) listFailure(in *Intake, began int64) {
	if in.speaksOfOthers() && len(r.began) < maxElsewhere {
		r.began = append(r.began, began)
	}
}

// noteBareEndings takes a push once its samples have extended their series.
func (r *Roster) noteBareEndings(in *Intake) {
	p, noted := in.Producer, batch.Never
	for i := range in.Samples {
		s := &in.Samples[i]
		if !s.isMarker() || s.T == noted || p.series[s.Series].has(isUp) {
			continue
		}
		t := r.targetsOf(in)
		if _, own := t.began[s.T]; !own && t.foreign[s.T] == nil && t.of(s.Series) == nil {
			noted = s.T
			r.listEnding(bareEnding{s.T, p.ID, r.clock})
		}
	}
}

func (r *Roster) listEnding(e bareEnding) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i, had := slices.BinarySearchFunc(r.bareEndings, e, compareEndings); !had {
		r.bareEndings = slices.Insert(r.bareEndings, i, e)
	}
	for len(r.bareEndings) > maxElsewhere || len(r.bareEndings) > 0 && r.bareEndings[0].heard+unexplainedLife < r.clock {
		r.bareEndings = r.bareEndings[1:]
	}
}

func (r *Roster) unlistEnding(p *Producer, at int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i, had := slices.BinarySearchFunc(r.bareEndings, bareEnding{at: at, producer: p.ID}, compareEndings); had {
		r.bareEndings = slices.Delete(r.bareEndings, i, i+1)
	}
}

// relistElsewhere makes both lists anew from a producer in a checkpoint.
func (r *Roster) relistElsewhere(p *Producer) {
	for _, f := range p.failures {
		if !f.confined && !f.up.IsEmpty() && f.heard+unexplainedLife >= r.clock {
			r.began = append(r.began, f.from)
		}
	}
	var t *targetIndex
	for i := range p.series {
		s := &p.series[i]
		if s.status != ended || !s.has(stale) || s.has(isUp) || s.imported() || p.collectorOf(s) != nil || s.heardAt()+unexplainedLife < r.clock {
			continue
		} else if t == nil {
			t = r.indexTargets(p)
		}
		if t.foreign[s.last] == nil && t.of(int32(i)) == nil {
			r.listEnding(bareEnding{s.last, p.ID, s.heardAt()})
		}
	}
}

// showBegan adds to the published times. The caller holds the lock.
func (r *Roster) showBegan(times []int64) {
	for _, t := range times {
		if i, had := slices.BinarySearch(r.shownBegan, t); !had {
			r.shownBegan = slices.Insert(r.shownBegan, i, t)
			r.shownBegan = r.shownBegan[max(0, len(r.shownBegan)-maxElsewhere):]
		}
	}
}

// FailedElsewhere returns a batch for each of the producers whose stale markers, among those that came from a time on, have
// the time at which a target in any of the rosters began to fail. It goes on doing so until the batch is admitted. Any goroutine may call it.
func (r *Roster) FailedElsewhere(all []*Roster, since int64) (batches []batch.Batch) {
	var endings []bareEnding
	r.mu.RLock()
	for _, e := range r.bareEndings {
		if e.heard >= since {
			endings = append(endings, e)
		}
	}
	r.mu.RUnlock()
	for i := 0; i < len(all) && len(endings) > 0; i++ {
		all[i].mu.RLock()
		endings = slices.DeleteFunc(endings, func(e bareEnding) bool {
			_, failed := slices.BinarySearch(all[i].shownBegan, e.at)
			if failed {
				batches = append(batches, batch.Batch{Producer: e.producer, Kind: batch.Push, Failing: []int64{e.at}})
			}
			return failed
		})
		all[i].mu.RUnlock()
	}
	return batches
}

func putTimes(e *encoding.Encbuf, times []int64, clock int64) {
	e.PutUvarint(len(times))
	for _, t := range times {
		e.PutVarint64(clock - t)
	}
}

func readTimes(d *codec.Decoder, clock int64) (times []int64) {
	for range d.Count() {
		times = append(times, clock-d.Varint64())
	}
	return times
}
