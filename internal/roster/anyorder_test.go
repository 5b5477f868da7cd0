package roster

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

var pushedHistories = flag.Uint64("histories", 400, "how many histories of pushed series are delivered out of order")

// crowd is so many series that their absences are merged, which names more.
const crowd = 30

// A pushedHistory has a row for each series of one target, and in that a letter for each turn:
//
//	1  a value          0  an up of 0         s  a stale marker           .  nothing was due
//	?  a lost sample    f  a failed scrape    F  the same, with a marker
type pushedHistory struct {
	interval int64
	names    []labels.Labels
	rows     [][]byte
	healthy  bool
	givenUp  absence.Set // the rows that were overdue for long enough to end, twice running
	misled   absence.Set // those of them that have taken two long gaps in a row for their interval
}

// A pushedChunk is one request: the turns from one up to another, of some series.
type pushedChunk struct {
	from, to int
	series   []int
}

func randomPushedHistory(rng *rand.Rand) *pushedHistory {
	h := &pushedHistory{interval: []int64{1000, 5000, 15_000, 30_000}[rng.IntN(4)], healthy: rng.IntN(3) == 0}
	turns, hasUp := 30+rng.IntN(50), rng.IntN(3) > 0
	// stretches gives each turn one of two states, in runs that are mostly long enough to show an interval.
	stretches := func(a, b byte, longestA, longestB int) (row []byte) {
		for len(row) < turns {
			row = append(row, bytes.Repeat([]byte{a}, 4+rng.IntN(longestA))...)
			row = append(row, bytes.Repeat([]byte{b}, 1+rng.IntN(longestB))...)
		}
		return row[:turns]
	}
	target := bytes.Repeat([]byte{'1'}, turns)
	if hasUp && rng.IntN(3) == 0 {
		target = stretches('1', '.', 30, 10)
	}
	for n, state := range stretches('1', '0', 50, 6) {
		if hasUp && !h.healthy && target[n] == '1' {
			target[n] = state
		}
	}
	honorLabels := rng.IntN(3) == 0
	add := func(name string, row []byte) {
		job := "j"
		if honorLabels {
			job = name
		}
		for n := turns - 1; n > 0; n-- {
			if before := row[n-1]; row[n] == '.' && (before == '1' || before == '0') {
				row[n] = 's'
			} else if row[n] == 'f' && before == '1' {
				row[n] = 'F'
			}
		}
		for n, state := range stretches('1', '?', 40, 7) { // Nothing tells a life whose first samples are lost from one that begins later.
			if !h.healthy && state == '?' && n > 0 && row[n-1] != '.' && row[n-1] != 's' && (row[n] == '1' || row[n] == '0') {
				row[n] = '?'
			}
		}
		h.names, h.rows = append(h.names, labels.FromStrings("__name__", name, "instance", "a", "job", job)), append(h.rows, row)
	}
	for i := range []int{1, 1, 2, 2, 2, 3, 3, 3, crowd}[rng.IntN(9)] {
		row := stretches('1', '.', 25, 12)
		copy(row, bytes.Repeat([]byte{'.'}, rng.IntN(2)*rng.IntN(10)))
		for n := range row {
			if target[n] == '0' && n > 0 && (row[n-1] == '1' || row[n-1] == 'f') {
				row[n] = 'f'
			} else if target[n] != '1' {
				row[n] = '.'
			}
		}
		add(fmt.Sprint("x", i), row)
	}
	if hasUp {
		add("up", target)
	}
	return h
}

func (h *pushedHistory) time(turn int) int64 { return start + int64(turn)*h.interval }

// inOrder returns each turn by itself.
func (h *pushedHistory) inOrder() (chunks []pushedChunk) {
	all := make([]int, len(h.rows))
	for i := range all {
		all[i] = i
	}
	for n := range h.rows[0] {
		chunks = append(chunks, pushedChunk{n, n + 1, all})
	}
	return chunks
}

