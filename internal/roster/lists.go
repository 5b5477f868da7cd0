package roster

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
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
	logged  [2]uint16 // its place, plus one, in the last pieceRun that had it: of the published series, and of hidden ones
	repeats bool      // some series is in it twice
}

// isLent reports whether the list stands for one batch only, after which its memory is used again.
func (l *seriesList) isLent() bool { return l.digest == batch.Digest{} }

// seriesLists are in order of their digests.
type seriesLists struct {
	all     []seriesList
	columns int
	room    []int32 // for the next short ones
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
	one := binary.BigEndian.Uint64(a[:])
	other := binary.BigEndian.Uint64(b[:])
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
	list.repeats = hasRepeats(list.columns)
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
	list.columns = l.packed(list.columns, series)
	i, _ := l.search(list.digest)
	l.all = slices.Insert(l.all, i, list)
}

// packed copies a short list to memory that it shares with the next ones. By themselves they would be a tenth of all that the
// garbage collector visits.
func (l *seriesLists) packed(columns []int32, series int) []int32 {
	const mostRoom = 256
	room := min(series, mostRoom)
	if len(columns) > room/4 {
		return columns
	}
	if len(columns) > len(l.room) {
		l.room = make([]int32, room)
	}
	n := copy(l.room, columns)
	columns = l.room[:n:n]
	l.room = l.room[n:]
	return columns
}

// resolved is what a batch's series are to its producer.
type resolved struct {
	columns []int32         // of each, or -1 where the producer has none
	names   []labels.Labels // of at least those that have none, unless the list is known
	list    *seriesList     // nil unless it is

	// acknowledged says that the batch's samples have had their verdict. No limit applies to them again.
	acknowledged bool
}

func (s *resolved) hasRepeats() bool {
	if s.list != nil {
		return s.list.repeats
	}
	return hasRepeats(s.columns)
}

// resolve returns a verdict if the batch cannot be taken.
func (r *Roster) resolve(p *Producer, b *batch.Batch) (_ resolved, v batch.Verdict) {
	s := &b.Samples
	if len(s.Sublists) > 0 {
		return r.resolveSublists(p, b)
	}
	if s.Digest == (batch.Digest{}) { // Decoding has checked any other.
		s.Digest = s.SeriesList.Digest()
	}
	all := resolved{list: p.lists.find(s.Digest, r.position)}
	switch {
	case len(s.Ends) == 0:
	case all.list != nil:
		all.columns = all.list.columns
	case len(s.SeriesList) == 0:
		v.Outcome = batch.UnknownSeriesList
	default:
		all, v = r.resolveLabels(p, b)
	}
	if v.Outcome == 0 && len(all.columns) != len(s.Ends) {
		v = invalid("the batch has samples for %d series and labels for %d", len(s.Ends), len(all.columns))
	}
	return all, v
}

func (r *Roster) resolveLabels(p *Producer, b *batch.Batch) (_ resolved, v batch.Verdict) {
	names, err := b.Samples.SeriesList.Decode()
	if err != nil {
		return resolved{}, invalid("bad series: %v", err)
	}
	if len(names) == len(b.Samples.Ends) {
		r.separation = p.scopes.Separate(scopedProducer{p, r}, b, names)
	}
	columns := make([]int32, len(names))
	for i := 0; i < len(names) && v.Outcome == 0; i++ {
		columns[i], v = r.columnOf(p, b, names[i])
	}
	return resolved{columns: columns, names: names}, v
}

func (r *Roster) columnOf(p *Producer, b *batch.Batch, l labels.Labels) (_ int32, v batch.Verdict) {
	if l.Get(r.label) != b.Producer || l.IsEmpty() {
		return -1, invalid("series %.500s does not belong to producer %.200q", l.String(), b.Producer)
	}
	if column, found := p.Find(l); found {
		return column, v
	}
	return -1, v
}

func invalid(format string, args ...any) batch.Verdict {
	return batch.Verdict{Outcome: batch.Invalid, Detail: fmt.Sprintf(format, args...)}
}

// hasRepeats reports whether some series is in a list twice. Those without a column do not count.
func hasRepeats(columns []int32) bool {
	highest := int32(-1)
	ascends := true
	for _, column := range columns {
		ascends = ascends && (column > highest || column < 0)
		highest = max(highest, column)
	}
	if ascends {
		return false
	}
	seen := make(absence.Set, highest/64+1)
	for _, column := range columns {
		if seen.Has(column) {
			return true
		}
		if column >= 0 {
			seen.Add(column)
		}
	}
	return false
}
