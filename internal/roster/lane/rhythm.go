package lane

import (
	"cmp"
	"math/bits"
	"sort"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Two gaps say little about a pusher that jitters by a fifth of its interval: a healthy gap may then be twice as long as
// the one before it. But its samples still lie around the turns of a schedule, and many of them show where those are.
// So such a series is judged by its turns. A sample at the next turn follows its last, whatever the gap between them,
// and one at a later turn leaves a gap. That is taken back unless the next few keep to their turns too, since a very
// late sample, a schedule that has moved and a new interval all begin in the same way.

const (
	// A rhythm is believed once it has had believedAfter samples, and goes by about the last rhythmMemory.
	believedAfter, rhythmMemory = 12, 32
	// confirmedAfter is how many samples in a row must keep to their turns after a loss.
	confirmedAfter = 4
	// fine is how many units of a rhythm's times make a millisecond, so that small corrections add up.
	fine = 64
)

// A rhythm is the schedule that fits a pushed series' samples.
type rhythm struct {
	interval, offset int32 // from turn to turn, and from the newest sample's turn to that sample
	spread, sway     int32 // the mean distance of a sample from its turn, and of a gap from the interval
	samples          uint8 // up to rhythmMemory
	inTurn           uint8 // the latest samples that have each had the next turn, up to confirmedAfter
	strays           uint8 // those that have not, since confirmedAfter last did
	tentative        bool  // its series has gaps that are yet to be confirmed
}

// believed is false also of a series that is punctual, which two gaps judge more closely, and of one whose turns run into each other.
func (y *rhythm) believed() bool {
	interval := int64(y.interval)
	spread := int64(y.spread)
	return y.samples >= believedAfter && jitter(interval/fine)*fine <= 4*spread && spread <= interval/6
}

// follow takes the gap before a sample. It returns how many turns that is, or 0 if the sample is far from any.
func (y *rhythm) follow(gap int64) (turns int64) {
	interval := int64(y.interval)
	n := int64(y.samples)
	gap = min(gap, MaxGap) * fine
	// A loss among the first samples would pass for jitter, and make the interval too long.
	isFarOff := 4*gap > 7*interval || 9*gap < 4*interval
	if n == 0 || n < believedAfter && isFarOff || y.strays >= newPaceAfter {
		*y = rhythm{interval: int32(min(gap, maxSteadyInterval*fine)), samples: 2, tentative: y.tentative}
		return 0
	}
	off, turns := gap+int64(y.offset)-interval, int64(1)
	if n >= believedAfter {
		// A sender that sleeps after its work strays further from any schedule than its gaps do. Only those can show its losses.
		if gap > interval*3/2 && (y.spread < y.sway || gap > 2*interval-3*int64(y.sway)) {
			turns += max(0, off+interval/2) / interval
			off -= (turns - 1) * interval
		}
		if distance := max(off, -off); distance > min(interval/2, 4*int64(y.spread)) {
			y.offset = 0
			y.spread += int32((min(distance, interval) - int64(y.spread)) / n)
			return 0
		}
	}
	// These shares make it the straight line that fits all samples so far best.
	n = min(n+1, rhythmMemory)
	y.samples = uint8(n)
	y.offset = int32(off - off*2*(2*n-1)/(n*(n+1)))
	y.spread += int32((min(max(off, -off), interval/2) - int64(y.spread)) / (n - 2))
	y.sway += int32((min(max(gap-turns*interval, turns*interval-gap), interval) - int64(y.sway)) / (n - 2))
	y.interval = int32(min(max(interval+off*6/(n*(n+1)*turns), fine), maxSteadyInterval*fine))
	return turns
}

// hasNextTurn judges the gap before a pushed sample by its series' rhythm, and reports whether that shows nothing to be missing.
func (in *Intake) hasNextTurn(sample *Sample) bool {
	i, s := sample.Series, in.at(sample.Series)
	gap := sample.T - s.last
	if in.batch.Kind != batch.Push || in.batch.Imported || in.collector() != nil ||
		in.rhythms == nil && (s.keepsTime(gap) || s.has(stale)) {
		return false
	}
	in.rhythms = append(in.rhythms, make([]rhythm, in.size-len(in.rhythms))...)
	y := &in.rhythms[in.place(i)]
	if s.has(stale|leftOut) || s.status == ended {
		in.settleTentative(i, true) // Nothing more will tell.
		y.offset = 0
		y.inTurn = 0
		return false
	}
	was := *y
	turns := y.follow(gap)
	if turns == 1 {
		y.inTurn = min(y.inTurn+1, confirmedAfter)
		if y.inTurn == confirmedAfter {
			y.strays = 0
			in.settleTentative(i, true)
		}
		// The sample before must have been at a turn too. If it has left a gap, counting turns again would only widen that.
		if !was.believed() || (was.inTurn == 0 && !was.tentative) || (was.inTurn > 0 && s.isPunctualWith(gap)) {
			return false
		}
		in.Changed = in.Changed || s.slowed().Ahead
		s.former, s.alike = y.interval/fine, 0 // A sample that strays is held to that, since two gaps of such a series say little.
		return true
	}
	y.inTurn = 0
	y.strays++
	if turns == 0 {
		in.settleTentative(i, false)
	} else if was.believed() {
		// Series that are pushed together differ a little in their rhythms, and yet should share an absence.
		interval := int64(was.interval) / fine
		interval &^= 1<<max(0, bits.Len64(uint64(interval))-6) - 1
		in.noted.Add(absence.Extent{Cause: absence.Gap, Span: batch.Span{From: shortOf(s.last, interval), To: sample.T - 1}, Interval: interval, Tentative: true}, i)
		y.tentative = true
	}
	return false
}

// isPunctualWith reports whether a gap fits an interval that a series has kept closely, which says more than any rhythm.
func (s *series) isPunctualWith(gap int64) bool {
	interval := cmp.Or(int64(s.former), s.interval())
	return (s.former != 0 || s.has(regular)) && interval > 0 && (gap+jitter(interval))%interval <= 2*jitter(interval)
}

func (in *Intake) settleTentative(i int32, confirmed bool) {
	if y := &in.rhythms[in.place(i)]; y.tentative {
		if in.verdicts == nil {
			in.verdicts = map[int32][]verdict{}
		}
		y.tentative, in.verdicts[i] = false, append(in.verdicts[i], verdict{in.at(i).last, confirmed})
	}
}

// A verdict settles a series' tentative gaps before a time, unless an earlier one has.
type verdict struct {
	before    int64
	confirmed bool
}

// applyVerdicts comes once a batch's samples have extended their series.
func (in *Intake) applyVerdicts() {
	if len(in.verdicts) == 0 {
		return
	}
	in.revisit(func(e absence.Extent) bool { return e.Tentative }, func(e absence.Extent, i int32) absence.Extent {
		all := in.verdicts[i]
		n := sort.Search(len(all), func(n int) bool { return all[n].before > e.From })
		if n < len(all) && !all[n].confirmed {
			return absence.Extent{}
		}
		e.Tentative = n == len(all)
		return e
	})
}

func (l *Lane) encodeRhythms(e *encoding.Encbuf) {
	e.PutUvarint(len(l.rhythms))
	for _, y := range l.rhythms {
		e.PutUvarint(int(y.interval))
		e.PutVarint64(int64(y.offset))
		e.PutUvarint(int(y.spread))
		e.PutUvarint(int(y.sway))
		e.B = append(e.B, y.samples, y.strays<<4|y.inTurn<<1|bit(y.tentative))
	}
}

func (l *Lane) decodeRhythms(d *codec.Decoder) {
	for range d.UpTo(uint64(l.size)) {
		length := func() int32 { return int32(d.UpTo(maxSteadyInterval * fine)) }
		y := rhythm{interval: length(), offset: int32(d.Varint64()), spread: length(), sway: length(), samples: d.Byte()}
		packed := d.Byte()
		y.strays = packed >> 4
		y.inTurn = packed >> 1 & 7
		y.tentative = packed&1 != 0
		d.Require(y.samples == 0 || y.samples >= 2 && y.interval >= fine)
		l.rhythms = append(l.rhythms, y)
	}
}
