package sources

import (
	"slices"

	"vouch/internal/wire/batch"
)

const (
	// Reach is how far back Witness.Judge needs a series' times. That is enough for intervals of two minutes.
	Reach = 9 * 60_000
	// mostAddresses bounds those that a witness follows. Two are enough for a proof, however many senders there are.
	mostAddresses = 4
	// sureTurns is how often a new address must alternate with another, at its own even pace, if nothing else shows two senders.
	sureTurns = 6
)

// A Witness is a series that speaks for others, as an up does for its target's, and what it has shown of who writes it.
type Witness struct {
	Column int32

	addresses  []address
	alternated int64      // the newest time that one address has sent between another's
	doubt      batch.Span // the latest time in which it has kept no single schedule
	conflict   batch.Span // the latest in which it has surely had several senders,
	period     int64      // and their interval
	alone      int64      // while that is held, one more than the time for which one sender has been heard alone; see hold.go
	heldAt     int64      // the log's time when that was last raised
	back       stepsBack
}

// An address is what has come from one batch.Batch.Origin.
type address struct {
	origin      uint32
	since, last int64 // from one to the other it has kept its gap
	gap         int64 // 0 until it has had two samples
	turns       int   // that it has had between another's, or -1 once it has changed its pace
}

// Traits say how much evidence it takes.
type Traits struct {
	Scraped  bool // the series is an up
	Exported bool // it is from OTLP
	Loopback bool // its producer has a name like localhost
	Labelled bool // its sender has a replica label
}

// Hear takes the time and the origin of a sample, which may be a replay. isSaved looks that up. Hear reports whether Conflict has grown.
func (w *Witness) Hear(t int64, origin uint32, isSaved func(t int64) bool, is Traits) bool {
	newest := batch.Never
	for _, a := range w.addresses {
		newest = max(newest, a.last)
	}
	w.back.hear(t, newest)
	own := w.addressOf(origin, t)
	if own == nil || t <= own.last {
		return false
	}
	previous := own.last
	keptPace := own.extend(t)
	// An address that has the same times is no second schedule. It may be a second relay, which only the values can show; see HearSecondValue.
	other := slices.IndexFunc(w.addresses, func(a address) bool { return a.origin != origin && a.since <= t && a.last > previous && a.last != t })
	if !keptPace || other < 0 || t < newest && isSaved(t) {
		return false
	}
	w.alternated = max(w.alternated, t)
	if own.turns >= 0 {
		own.turns = min(own.turns+1, sureTurns)
	}
	suspect := is.Loopback || t <= w.doubt.To || own.turns == sureTurns
	if is.Scraped && suspect || t <= w.conflict.To && !w.HasLapsed(is) {
		return w.Prove(max(own.since, w.addresses[other].since), t, own.gap, is)
	}
	return false
}

// HearSecondValue takes a time for which one of the witness's series has had two values. If two addresses keep one pace, they are clones
// and no relays. It reports whether Conflict has grown.
func (w *Witness) HearSecondValue(t int64, is Traits) bool {
	keepsPace := func(a address) bool { return a.gap != 0 && a.since <= t && t <= a.last+a.gap*11/10 }
	for i, a := range w.addresses {
		for _, b := range w.addresses[:i] {
			if keepsPace(a) && keepsPace(b) {
				return w.Prove(max(a.since, b.since), t, min(max(a.gap, b.gap), Reach), is)
			}
		}
	}
	return false
}

// addressOf returns nil if there is no room for a new one.
func (w *Witness) addressOf(origin uint32, t int64) *address {
	for i := range w.addresses {
		if w.addresses[i].origin == origin {
			return &w.addresses[i]
		}
	}
	w.addresses = slices.DeleteFunc(w.addresses, func(a address) bool { return a.isGone(t) })
	if len(w.addresses) == mostAddresses {
		return nil
	}
	w.addresses = append(w.addresses, address{origin: origin, since: t, last: t})
	return &w.addresses[len(w.addresses)-1]
}

func (a address) isGone(t int64) bool { return t > a.last+Reach || a.gap != 0 && t > a.last+4*a.gap }

func (a *address) extend(t int64) (keptPace bool) {
	keptPace = a.gap == 0 || alike(a.gap, t-a.last)
	if !keptPace {
		a.since = t
		a.turns = -1
	}
	a.gap = t - a.last
	a.last = t
	return keptPace && a.gap <= Reach
}

