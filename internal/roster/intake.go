package roster

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
)

const (
	maxReasons  = 5
	secondValue = "another value is already saved for that time"
)

// A Sample is one that may be saved.
type Sample = lane.Sample

// An intake carries the batch in hand through admission.
type intake struct {
	roster   *Roster
	producer *Producer
	sender   *sender // nil until it has had a sample taken
	batch    *batch.Batch
	resolved
	at      int64   // see timeOfPiece
	steady  []int32 // the places in the batch of the series that takeSteady has taken, in order
	carried lane.Carried
	samples []Sample    // the others
	zeros   []startZero // apart from those, until weighMadeUp
	unsaved []Sample    // those that the store has refused

	secondValues []Sample        // those that dropReplays and refuseOverlaps have refused
	placesOf     map[int32][]int // in the batch's list, by column; nil until needed
	previous     map[int32]int64 // see previousOf
	sifted       []int           // the places in the batch of those that sift has

	doubtful                    bool // some sample may have been sent before
	notedPublished, notedHidden bool // see notePiece
	crowded                     bool // there is no room for its sender
	refused                     int
	reasons                     []string
	dropped                     droppedImport
	ending                      int            // series that the batch ends, or -1 until a limit makes it matter
	failures                    map[int64]bool // nil until needed; see hasFailure

	lastRefused struct { // see refuseKnown
		series int32
		labels labels.Labels
		team   string
	}
}

// timesTaken bounds the times of the samples that are taken from a batch: by their age, by what the retention has left, and ahead.
func (r *Roster) timesTaken(b *batch.Batch) (oldest, kept, newest int64) {
	oldest = r.clock - r.limits.LateFor(b).Milliseconds()
	if r.days != nil && !b.MayBeOld() { // That takes a --max-late which has been raised since.
		oldest = max(oldest, r.days.Until)
	}
	return oldest, cmp.Or(r.floor, math.MinInt64), r.clock + r.limits.Ahead.Milliseconds()
}

// isTimely reports whether sift would take a batch's samples from one time to another. A shortcut past it must ask.
func (r *Roster) isTimely(b *batch.Batch, first, last int64) bool {
	oldest, kept, newest := r.timesTaken(b)
	return max(oldest, kept) <= first && last <= newest
}

// sift applies the limits, and adds the new series.
func (in *intake) sift() {
	r := in.roster
	p := in.producer
	all := &in.batch.Samples
	in.ending = -1
	p.recatalog = p.recatalog || p.state != Live && p.hasRecentRefusals()
	if p.Through == batch.Never {
		r.hearUnsaved(p)
	}
	late := r.limits.LateFor(in.batch)
	oldest, kept, newest := r.timesTaken(in.batch)
	if in.acknowledged {
		oldest, kept, newest = batch.Never, batch.Never, batch.Forever
	}
	next := 0
	steady := in.steady
	hasTeams := r.quotas.Has(quota.Team)
	for i, end := range all.Ends {
		if len(steady) > 0 && steady[0] == int32(i) {
			steady = steady[1:]
			next = int(end)
			continue
		}
		// These take time by the length of the series' labels, so they are worked out once, and not for each sample.
		var l, brief labels.Labels
		var unenrolled, team, noRoom string
		if hasTeams {
			noRoom = in.countForTeam(i)
		}
		for ; next < int(end); next++ {
			s := Sample{Sample: publish.Sample{T: all.Times[next], F: all.Floats[next]}}
			if all.Histograms != nil {
				s.H = all.Histograms[next]
			}
			why := ""
			limited := false
			harmless := false
			switch {
			case !in.acknowledged && in.isDropped(i, s.T):
				in.countDropped(i)
				continue
			case s.T < oldest:
				harmless = s.IsEmpty() && in.isOldStart(i, next, oldest)
				why = fmt.Sprintf("more than %s old", late)
				limited = !harmless
			case s.T < kept: // It is not named, since answers about that time warn of the retention.
				harmless = s.IsEmpty() && in.isOldStart(i, next, kept)
				why = "the retention has already dropped that time"
			case s.T > newest:
				why = fmt.Sprintf("more than %s ahead; check the sender's clock", r.limits.Ahead)
				limited = !in.awaits(i) // Otherwise its silence will be named, if this was no stray sample.
			case s.H != nil && batch.CheckHistogram(s.H) != nil:
				why = batch.CheckHistogram(s.H).Error()
			case s.H != nil && batch.CheckBuckets(s.H) != nil:
				why = batch.CheckBuckets(s.H).Error()
				limited = true
			case in.columns[i] < 0 && in.names[i].Has(engine.SenderLabel):
				why = "the label " + engine.SenderLabel + " is reserved for telling senders apart; drop it"
				limited = true
			case noRoom != "" && s.T > p.columns.last(in.columns[i]):
				why = noRoom
				limited = true
			case !in.sender.orNil().Has(in.columns[i]):
				if unenrolled == "" {
					unenrolled = in.enrollInLane(i)
				}
				why = unenrolled
				limited = true
			}
			s.Series = in.columns[i]
			if s.Start = all.IsStart(next) && s.IsEmpty(); s.Start { // Nobody sent it, so to leave it out is no refusal.
				if why == "" && next+1 < int(end) {
					in.zeros = append(in.zeros, startZero{s, all.Times[next+1]})
				}
				continue
			} else if why == "" {
				in.samples = append(in.samples, s)
				continue
			}
			if l.IsEmpty() {
				l = in.labelsOf(i)
				brief = absence.Brief(l)
				team = r.teamOfRefused(l)
			}
			if in.refused == 0 && !harmless {
				r.view.NoteRefusal(r.clock, in.batch.Producer, why)
			}
			in.refuse(l, team, s.T, why)
			in.sifted = append(in.sifted, next)
			if s.T > newest {
				s.T = r.clock // It was really taken about now.
			}
			if limited {
				in.noteRefused(s, brief, team, nextTaken(s.T, all.Times[next+1:end], oldest))
			}
		}
	}
}

