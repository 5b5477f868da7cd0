package roster

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/prefetch"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// Every piece of a scrape but the first is late, in the sense of late.go. A lateBatch for each would take 50 times the memory of
// the roster's other state. But a piece is a known list of series and one time, so two bytes can record it.

// runBytes bounds what a reader of a recent position has to decode.
const runBytes = 1024

// loggedPerSeries bounds the lists that a log keeps alive, for a sender whose pieces never repeat. The rest go by late.go, which has a bound of its own.
const loggedPerSeries = 64

// A pieceLog lists a producer's pieces that did not raise its Through. None of a piece's series had a sample from its time on.
type pieceLog struct {
	mu      sync.Mutex  // guards the next two. The roster's lock would hold up every reader of the shard
	runs    []*pieceRun // by their first positions
	dropped uint64      // the last position of any that has expired

	listed int           // the columns in all runs' lists; only for the roster's goroutine
	count  atomic.Uint64 // of all pieces that were ever added
	newest atomic.Uint64 // the position of the last
}

// A pieceRun is some pieces of the published series, or of one sender's hidden ones. Each is
//
//	distance from the last position    place among the lists<<1 | has another time    that time's distance, if so
type pieceRun struct {
	names      shape.List
	renumbered uint64
	sender     string
	lists      [][]int32 // only appended to, like the next
	entries    []byte
	position   uint64 // of the last piece
	t          int64  // likewise
	earliest   int64  // of all its times
}

// A piece is what a pieceRun says of one.
type piece struct {
	position uint64
	columns  []int32
	t        int64
}

// notePiece is noteLate for all of the batch in hand. It reports false, and does nothing, unless that is a piece which is new to its series.
func (in *intake) notePiece(hiddenBy *sender) bool {
	r := in.roster
	p, noted, sender, through := in.producer, &in.notedPublished, "", in.producer.Through
	if hiddenBy != nil {
		noted = &in.notedHidden
		sender = hiddenBy.Name
		through = p.late.keptAt(r.position)
	}
	if *noted || in.at > through {
		*noted = true
		return true
	}
	if in.list == nil || in.at <= in.sender.unrecorded() || p.late.pieces.listed > loggedPerSeries*p.columns.size {
		return false
	}
	if hiddenBy == nil && slices.ContainsFunc(in.list.columns, func(column int32) bool { return p.columns.last(column) >= in.at }) {
		return false
	}
	if hiddenBy != nil && slices.ContainsFunc(in.list.columns, func(column int32) bool { return hiddenBy.Last(column) >= in.at }) {
		return false
	}
	p.late.pieces.add(p, sender, piece{r.position, in.list.columns, in.at}, in.list, in.list.isLent())
	*noted = true
	return true
}

// add keeps the piece's list of columns, or a copy if that is only lent.
func (l *pieceLog) add(p *Producer, sender string, one piece, list *seriesList, lent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	run := l.openRun(p, sender)
	run.names = p.Labels.List
	place := run.placeOf(list, lent)
	if place < 0 {
		if lent {
			one.columns = slices.Clone(one.columns)
		}
		l.listed += len(one.columns)
		place = len(run.lists)
		run.lists = append(run.lists, one.columns)
	}
	list.logged[bit(sender != "")] = uint16(place + 1)
	run.entries = binary.AppendUvarint(run.entries, one.position-run.position)
	run.entries = binary.AppendUvarint(run.entries, uint64(place)<<1|uint64(bit(one.t != run.t)))
	if one.t != run.t {
		run.entries = binary.AppendVarint(run.entries, one.t-run.t)
	}
	run.position = one.position
	run.t = one.t
	run.earliest = min(run.earliest, one.t)
	l.newest.Store(one.position)
	l.count.Add(1)
}

// prefetch asks for what add will need, so many loads beyond the list of runs. Only the roster's goroutine may call it.
func (l *pieceLog) prefetch(depth int) {
	if len(l.runs) == 0 {
		return
	}
	const usualLists = 16
	switch run := l.runs[len(l.runs)-1]; depth {
	case 0:
		prefetch.Of(run)
	case 1:
		prefetch.Tail(run.entries, 1)
		prefetch.Slice(run.lists[:min(len(run.lists), usualLists)])
	}
}

// placeOf returns -1 for a list that the run does not have.
func (run *pieceRun) placeOf(list *seriesList, lent bool) int {
	isSame := func(columns []int32) bool { return &columns[0] == &list.columns[0] }
	switch last := int(list.logged[bit(run.sender != "")]) - 1; {
	case lent:
		return slices.IndexFunc(run.lists, func(columns []int32) bool { return slices.Equal(columns, list.columns) })
	case last < 0, last < len(run.lists) && isSame(run.lists[last]):
		return last
	}
	return slices.IndexFunc(run.lists, isSame)
}

func (l *pieceLog) openRun(p *Producer, sender string) *pieceRun {
	for _, run := range slices.Backward(l.runs) {
		if run.sender != sender {
			continue
		}
		if run.renumbered == p.renumbered && len(run.entries)+3*binary.MaxVarintLen64 <= runBytes {
			return run
		}
		break
	}
	run := &pieceRun{sender: sender, renumbered: p.renumbered, earliest: batch.Forever}
	l.runs = append(l.runs, run)
	return run
}

// expire drops the runs that only positions before oldest would need.
func (l *pieceLog) expire(oldest uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.runs = slices.DeleteFunc(l.runs, func(run *pieceRun) bool {
		if run.position <= oldest {
			l.dropped = max(l.dropped, run.position)
			for _, list := range run.lists {
				l.listed -= len(list)
			}
		}
		return run.position <= oldest
	})
}

// batches returns, in order, a lateBatch for each piece after a position that has samples up to a time.
// They are complete from dropped on.
func (l *pieceLog) batches(after uint64, through int64) (all []lateBatch, dropped uint64) {
	dropped = l.each(after, through, func(run *pieceRun, one piece) { all = append(all, run.batchOf(one)) })
	slices.SortStableFunc(all, byPosition)
	return all, dropped
}

// each visits those pieces, run by run, with the lock held.
func (l *pieceLog) each(after uint64, through int64, visit func(*pieceRun, piece)) (dropped uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, run := range l.runs {
		if run.position <= after || run.earliest > through {
			continue
		}
		for one := range run.pieces {
			if one.position > after && one.t <= through {
				visit(run, one)
			}
		}
	}
	return l.dropped
}

func byPosition(a, b lateBatch) int { return cmp.Compare(a.position, b.position) }

func (run *pieceRun) pieces(yield func(piece) bool) {
	var one piece
	for rest := run.entries; len(rest) > 0; {
		distance, n := binary.Uvarint(rest)
		head, m := binary.Uvarint(rest[n:])
		rest = rest[n+m:]
		if head&1 != 0 {
			later, n := binary.Varint(rest)
			rest = rest[n:]
			one.t += later
		}
		one.position += distance
		one.columns = run.lists[head>>1]
		if !yield(one) {
			return
		}
	}
}

func (run *pieceRun) batchOf(one piece) lateBatch {
	b := lateBatch{position: one.position, clock: one.t, from: batch.Forever, names: run.names, sender: run.sender}
	holes, before := []batch.Span{{From: one.t - 1, To: batch.Forever}}, int32(0)
	for i, column := range slices.Sorted(slices.Values(one.columns)) {
		b.add(column-before, holes, i > 0)
		before = column
	}
	return b
}
