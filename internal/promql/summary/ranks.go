package summary

import "math"

const (
	// RankError is the most by which Thin moves a quantile's rank, however many states are merged.
	RankError = 1.0 / thinness
	thinness  = 200
	// A state with no more different floats than this is not worth thinning.
	fewFloats = 128
)

// valueKey puts floats in PromQL's sorting order, which starts with NaN.
func valueKey(f float64) uint64 { return max(rank(Max, f), 1) }

func keyValue(key uint64) float64 { return (&State{kind: Max, word: key}).Extreme() }

// Thin is KLL's compactor for a Ranks, run once over all its floats and without a coin: each run
// of neighbours becomes copies of its middle one, which moves none by more places than the slack.
// It reports whether anything has been lost.
//
// The result depends on which floats are thinned together. For replicas to agree, they must thin
// the same multisets, and merge nothing into them first that is already thinned.
func (s *State) Thin() (lost bool) {
	if s.kind != Ranks || s.lossy() || s.floats <= thinness || len(s.extras.bins) <= fewFloats {
		return s.lossy()
	}
	thinned := borrowExtras()
	rest := s.extras.bins
	passed := uint64(0)
	keep := func(index, copies uint64) {
		for index >= passed+rest[0].count {
			passed += rest[0].count
			rest = rest[1:]
		}
		thinned.bins.at(rest[0].key).count += copies
	}
	last := s.floats - 1
	s.word = last / thinness
	keep(0, 1) // With both extremes, every interval has ends.
	for first := uint64(1); first < last; first += 2*s.word + 1 {
		run := min(2*s.word+1, last-first)
		keep(first+run/2, run)
	}
	keep(last, 1)
	s.extras.bins = append(s.extras.bins[:0], thinned.bins...)
	extrasPool.Put(thinned)
	return true
}

// RankBound returns how far from q a rank may be whose true quantile is Quantile's estimate for q.
// It is +Inf if the estimate may lie outside the floats, or next to one that is not finite.
func (s *State) RankBound(q float64) float64 {
	if _, lo, hi := s.Quantile(q); lo == hi || math.IsNaN(lo) && math.IsNaN(hi) {
		return 0
	}
	last := s.floats - 1
	position := q * float64(last)
	from, to := uint64(position), min(uint64(math.Ceil(position)), last)
	distance := float64(s.word)
	if s.kind == Quantile { // Anything in a bin lies between the floats on either side of it.
		_, from, _ = s.binAt(from)
		_, _, to = s.binAt(to)
		if from == 0 || to == last {
			return math.Inf(1)
		}
		from, to = from-1, to+1
		distance = max(position-float64(from), float64(to)-position)
	}
	// The truth at the bound's ends must be finite. Thinning may have moved it as far again.
	reach := 2*uint64(math.Ceil(distance)) + 1
	for _, index := range []uint64{from - min(from, reach), min(to+reach, last)} {
		if v, _, _ := s.valueAt(index); math.IsNaN(v) || math.IsInf(v, 0) {
			return math.Inf(1)
		}
	}
	return distance / float64(last)
}
