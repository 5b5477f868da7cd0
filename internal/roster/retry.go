package roster

import (
	"math"
	"math/bits"
	"slices"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
)

// A sender whose push has timed out sends it again before anything else of that queue. If that cost much more than the push, an
// overloaded server would stay overloaded. So each series list keeps a fingerprint of the last batch that was saved
// whole, and a batch that has the same needs no look at the raw store.

// savedBatches has those of two senders, as a pair needs. Any further ones share their places.
type savedBatches [2]uint64

// fingerprintOf is 0 for a batch that has none. To forge one gains only an ack in place of the refusal of a second value.
func fingerprintOf(b *batch.Batch) uint64 {
	from := evidence.SenderOf(b)
	samples := &b.Samples
	if samples.Histograms != nil {
		return 0
	}
	const odd, other = 0x9e3779b97f4a7c15, 0xd6e8feb86659fd93
	sum := uint64(from.ID)<<8 | uint64(from.Kind)
	if timeOfPiece(samples) == batch.Never { // Otherwise each series has one sample.
		for _, end := range samples.Ends {
			high, low := bits.Mul64(sum^uint64(end)^odd, other)
			sum = high ^ low
		}
	}
	for i, t := range samples.Times {
		high, low := bits.Mul64(sum^math.Float64bits(samples.Floats[i])^other, odd)
		sum = (high ^ low) + uint64(t)*other
	}
	return sum
}

// lastSaved returns where the fingerprint of the batch in hand belongs, or nil.
func (in *intake) lastSaved() *uint64 {
	if in.list == nil || in.list.isLent() {
		return nil
	}
	return &in.list.saved[int(in.sender.number)%len(in.list.saved)]
}

// findRepeated does what a search would, if the batch is known to be saved. The retention may have dropped an old one.
func (in *intake) findRepeated() (found bool) {
	if own := fingerprintOf(in.batch); in.roster.log.NoShortcuts || in.list == nil || own == 0 || !slices.Contains(in.list.saved[:], own) {
		return false
	}
	kept := in.roster.surelyKept()
	if slices.ContainsFunc(in.samples, func(s Sample) bool { return !s.Doubtful || s.T < kept }) {
		return false
	}
	for i := range in.samples {
		in.samples[i].Found = lane.Present
	}
	return true
}

// noteSaved follows the storing of a batch's samples.
func (in *intake) noteSaved() {
	if last := in.lastSaved(); last != nil && len(in.samples)+in.carried.Samples == len(in.batch.Samples.Times) && in.refused == 0 {
		*last = fingerprintOf(in.batch)
	}
}

// forgetSaved comes before samples are deleted.
func (l *seriesLists) forgetSaved() {
	for i := range l.all {
		l.all[i].saved = savedBatches{}
	}
}
