package roster

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A batch names its series by a list of labels, and mostly repeats an earlier one. A collector has one list, and a Prometheus
// one for each of its queues, which each get a few of a producer's series. So lists are bounded by the series in them all.
const (
	// A producer's lists may have each of its series so many times, and always room for as many lists.
	listsPerSeries = 4
	maxSeriesLists = 512
)

// A seriesList is a list of the producer's series that batches refer to by digest.
type seriesList struct {
	digest  batch.Digest
	columns []int32
	used    uint64 // the position of its last use
	saved   savedBatches
	logged  int32 // its place among the lists of the last pieceRun that had it, plus one
	repeats bool  // some series is in it twice
}

// seriesLists are in order of their digests.
type seriesLists struct {
	all     []seriesList
	columns int
}

// guess is near a digest's place, since digests are spread evenly. That spares most of a bisection's cache misses.
func (l *seriesLists) guess(digest batch.Digest) int {
	return int(binary.BigEndian.Uint16(digest[:])) * len(l.all) >> 16
}

func (l *seriesLists) search(digest batch.Digest) (int, bool) {
	i := l.guess(digest)
	for i > 0 && !isBefore(&l.all[i-1].digest, &digest) {
		i--
	}
	for i < len(l.all) && isBefore(&l.all[i].digest, &digest) {
		i++
	}
	return i, i < len(l.all) && l.all[i].digest == digest
}

func isBefore(a, b *batch.Digest) bool {
	one, other := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])
	return one < other || one == other && binary.BigEndian.Uint64(a[8:]) < binary.BigEndian.Uint64(b[8:])
}

// find returns nil for a digest that is not known.
func (l *seriesLists) find(digest batch.Digest, position uint64) *seriesList {
	i, known := l.search(digest)
	if !known {
		return nil
	}
	l.all[i].used = position
	return &l.all[i]
}

// remember lets later batches leave out their list, if all of its series exist. The producer has so many. The lists that have been unused longest make room.
func (l *seriesLists) remember(list seriesList, series int) {
	if _, known := l.search(list.digest); known || len(list.columns) == 0 || slices.Contains(list.columns, -1) {
		return
	}
	list.repeats = len(slices.Compact(slices.Sorted(slices.Values(list.columns)))) < len(list.columns)
	l.columns += len(list.columns)
	for len(l.all) == maxSeriesLists || len(l.all) >= listsPerSeries && l.columns > listsPerSeries*series {
		i := 0
		for j := range l.all {
			if l.all[j].used < l.all[i].used {
				i = j
			}
		}
		oldest := l.all[i]
		l.all = slices.Delete(l.all, i, i+1)
		l.columns -= len(oldest.columns)
	}
	i, _ := l.search(list.digest)
	l.all = slices.Insert(l.all, i, list)
}

// listOf returns nil unless the producer knows a batch's list.
func (p *Producer) listOf(b *batch.Batch, position uint64) *seriesList {
	if b.Samples.Digest == (batch.Digest{}) { // Decoding has checked any other.
		b.Samples.Digest = b.Samples.SeriesList.Digest()
	}
	return p.lists.find(b.Samples.Digest, position)
}

// resolve returns the producer's series for each of a batch's, or -1 where it has none yet. The
// labels are nil if the batch came with a digest that is known.
func (r *Roster) resolve(p *Producer, b *batch.Batch, known *seriesList) (series []int32, names []labels.Labels, v batch.Verdict) {
	s := &b.Samples
	if len(s.Ends) == 0 {
		return nil, nil, v
	}
	invalid := func(format string, args ...any) batch.Verdict {
		return batch.Verdict{Outcome: batch.Invalid, Detail: fmt.Sprintf(format, args...)}
	}
	if known != nil {
		series = known.columns
	} else if len(s.SeriesList) == 0 {
		return nil, nil, batch.Verdict{Outcome: batch.UnknownSeriesList}
	} else {
		var err error
		if names, err = s.SeriesList.Decode(); err != nil {
			return nil, nil, invalid("bad series: %v", err)
		}
		if len(names) == len(s.Ends) {
			r.separation = p.scopes.Separate(p, b, names)
		}
		for _, l := range names {
			if l.Get(r.label) != b.Producer || l.IsEmpty() {
				return nil, nil, invalid("series %.500s does not belong to producer %.200q", l.String(), b.Producer)
			}
			i, ok := p.Find(l)
			if !ok {
				i = -1
			}
			series = append(series, i)
		}
	}
	if len(series) != len(s.Ends) {
		return nil, nil, invalid("the batch has samples for %d series and labels for %d", len(s.Ends), len(series))
	}
	return series, names, v
}