// shuffled cuts the history up, for all series alike or for each on its own. Some chunks are late, and some come twice.
func (h *pushedHistory) shuffled(rng *rand.Rand) (chunks []pushedChunk) {
	queues := [][]int{h.inOrder()[0].series}
	if rng.IntN(2) == 0 {
		queues = slices.Collect(slices.Chunk(queues[0], 1))
	}
	shortest, longest := []int{1, 4}[rng.IntN(2)], 1+rng.IntN(20)
	for _, series := range queues {
		for from, to := 0, 0; from < len(h.rows[0]); from = to {
			to = min(from+shortest+rng.IntN(longest), len(h.rows[0]))
			chunks = append(chunks, pushedChunk{from, to, series})
		}
	}
	slices.SortStableFunc(chunks, func(a, b pushedChunk) int { return cmp.Compare(a.to, b.to) })
	if rng.IntN(3) == 0 {
		rng.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
	}
	for range 1 + rng.IntN(4) {
		i := rng.IntN(len(chunks))
		late := chunks[i]
		if rng.IntN(4) > 0 {
			chunks = slices.Delete(chunks, i, i+1)
		}
		chunks = slices.Insert(chunks, i+rng.IntN(len(chunks)+1-i), late)
	}
	return chunks
}

// steadyStart returns a chunk for each series that shows its interval, or false if one has no such stretch.
func (h *pushedHistory) steadyStart(rng *rand.Rand) (chunks []pushedChunk, ok bool) {
	skipped := rng.IntN(2) * rng.IntN(len(h.rows[0]))
	for i, row := range h.rows {
		from := bytes.Index(row, []byte("1111"))
		if from < 0 {
			return nil, false
		} else if later := bytes.Index(row[skipped:], []byte("1111")); later >= 0 {
			from = skipped + later
		}
		chunks = append(chunks, pushedChunk{from, from + 4, []int{i}})
	}
	slices.SortStableFunc(chunks, func(a, b pushedChunk) int { return cmp.Compare(a.to, b.to) })
	return chunks, true
}

// A pushedShard is a roster, its mirror, and as much of a raw store as tells a repeat.
type pushedShard struct {
	*Roster
	t      *testing.T
	mirror *rosterview.Mirror
	saved  map[int32][]promql.FPoint
}

func newPushedShard(t *testing.T) *pushedShard {
	s := &pushedShard{Roster: New("instance"), t: t, mirror: rosterview.NewMirror("instance"), saved: map[int32][]promql.FPoint{}}
	s.Begin(1, start)
	s.Publish()
	return s
}

func (s *pushedShard) until(now int64) {
	for s.clock < now {
		s.Begin(s.position+1, min(now, s.clock+2000))
		s.Publish()
	}
}

func (s *pushedShard) admit(b *batch.Batch) {
	s.Begin(s.position+1, s.clock)
	admit(s.Roster, b, s.store())
	s.Publish()
	follow(s.t, s.mirror, s.Roster)
}

func (s *pushedShard) store() testStore {
	return testStore{
		put: func(_ storage.SeriesRef, _ labels.Labels, x *Sample) (storage.SeriesRef, error) {
			s.saved[x.Series] = append(s.saved[x.Series], promql.FPoint{T: x.T, F: x.F})
			return 0, nil
		},
		saved: func(l labels.Labels) []promql.FPoint {
			column, _ := s.producers[0].Find(l)
			return s.saved[column]
		},
	}
}

func (s *pushedShard) restart() {
	r, err := Restore("instance", s.Checkpoint())
	if err != nil {
		s.t.Fatal(err)
	}
	r.Attach(s.store(), nil)
	r.Publish()
	s.Roster, s.mirror = r, rosterview.NewMirror("instance")
}

