package scrapes

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const start, interval = 1_700_000_000_000, 15_000

// A history has a row for each series, and in that a letter for each turn:
//
//	1  a value    0  an up of 0    s  a stale marker    .  nothing came
type history struct {
	names []labels.Labels
	rows  []string
	times []int64
}

// historyOf takes rows such as "up,zone=a 1100". A series is in the job j unless it says otherwise.
func historyOf(rows ...string) *history {
	h := new(history)
	for _, row := range rows {
		fields := strings.Fields(row)
		parts := strings.Split(fields[0], ",")
		b := labels.NewBuilder(labels.FromStrings("__name__", parts[0], "job", "j"))
		for _, part := range parts[1:] {
			name, value, _ := strings.Cut(part, "=")
			b.Set(name, value)
		}
		h.names = append(h.names, b.Labels())
		h.rows = append(h.rows, fields[1])
	}
	for turn := range int64(len(h.rows[0])) {
		h.times = append(h.times, start+turn*interval)
	}
	return h
}

type cell struct {
	column Column
	turn   int
}

func (h *history) cells() (all []cell) {
	for turn := range h.times {
		for c, row := range h.rows {
			if row[turn] != '.' {
				all = append(all, cell{Column(c), turn})
			}
		}
	}
	return all
}

// A receiver is as much of a roster as a lane needs.
type receiver struct {
	*history
	lane   Lane
	had    map[Column][]int64
	states map[Column]State
}

func receive(h *history, cells []cell) *receiver {
	r := &receiver{history: h, had: map[Column][]int64{}, states: map[Column]State{}}
	r.take(cells)
	return r
}

func (r *receiver) Columns() int                  { return len(r.names) }
func (r *receiver) Labels(c Column) labels.Labels { return r.names[c] }

func (r *receiver) Label(c Column, name string) string { return r.names[c].Get(name) }

func (r *receiver) Team(Column) uint32   { return 0 }
func (r *receiver) Member(Column) uint64 { return 0 }

func (r *receiver) MissedUntil(Column, int64) (int64, bool) { return 0, false }

func (r *receiver) Life(c Column) Life {
	if had := r.had[c]; len(had) > 0 {
		return Life{First: had[0], Last: had[len(had)-1], Interval: interval}
	}
	return Life{Last: batch.Never}
}

func (r *receiver) take(cells []cell) {
	for _, x := range cells {
		at, letter := r.times[x.turn], r.rows[x.column][x.turn]
		i, repeat := slices.BinarySearch(r.had[x.column], at)
		if !repeat {
			r.had[x.column] = slices.Insert(r.had[x.column], i, at)
		}
		around := slices.Concat([]int64{batch.Never}, r.had[x.column], []int64{batch.Forever})
		switch name := r.names[x.column].Get("__name__"); {
		case name == "up":
			r.lane.Scraped(x.column, at, map[byte]Outcome{'0': Failed, 's': Removed}[letter])
		case name == CountName:
			r.lane.Counted(x.column, at, int32(letter-'0'))
		case letter == 's':
			r.lane.Stop(x.column, Break{Follows: around[i], At: at, Next: around[i+2]})
		default:
			r.lane.Sample(x.column, at)
		}
	}
	r.lane.Review(r, func(c Column, _ Break, v Verdict) { r.states[c] = v.State })
}

func (r *receiver) restart(t *testing.T) {
	var before, after encoding.Encbuf
	r.lane.Encode(&before)
	d := codec.NewDecoder(before.B)
	r.lane.Decode(&d, r.Columns())
	r.lane.Encode(&after)
	if d.End() != nil || !bytes.Equal(before.B, after.B) {
		t.Fatalf("a checkpoint does not give the same lane: %v", d.Err())
	}
	r.take(nil)
}

// named has a letter for the cause of each turn at which a series is named, and last one for its state if it is in a break.
func (r *receiver) named(c Column) string {
	row := bytes.Repeat([]byte{'.'}, len(r.times))
	for _, a := range r.lane.MissingOf(c) {
		for turn, at := range r.times {
			at += 100 // The older times of a target that jitters are only kept roughly.
			if a.From < at && at <= a.To {
				row[turn] = "fsgu"[a.Cause]
			}
		}
	}
	if _, stopped := r.lane.Stopped(c); stopped {
		row = append(row, ' ', "EPF"[r.states[c]])
	}
	return string(row)
}

