package roster

import "vouch/internal/wire/batch"

// refusedAt returns which of a push's samples were refused. Its gateway tells the sender how many of each kind were saved.
func (in *intake) refusedAt() batch.SampleSet {
	if in.refused == 0 || in.batch.Kind != batch.Push {
		return ""
	}
	// Those that passed sift know only their series and their times.
	type sampleKey struct {
		column int32
		t      int64
	}
	unplaced := map[sampleKey]int{}
	for _, some := range [][]Sample{in.secondValues, in.unsaved} {
		for _, s := range some {
			unplaced[sampleKey{s.Series, s.T}]++
		}
	}
	all, places := &in.batch.Samples, in.sifted
	series := len(all.Ends) - 1
	for place := len(all.Times) - 1; place >= 0 && len(unplaced) > 0; place-- { // Of two values for one time, the later is refused.
		for series > 0 && place < int(all.Ends[series-1]) {
			series--
		}
		if key := (sampleKey{in.columns[series], all.Times[place]}); unplaced[key] > 0 {
			unplaced[key]--
			places = append(places, place)
		}
	}
	return batch.NewSampleSet(places)
}