// named returns a row for each series, with the first letter of the cause for each turn that the mirror has as missing.
func (s *pushedShard) named(h *pushedHistory) (rows [][]byte) {
	follow(s.t, s.mirror, s.Roster)
	for _, name := range h.names {
		row := bytes.Repeat([]byte{' '}, len(h.rows[0]))
		i, known := s.producers[0].Find(name)
		for n := range row {
			if known && !h.healthy && isAwaited(s.producers[0].senders[0], i, h.time(n)) {
				row[n] = 'w' // It is still waited for.
			}
			for _, a := range s.mirror.Roster().AppendCatalogs(nil)[0].Absences() {
				if known && a.Cause != Delayed && a.Series.Has(i) && a.From < h.time(n) && h.time(n) <= a.To && (a.Cause != Overdue || row[n] == ' ') {
					row[n] = "odflg"[a.Cause]
				}
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// noteMisled comes before a series' samples are sent. One that has been given up twice running is not held to its former interval.
func (h *pushedHistory) noteMisled(s *pushedShard, row int32, points []promql.FPoint) {
	for _, p := range s.producers {
		i, known := p.Find(h.names[row])
		if !known {
			continue
		}
		x, gap := p.senders[0].Standing(i), p.senders[0].LastGap(i)
		if p.Ended(i) && !x.Marker && gap > 5*60_000 {
			h.givenUp.Add(row)
		}
		last, marked := x.Last, x.Marker
		for _, point := range points {
			if point.T <= last {
				continue
			} else if !marked {
				if h.givenUp.Has(row) && min(gap, point.T-last) > h.interval {
					h.misled.Add(row)
				}
				gap = point.T - last
			}
			last, marked = point.T, value.IsStaleNaN(point.F)
		}
	}
}

// deliver sends each chunk no sooner than its last turn, and returns what is named in the end.
func (h *pushedHistory) deliver(t *testing.T, chunks []pushedChunk, restarts bool) [][]byte {
	s, marker := newPushedShard(t), math.Float64frombits(value.StaleNaN)
	for n, c := range chunks {
		s.until(h.time(c.to - 1))
		b := batch.Batch{Producer: "a", Kind: batch.Push}
		for _, i := range c.series {
			var points []promql.FPoint
			for turn := c.from; turn < c.to; turn++ {
				if v, sent := map[byte]float64{'1': 1, '0': 0, 's': marker, 'F': marker}[h.rows[i][turn]]; sent {
					points = append(points, promql.FPoint{T: h.time(turn), F: v})
				}
			}
			if points != nil {
				h.noteMisled(s, int32(i), points)
				b.Samples.Add(h.names[i], points, nil)
			}
		}
		if len(b.Samples.Times) == 0 {
			continue
		}
		s.admit(&b)
		if restarts && n%3 == 0 {
			s.restart()
		}
	}
	s.until(s.clock + 2*h.interval + 20_000)
	return s.named(h)
}

// Whatever a history lacks, and is named for if it comes in order, is named in any order. A healthy one is in none.
func TestWhatIsMissingIsNamedInWhateverOrderTheRestArrives(t *testing.T) {
	seeds := []uint64{6165, 17175, 33236, 34999, 705684} // These once failed.
	for seed := range *pushedHistories {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		rng := rand.New(rand.NewPCG(seed, 0))
		h := randomPushedHistory(rng)
		chunks, ok := h.steadyStart(rng)
		if !ok {
			continue
		}
		chunks = append(chunks, h.shuffled(rng)...)
		want, got := h.deliver(t, h.inOrder(), false), h.deliver(t, chunks, seed%2 == 0)
		var story strings.Builder
		problem, problems := "", 0
		for i, row := range h.rows {
			before := problems
			for n, state := range row {
				if lacks := state == '?' || state == 'f' || state == 'F'; lacks && want[i][n] != ' ' && want[i][n] != 'w' && (got[i][n] == ' ' || got[i][n] == 'o' && want[i][n] != 'o' && state == '?') && !h.misled.Has(int32(i)) {
					problem, problems = "a turn that lacks a sample is clean", problems+1
				} else if h.healthy && len(h.rows) < crowd && got[i][n] != ' ' && want[i][n] == ' ' {
					problem, problems = "a healthy series is named", problems+1
				}
			}
			if name := h.names[i].Get("__name__"); problems > before || name == "up" {
				fmt.Fprintf(&story, "%-8s %s\nin order %s\nshuffled %s\n", name, row, want[i], got[i])
			}
		}
		if problem != "" {
			t.Errorf("seed %d, every %d ms: %s\n%d rows\n%s%v", seed, h.interval, problem, len(h.rows), &story, chunks)
		}
	}
}

func isAwaited(s *sender, column int32, t int64) bool {
	overdue := func(a *Absence) bool { return a.Cause == Overdue && a.Series.Has(column) }
	return s.Standing(column).Open && t >= s.Standing(column).Last && !slices.ContainsFunc(s.OpenAbsences(), overdue)
}