func TestWhatABreakMeans(t *testing.T) {
	for name, rows := range map[string][]string{
		"a failure":                            {"x 11s.11", "up 110011", "..ff.."},
		"a failure that goes on":               {"x 11s...", "up 110000", "..ffff F"},
		"an ending":                            {"x 11s...", "up 111100", "...... E"},
		"the up is still to come":              {"x 11s...", "up 11....", "...... P"},
		"the series is back before its up":     {"x 11s.1.", "up 11....", "..ff.."},
		"the up is lost":                       {"x 11s..1", "up 11...1", "..fff."},
		"the target recovers without it":       {"x 11s...", "up 110011", "..ffuu E"},
		"it is back later than its target":     {"x 11s..1", "up 110111", "..fgg."},
		"a removal":                            {"x 11s...", "up 11s...", "...... E"},
		"a failure until the removal":          {"x 11s...", "up 1100s.", "..ff.. E"},
		"back failing long after the removal":  {"x 11s.........", "up 11s....00000", ".......ssssf F"},
		"back failing at once":                 {"x 11s...", "up 11s.00", "..ffff F"},
		"failing under new labels":             {"x 11s..", "up 11s..", "up,zone=b ...00", "..sss F"},
		"another cluster's target fails":       {"x,zone=a 11s..", "up,zone=a 11s..", "up,zone=b 11100", "..... E"},
		"honor_labels gives it another job":    {"x,job=k 11s...", "up 110000", "..ffff F"},
		"its labels tell two targets apart":    {"x,path=a 11s.", "up,path=a 1111", "up,path=b 1100", ".... E"},
		"the interval is raised":               {"x 11s..1...1", "up 11s..1...1", "..ggg....."},
		"it is back at the same interval":      {"x 11s..111", "up 11s..111", "........"},
		"its sender has no up":                 {"x 11s...", "...... E"},
		"the first zeros of a target are lost": {"x 11s...", "up ....00", "..ffff F"},
	} {
		h := historyOf(rows[:len(rows)-1]...)
		if got, want := receive(h, h.cells()).named(0), rows[len(rows)-1]; got != want {
			t.Errorf("%s: %q, want %q", name, got, want)
		}
	}
}

func TestOnlyAWholeScrapeOrARemovalEndsASeriesWithoutAMarker(t *testing.T) {
	for name, c := range map[string]struct {
		rows []string
		turn int // that proves it, or 0
	}{
		"the count is met":            {[]string{"x 11..", "y 1111", "up 1111", CountName + " 2211"}, 2},
		"the count is met only later": {[]string{"x 11..", "y 1111", "up 1111", CountName + " 2221"}, 3},
		"the count is not met":        {[]string{"x 11..", "y 1111", "up 1111", CountName + " 2222"}, 0},
		"another job fills the count": {[]string{"x 11..", "y 1111", "z,job=k 1111", "up 1111", CountName + " 2222"}, 0},
		"there is no count":           {[]string{"x 11..", "y 1111", "up 1111"}, 0},
		"the scrapes fail":            {[]string{"x 11..", "up 1100", CountName + " 1100"}, 0},
		"the target is removed":       {[]string{"x 11..", "up 111s"}, 3},
		"another target is removed":   {[]string{"x,path=a 11..", "up,path=a 11..", "up,path=b 111s"}, 0},
	} {
		h := historyOf(c.rows...)
		r := receive(h, h.cells())
		j := r.lane.Judge(r)
		if lack, found := j.Lacks(0, h.times[1], nil); found != (c.turn != 0) || found && lack.At != h.times[c.turn] {
			t.Errorf("%s: %+v, %t", name, lack, found)
		}
	}
}

