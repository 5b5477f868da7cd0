package absence

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

const (
	// MaxClosed bounds a producer's closed absences, and MaxNoted those that are open, or that one
	// batch adds. Beyond them the most alike are merged, which names more and never less.
	MaxClosed, MaxNoted = 128, 32
)

// Unbounded ends a gap whose end is not known yet. Unlike an open absence, that concerns only the answers that read its time.
const Unbounded = batch.Forever - 1

// A Cause says why samples are missing. Of several, a certificate gives the first in this order.
type Cause uint8

// The causes.
const (
	Overdue Cause = iota // they did not come when they were due. Once closed, the series has ended
	Delayed              // they usually come so late that a request may choose not to wait
	Failing              // their scrapes failed
	Limited              // a limit refused them
	Gap                  // their series went on without them
)

// A Reason says more than a Cause does.
type Reason uint8

// The reasons.
const (
	Plain       Reason = iota
	Unpublished        // a Gap for which a sender has samples that could not be published
	Conflict           // a Gap in which two sources have written the series by turns
	Excused            // its sender has shown that it leaves such series out, so it counts only in the groups that its member no longer feeds
	Finished           // its sender is a job that has finished, so it does not count against coverage
	Lost               // a Gap that a restore has left. Its sender may have sent every sample
	Guessed            // a Gap after a restore, whose series has probably ended. One of a millisecond has a stale marker that format 7 made up
	Unordered          // a Gap of a millisecond that lacks no sample. Its series falls there between two senders, who may have read it in the other order
)

// An Absence says that some of a producer's series lack samples for a time. It never changes once published.
type Absence struct {
	Extent
	Series   Set
	Unlisted *Unlisted
	Episode  bool          // only until it is recorded; see noteEpisode
	several  bool          // likewise; it has taken in another that began at another turn
	included labels.Labels // likewise; the last series that was added to unlisted

	common atomic.Pointer[labels.Labels] // worked out when first asked for
}

// An Extent is all of an absence but its series.
type Extent struct {
	Cause        Cause
	batch.Span         // the steps at which a sample is missing. To is batch.Forever while it is open
	Interval     int64 // how far one sample that turns up makes it good; 0 if none can
	Untimed      bool  // its series had one sample each, so nobody knows that more were due. It does not count against coverage
	Unproven     bool  // later samples may show that nothing was missing; see revisit
	OnlyImported bool  // it is open or was left by a restore, and its series had come only by an import
	Merged       bool  // it stands for several, so a new outage may begin anywhere in it
	Ahead        bool  // it is the gap that its series will leave at their new pace; see slowed
	Tentative    bool  // its series' next samples will confirm it or take it back; see rhythm.go
	Followed     bool  // its refused series have each had a stale marker just after it, or a sample that was taken
	Reason       Reason
	Respites     Respites // if it is Merged
}

// Open reports whether the series are still missing.
func (e Extent) Open() bool { return e.To == batch.Forever }

// AwaitsUp reports whether it follows stale markers that no up has yet explained.
func (e Extent) AwaitsUp() bool { return e.Unproven && e.Cause == Failing }

// IsBlindGap reports whether it is a gap that no sample makes good, since nobody knows when one was due.
func (e Extent) IsBlindGap() bool { return e.Cause == Gap && e.Interval == 0 && !e.Untimed }

// Counted returns the times at which it counts against coverage, but for its respites.
func (e Extent) Counted(down int64) batch.Span {
	since := e.From
	if e.Cause == Overdue { // Being down is counted from the last sample.
		since -= ShortOf(0, e.Interval)
	}
	to := min(e.To, since+down)
	if e.Untimed || e.Reason == Excused || e.Reason == Finished {
		return batch.Span{From: to, To: to}
	} else if e.Merged || e.Reason == Conflict {
		return e.Span
	}
	return batch.Span{From: e.From, To: to}
}

func (e Extent) Overlaps(s batch.Span) bool { return e.From < s.To && e.To > s.From }

func (e Extent) Hull(o Extent) Extent {
	var respites Respites
	if e.Respites != "" || o.Respites != "" {
		respites = RespitesBetween(e, o)
	}
	markers := e != o && e.AwaitsUp() && o.AwaitsUp() // They can still be taken back, but only all together.
	return Extent{min(e.Cause, o.Cause), batch.Span{From: min(e.From, o.From), To: max(e.To, o.To)}, min(e.Interval, o.Interval),
		e.Untimed && o.Untimed, e.Unproven && e == o || markers, e.OnlyImported && o.OnlyImported, e.Merged || o.Merged || markers, e.Ahead && o.Ahead, e.Tentative && o.Tentative, e.Followed && o.Followed,
		e.Reason.and(o.Reason), respites}
}