// isOldStart reports whether a zero that is too old is for the time at which its series began to count, and so no loss. Then it is the
// only sample for a long time, where that of a backlog would have a successor. It takes places in the batch.
func (in *intake) isOldStart(series, sample int, oldest int64) bool {
	all := &in.batch.Samples
	first, end := all.Bounds(series)
	next := batch.Forever
	if sample+1 < end {
		next = all.Times[sample+1]
	}
	next = min(next, in.sender.orNil().Standing(in.columns[series]).First)
	pushed := in.batch.Kind == batch.Push && !in.batch.Imported
	return pushed && sample == first && next != batch.Forever && next > oldest+lane.MaxInterval && in.labelsOf(series).Get(model.MetricNameLabel) != "up"
}

// awaits reports whether some sender is expected to go on with a series. It takes a place in the batch's list.
func (in *intake) awaits(place int) bool {
	column := in.columns[place]
	return column >= 0 && !in.producer.Ended(column)
}

// labelsOf takes a place in the batch's list.
func (in *intake) labelsOf(place int) labels.Labels {
	if i := in.columns[place]; i >= 0 {
		return in.producer.name(i)
	}
	return in.names[place]
}

// enrollInLane gives one of a batch's series a column, and its sender a lane, unless they have those. At a limit it says which.
func (in *intake) enrollInLane(place int) (why string) {
	r := in.roster
	p := in.producer
	if p.ID != in.batch.Producer {
		return cmp.Or(r.noRoomFor(in.batch), "there was no room for its producer")
	}
	if why = in.makeRoomForReplica(place); why != "" {
		return why
	} else if in.sender == nil && !in.crowded {
		in.sender = r.join(p, in.batch)
	}
	in.crowded = in.sender == nil
	if in.crowded {
		return tooManySenders
	}
	switch {
	case in.columns[place] < 0:
		in.columns[place], why = in.enroll(in.names[place])
	case in.acknowledged:
	case p.laneBytes() > r.limits.MaxLabelBytes && !in.sender.Has(in.columns[place]):
		why = fmt.Sprintf("its producer's senders already take %d KiB, the limit; give each sender one value of the replica label", r.limits.MaxLabelBytes>>10)
	case r.lacksMemoryFor(p, in.columns[place]) && p.isFurtherReplica(in.sender, in.columns[place]):
		why = memoryIsFull
	}
	if why == "" && !in.sender.Has(in.columns[place]) {
		in.sender.Enroll(in.columns[place])
	}
	return why
}

// isFurtherReplica reports whether a replica is new to a series that another sends now. That takes as much memory as a new series.
func (p *Producer) isFurtherReplica(s *sender, column int32) bool {
	sends := func(l *lane.Lane) bool { return l.State() == lane.Live && l.Standing(column).Open }
	return isReplica(s) && !s.Has(column) && slices.ContainsFunc(p.Lanes, sends)
}

// enroll adds a series, unless the same batch already has. At a limit it returns -1, and says which.
func (in *intake) enroll(l labels.Labels) (_ int32, why string) {
	r := in.roster
	p := in.producer
	if i, ok := p.Find(l); ok {
		return i, ""
	}
	if p.Active() >= r.limits.MaxSeries && in.ending < 0 {
		in.ending = in.countEnding()
	}
	if why := r.overLimit(p, l, max(0, in.ending)); why != "" {
		return -1, why
	}
	if why := r.quotas.Take(l, r.clock); why != "" {
		return -1, why
	}
	defer r.account(p)
	r.change.revises = true
	r.classify(p, shape.Of(l))
	r.touch(p)
	i := p.addColumn(l, column{bounds: noSamples, added: r.position})
	r.change.born = append(r.change.born, i)
	return i, ""
}

// countEnding counts the series to which the batch gives a stale marker. New ones may take their places at once.
func (in *intake) countEnding() (n int) {
	samples := &in.batch.Samples
	for i, place := range in.columns {
		from, to := samples.Bounds(i)
		if place >= 0 && from < to && in.sender != nil && in.sender.Standing(place).Open && value.IsStaleNaN(samples.Floats[to-1]) {
			n++
		}
	}
	return n
}

// refuseKnown refuses a sample of a series that has a column. It looks the series up once for a run of its samples.
func (in *intake) refuseKnown(s *Sample, why string) {
	last := &in.lastRefused
	if last.labels.IsEmpty() || last.series != s.Series {
		last.series, last.labels = s.Series, in.producer.name(s.Series)
		last.team = in.roster.teamOfRefused(last.labels)
	}
	in.refuse(last.labels, last.team, s.T, why)
}

// refuse takes the selector of the series' team, or "".
func (in *intake) refuse(l labels.Labels, team string, t int64, why string) {
	in.refused++
	in.roster.countRefusedOf(team)
	if len(in.reasons) < maxReasons {
		in.reasons = append(in.reasons, fmt.Sprintf("%.500s at %s: %s", l.String(), time.UnixMilli(t).UTC().Format(time.RFC3339Nano), why))
	}
	if in.batch.Kind == batch.Sequenced { // The collector's partials include it.
		in.producer.Foreign = max(in.producer.Foreign, min(t, batch.Forever))
	}
}

func (in *intake) detail() string {
	if more := in.refused - len(in.reasons); more > 0 {
		in.reasons = append(in.reasons, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(in.reasons, "; ")
}
