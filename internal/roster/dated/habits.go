package dated

const (
	// forgetRepeats is how long after its last repeat a sender may be found to drop them. It may have become an agent.
	forgetRepeats = 5 * 60_000
	// What could also be a loss is a habit once it has happened so often.
	habitAfter = 3
	// repeatsBelow is the interval under which any kubelet's scrapes have repeats.
	repeatsBelow = 19_000
	// scrapeTakes is how long after its turn a scrape may find a measurement, by a clock that is right.
	scrapeTakes = 1000
)

// Habits are what one sender's dated series of one producer have shown together. So a new series need not show it again.
// The zero value knows nothing.
type Habits struct {
	irregular  bool  // successive scrapes have brought samples at uneven gaps
	seldom     bool  // so uneven that a scrape may well find nothing new
	ahead      bool  // a sample has been dated well after the scrape that had it
	repeatedAt int64 // the log time at which a repeat last came beside a new sample, or 0
	skippedAt  int64 // the same for a series that skipped a scrape

	loneRepeats, skips uint8 // up to habitAfter
}

// NoteRepeat takes a repeat that was in no request that is sent again.
func (b *Habits) NoteRepeat(clock int64) { b.repeatedAt = clock }

// noteLoneRepeat takes one that may have been, but has fitted its series' count.
func (b *Habits) noteLoneRepeat(clock int64) {
	b.loneRepeats = min(b.loneRepeats+1, habitAfter)
	if b.loneRepeats == habitAfter {
		b.repeatedAt = clock
	}
}

// NoteSkip takes a request in which a series has skipped a scrape. mixed says that another has not, so that their queue has not simply lost that scrape.
func (b *Habits) NoteSkip(clock, interval int64, mixed bool) {
	likely := interval < repeatsBelow
	if !mixed && !likely {
		return
	}
	if !likely && b.skips < habitAfter && clock > b.skippedAt+2*interval {
		b.skips = 0
	}
	b.skippedAt = clock
	b.skips = min(b.skips+1, habitAfter)
	if mixed && likely {
		b.skips = habitAfter
	}
}

// Irregular reports whether some series has shown that its target dates it unevenly.
func (b *Habits) Irregular() bool { return b.irregular }

// DropsRepeats reports whether a scrape may bring nothing of a healthy series.
func (b *Habits) DropsRepeats() bool {
	return b.seldom && b.skips == habitAfter && b.skippedAt > b.repeatedAt+forgetRepeats
}

// noteGap takes the gap between the samples of two successive scrapes.
func (b *Habits) noteGap(gap int64, u Turns) {
	b.irregular = b.irregular || distance(gap, u.Interval) > u.jitter()
	b.seldom = b.seldom || distance(gap, u.Interval) > max(u.Interval/8, 2*u.jitter())
}

// noteLead takes a sample's time, and the turn that had it.
func (b *Habits) noteLead(measured, turn int64) { b.ahead = b.ahead || measured > turn+scrapeTakes/2 }

// IsTooNewFor reports whether the scrape of some turn cannot have had a measurement.
func (b *Habits) IsTooNewFor(measured, turn int64) bool {
	return b.irregular && !b.ahead && measured > turn+scrapeTakes
}