// isIdle reports whether the witness has had no sample for long.
func (w *Witness) isIdle(t int64) bool {
	return !slices.ContainsFunc(w.addresses, func(a address) bool { return !a.isGone(t) })
}

// Minds reports whether a sample that is out of turn means anything. A script may push when it likes, and a timer does not.
func (w *Witness) Minds(t int64, is Traits) bool {
	return is.Scraped || is.Exported || is.Loopback || t <= w.alternated+Reach
}

// Judge follows count samples of one batch that are out of turn. near is about the time that the series takes for two, and timesIn returns
// those that its lane has sent. It reports whether Conflict has grown.
func (w *Witness) Judge(samples batch.Span, count int, near int64, timesIn func(batch.Span) []int64, is Traits) bool {
	t := samples.To
	if w.conflict.From < t && samples.From < w.conflict.To && !w.HasLapsed(is) {
		around := timesIn(batch.Span{From: samples.From - w.period*5/4, To: t + w.period*5/4})
		if isCrowded(around, w.period) {
			return w.Prove(samples.From+1, t, w.period, is)
		}
	}
	// A queue keeps a series in order, so no other request of its sender has a time between two of this one's.
	if is.Loopback && is.Scraped && count > 1 && len(timesIn(samples)) >= 2*count-1 {
		return w.Prove(samples.From+1, t, min((t-samples.From)/int64(count-1), Reach), is)
	}
	if is.Scraped {
		if times := timesIn(batch.Span{From: samples.From - 2*near, To: t + 2*near}); !KeepsOneSchedule(times) {
			w.doubtUntil(samples.From-near, times[len(times)-1]+near)
			if w.alternated == t {
				return w.Prove(t, t, w.LongestGap(), is)
			}
		}
	}
	repeats := 3
	if is.Loopback {
		repeats = 2
	}
	times := timesIn(batch.Span{From: t - Reach, To: t})
	period := sharedPeriod(times, repeats)
	if first, _ := slices.BinarySearch(times, t-period); is.Labelled && period != 0 && slices.Min(gapsOf(times[max(first-1, 0):])) <= 2*timerPrecision {
		return false // It has thawed just before its turn, and both scrapes pass for the same one of an earlier period.
	}
	return period != 0 && !isThinned(times, period) && w.Prove(t-int64(repeats+1)*period, t, period, is)
}

func (w *Witness) LongestGap() (gap int64) {
	for _, a := range w.addresses {
		gap = max(gap, min(a.gap, Reach))
	}
	return gap
}

func (w *Witness) doubtUntil(from, until int64) {
	if from > w.doubt.To {
		w.doubt.From = from
	}
	w.doubt.To = max(w.doubt.To, until)
}

// Prove takes a time in which there were several senders. The conflict reaches beyond their next samples, and grows about twice a period.
func (w *Witness) Prove(from, t, period int64, is Traits) (grown bool) {
	held := w.IsHeld() && !w.HasLapsed(is)
	if w.HasLapsed(is) {
		w.conflict = batch.Span{From: batch.Never, To: batch.Never}
	}
	w.back.prove(!w.IsHeld())
	w.alone, w.heldAt = 1, batch.Forever
	proven := batch.Span{From: from - 1, To: t + 2*period}
	if w.doubt.From <= t && from <= w.doubt.To {
		proven.From = min(proven.From, w.doubt.From)
	}
	if w.conflict.From <= proven.From && proven.To <= w.conflict.To+period/2 {
		return false
	}
	if held || proven.From <= w.conflict.To && w.conflict.From <= proven.To {
		proven = batch.Span{From: min(proven.From, w.conflict.From), To: max(proven.To, w.conflict.To)}
	}
	w.conflict = proven
	w.period = period
	return true
}

// Conflict is the latest time in which the series has had several senders.
func (w *Witness) Conflict() batch.Span { return w.conflict }

// DoubtedUntil is the time up to which it may have had several.
func (w *Witness) DoubtedUntil(is Traits) int64 {
	until := w.doubt.To
	if is.Labelled && until > w.conflict.To { // It has said who it is, and a busy server scrapes out of turn too.
		until = max(w.conflict.To, 0)
	}
	for _, a := range w.addresses {
		if is.Scraped && a.turns > 0 {
			until = max(until, a.last+2*a.gap)
		}
	}
	return until
}