// IsSilence reports whether nothing more is known of the sender than that its samples are not there.
func (r Reason) IsSilence() bool { return r == Plain || r == Lost }

// and is the reason for an absence that stands for two.
func (r Reason) and(o Reason) Reason {
	switch {
	case r == o:
		return r
	case r == Conflict || o == Conflict:
		return Conflict
	case r == Lost || o == Lost:
		return Lost
	}
	return Plain
}

// distance is how much precision merging two extents would lose. The older they are, the less it matters.
func (e Extent) distance(o Extent, clock int64) float64 {
	if e.Cause != o.Cause {
		return math.MaxFloat64
	} else if e.Reason != o.Reason {
		return math.MaxFloat64 / 2
	}
	apart := math.Abs(float64(e.From-o.From)) + math.Abs(float64(e.To-o.To))
	return apart / float64(60_000+max(0, clock-max(e.To, o.To)))
}

func (a *Absence) Merge(o *Absence) *Absence {
	return &Absence{Extent: a.Hull(o.Extent), Series: a.Series.Union(o.Series), Unlisted: a.Unlisted.Union(o.Unlisted)}
}

func (a *Absence) Equal(o *Absence) bool {
	return a == o || a.Extent == o.Extent && slices.Equal(a.Series, o.Series) && a.Unlisted.Equal(o.Unlisted)
}

// mayJoin reports whether it has no unlisted series of other jobs than some.
func (a *Absence) mayJoin(jobs []string) bool {
	return a.Unlisted == nil || slices.Equal(a.Unlisted.ValuesOf(model.JobLabel), jobs)
}

// Include adds a series that is not listed. Its refused samples come in a row, and only the first costs anything.
func (a *Absence) Include(abridged labels.Labels, team string) {
	if a.Unlisted == nil || !labels.Equal(a.included, abridged) {
		a.Unlisted, a.included = a.Unlisted.Include(abridged, team), abridged
	}
}

func LastEnd(all []*Absence) int64 {
	last := batch.Never
	for _, a := range all {
		last = max(last, a.To)
	}
	return last
}

// Imported reports whether its series have come only by an import.
func (e Extent) Imported() bool { return e.OnlyImported }

// Renumber follows the series to their new places, and keeps those that have none as unlisted series.
func (a *Absence) Renumber(places []int32, names shape.List) *Absence {
	moved := &Absence{Extent: a.Extent}
	for i := range a.Series.All {
		if places[i] >= 0 {
			moved.Series.Add(places[i])
		} else {
			moved.Unlisted = moved.Unlisted.Include(Abridged(names.At(int(i))), "")
		}
	}
	moved.Unlisted = moved.Unlisted.Union(a.Unlisted)
	return moved
}

// HasUnlisted reports whether an absence, which may be nil, is about series that are not in the catalog:
// a limit kept them out, or they have been forgotten.
func (a *Absence) HasUnlisted() bool { return a != nil && a.Unlisted != nil }

// Common returns the labels that all of its series have, given its producer's names. Any goroutine may call it.
func (a *Absence) Common(names shape.List) labels.Labels {
	if known := a.common.Load(); known != nil {
		return *known
	}
	common := labels.EmptyLabels()
	switch {
	case len(a.Series) > 0 && a.Unlisted != nil:
		common = Intersect(a.Unlisted.Common(), commonOf(a.Series, names))
	case len(a.Series) > 0:
		common = commonOf(a.Series, names)
	case a.Unlisted != nil:
		common = a.Unlisted.Common()
	}
	a.common.Store(&common)
	return common
}

// commonOf is for one or more series. Their shapes mostly agree on nothing after the first few.
func commonOf(series Set, names shape.List) labels.Labels {
	var agreed labels.Labels
	first := true
	for i := range series.All {
		if first {
			agreed = names.Shapes()[i]
			first = false
		}
		if agreed = Intersect(agreed, names.Shapes()[i]); agreed.IsEmpty() {
			break
		}
	}
	return shape.Join(new(labels.ScratchBuilder), agreed, names.CommonLabels())
}

// ShortOf returns a time just before the sample that follows another, however the sender's timer jitters. An absence begins there.
func ShortOf(t, interval int64) int64 { return t + interval - Jitter(interval) }

// Jitter is how far from its turn a punctual sample may be.
func Jitter(interval int64) int64 { return min(interval/10, 1000) }

// Lacks reports whether it is about a series at a time.
func (a *Absence) Lacks(series int32, t int64) bool {
	return a.From < t && t <= a.To && a.Series.Has(series)
}

// Renumbered returns a new list; see Renumber.
func Renumbered(all []*Absence, places []int32, names shape.List) (moved []*Absence) {
	for _, a := range all {
		moved = append(moved, a.Renumber(places, names))
	}
	return moved
}