// randomHistory is that of a target, in the last row, and of some series that come and go. failed has the turns at which
// a series lacks a value because of a failure. Some samples of the up are lost.
func randomHistory(rng *rand.Rand) (h *history, failed [][]bool, lossless bool) {
	const turns, series = 40, 4
	up, rows := []byte("111"), make([]string, series)
	for len(up) < turns {
		up = append(up, bytes.Repeat([]byte{"1110."[rng.IntN(5)]}, 1+rng.IntN(5))...)
	}
	up = append(up[:turns-1], '1')
	mark := func(row []byte) string {
		for turn := turns - 1; turn > 0; turn-- {
			if row[turn] == '.' && row[turn-1] != '.' {
				row[turn] = 's'
			}
		}
		return string(row)
	}
	for i := range rows {
		row, lacks, member := bytes.Repeat([]byte{'.'}, turns), make([]bool, turns), false
		for turn, outcome := range up {
			if outcome == '1' {
				member = member != (rng.IntN(5) == 0)
				row[turn] = map[bool]byte{true: '1', false: '.'}[member]
			}
			lacks[turn] = outcome == '0' && member
		}
		rows[i] = fmt.Sprint("x", i, ",job=", "jk"[i%2:][:1], " ", mark(row))
		failed = append(failed, lacks)
	}
	mark(up)
	lossless = rng.IntN(2) == 0
	for turn := 3; !lossless && turn < turns-1; turn++ {
		if rng.IntN(6) == 0 && up[turn-1] != '.' && up[turn-1] != 's' { // Nothing shows that a life's first samples are lost.
			up[turn] = '.'
		}
	}
	h = historyOf(append(rows, "up "+string(up))...)
	for turn := range rng.IntN(2) * turns {
		h.times[turn] += rng.Int64N(20)
	}
	return h, failed, lossless
}

// movedAndFailing is a removal that may be only a change of address.
var movedAndFailing = regexp.MustCompile(`^[s.]{1,3}0`)

// The twin knows the world, and not the messages: a series is missing just where its target failed while it was a member.
func TestVerdictsAreRightAndTheSameInAnyOrder(t *testing.T) {
	for seed := range uint64(1500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		h, failed, lossless := randomHistory(rng)
		inOrder, shuffled, cells := receive(h, h.cells()), receive(h, nil), h.cells()
		cells = append(cells, cells[:rng.IntN(len(cells))]...)
		rng.Shuffle(len(cells), func(i, j int) {
			if seed%3 > 0 || max(i-j, j-i) < 20 {
				cells[i], cells[j] = cells[j], cells[i]
			}
		})
		for piece := range slices.Chunk(cells, 1+rng.IntN(8)) {
			shuffled.take(piece)
			if rng.IntN(20) == 0 {
				shuffled.restart(t)
			}
		}
		for c := range Column(len(failed)) {
			want, got := inOrder.named(c), shuffled.named(c)
			right := got == want
			for turn, lacks := range failed[c] {
				named := want[turn] == 'f' || want[turn] == 's'
				mayBe := !lossless || movedAndFailing.MatchString(h.rows[len(failed)][turn:])
				right = right && (named == lacks || named && mayBe)
			}
			if !right {
				t.Fatalf("seed %d:\nup       %s\nx%d       %s\nin order %s\nshuffled %s", seed, h.rows[len(failed)], c, h.rows[c], want, got)
			}
		}
	}
}

func TestAFlappingTargetTakesBoundedMemoryAndStaysNamed(t *testing.T) {
	h := historyOf("x "+strings.Repeat("1s", 5000), "up "+strings.Repeat("10", 5000))
	r, kept := receive(h, nil), 0
	for _, x := range h.cells() {
		at := h.times[x.turn]
		switch {
		case x.column == 1:
			r.lane.Scraped(1, at, Outcome(x.turn%2))
		case x.turn%2 == 1:
			r.lane.Stop(0, Break{Follows: at - interval, At: at, Next: batch.Forever})
		default:
			r.lane.Sample(0, at)
		}
		if x.column == 1 && r.lane.Crowded(r.Columns()) {
			r.lane.Trim(r, at, func(Column, Absence) { kept++ })
		}
	}
	r.take(nil)
	var e encoding.Encbuf
	r.lane.Encode(&e)
	if named := kept + len(r.lane.MissingOf(0)); named != 5000 || e.Len() > 40_000 {
		t.Errorf("%d failures are named, in %d bytes", named, e.Len())
	}
}

func TestAHealthyTargetIsOneRunAndNeedsNoReview(t *testing.T) {
	h := historyOf("x 11s...", "up 111111")
	r, at := receive(h, h.cells()), h.times[5]
	allocations := testing.AllocsPerRun(100, func() {
		at += interval
		r.lane.Scraped(1, at, OK)
		r.lane.Review(r, func(Column, Break, Verdict) { t.Error("a break was judged again") })
	})
	if runs := len(r.lane.targets[0].turns); allocations > 0 || runs != 1 {
		t.Errorf("%v allocations, and %d runs", allocations, runs)
	}
}
