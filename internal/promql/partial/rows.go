package partial

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"vouch/internal/promql/program"
	"vouch/internal/promql/summary"
)

// Every byte of a batch is written by three replicas, so a collector's partials say as little as they can.
// What stays the same from step to step is in a view list, which is seldom sent:
//
//	view list  count of views, views in order..., hashes of groups' keys...
//	view       ID, its first hash, how many hashes it has; all of fixed sizes, for a binary search
//
// A hash only chooses among that one producer's own groups, which the server works out from its series.
// Each step then goes through the views in order, and each view's rows through its groups:
//
//	step  n<<2|noPartial         so many views have none
//	      n<<2|samePartial       the next has the rows of the view at position n
//	      n<<2|ownPartial, rows  the next has rows of so many bytes; none is the proof of having found nothing
//
//	row   skipGroups, n          so many groups have no value
//	      nameGroup, key         the next state is of a group that only the engine could foresee
//	      n<<3|shared, bytes     a state's brief encoding, which begins with some bytes of the one before, and has n more
//
// Views repeat each other because a host's part in its depot's sum is also its part in its region's.
// States begin alike because they have the same count, and values of about one size.
const (
	noPartial = iota
	samePartial
	ownPartial
	partialBits = 2

	skipGroups, nameGroup = 0, 1
	sharedBits            = 3
	mostShared            = 1<<sharedBits - 1

	countBytes, idBytes, hashBytes = 4, 16, 8
	viewBytes                      = idBytes + 2*countBytes
)

func hashKey(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return binary.LittleEndian.Uint64(sum[:])
}

func encodeViewList(feeds []program.Feed) []byte {
	var hashes []uint64
	firsts := map[string]int{} // Equal groups are shared.
	list := binary.LittleEndian.AppendUint32(nil, uint32(len(feeds)))
	for _, feed := range feeds {
		groups := fmt.Sprintf("%q", feed.Keys)
		if _, listed := firsts[groups]; !listed {
			firsts[groups] = len(hashes)
			for _, key := range feed.Keys {
				hashes = append(hashes, hashKey(key))
			}
		}
		list = binary.LittleEndian.AppendUint32(append(list, feed.View.ID[:]...), uint32(firsts[groups]))
		list = binary.LittleEndian.AppendUint32(list, uint32(len(feed.Keys)))
	}
	for _, hash := range hashes {
		list = binary.LittleEndian.AppendUint64(list, hash)
	}
	return slices.Clip(list)
}

// A stepWriter takes the partials of one step, in the order of their views.
type stepWriter struct {
	data    []byte
	next    int
	written map[string]int // the first view that had these rows
}

func (w *stepWriter) add(view int, rows []byte) {
	head := func(n, form int) { w.data = binary.AppendUvarint(w.data, uint64(n<<partialBits|form)) }
	if view > w.next {
		head(view-w.next, noPartial)
	}
	w.next = view + 1
	if same, known := w.written[string(rows)]; known && len(rows) > 0 {
		head(same, samePartial)
		return
	}
	head(len(rows), ownPartial)
	w.data = append(w.data, rows...)
	w.written[string(rows)] = view
}

// A rowWriter takes the states of one partial: first those of listed groups, in order.
type rowWriter struct {
	rows            []byte
	next            int
	state, previous []byte
}

func (w *rowWriter) reset(rows []byte) { w.rows, w.next, w.state = rows, 0, w.state[:0] }

func (w *rowWriter) listed(group int, s *summary.State) {
	if group > w.next {
		w.rows = binary.AppendUvarint(append(w.rows, skipGroups), uint64(group-w.next))
	}
	w.next = group + 1
	w.put(s)
}

func (w *rowWriter) named(key string, s *summary.State) {
	w.rows = append(binary.AppendUvarint(append(w.rows, nameGroup), uint64(len(key))), key...)
	w.put(s)
}

func (w *rowWriter) put(s *summary.State) {
	w.state, w.previous = s.AppendBrief(w.previous[:0]), w.state
	shared := 0
	for shared < min(mostShared, len(w.previous), len(w.state)-1) && w.state[shared] == w.previous[shared] {
		shared++
	}
	w.rows = append(binary.AppendUvarint(w.rows, uint64((len(w.state)-shared)<<sharedBits|shared)), w.state[shared:]...)
}
