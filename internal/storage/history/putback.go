package history

import (
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/moved"
	"vouch/internal/storage/rawstore/bundle"
)

// withoutRefills takes from the disk's samples those that Sift would have refused, had a given-up object been there.
// They have filled its time while it was away, and would count each scrape twice now that it is back.
func (s *series) withoutRefills(local promql.Series) (promql.Series, error) {
	for _, piece := range s.pieces {
		hasLocal := len(local.Floats)+len(local.Histograms) > 0
		if piece.day.GivenUp == moved.Sound || piece.isLost() || !hasLocal {
			continue
		}
		var saved bundle.Points // All of the day's, so that every range gets the same samples.
		if err := s.set.decoder.Decode(&saved, piece.data, int64(piece.day.Date), bundle.Span{First: int64(piece.day.Date), Last: piece.day.Date.End() - 1}); err != nil {
			return local, malformed(piece.day, err)
		}
		for _, span := range s.erased {
			saved.Delete(span)
		}
		times := valueTimes(&saved)
		local.Floats = slices.DeleteFunc(local.Floats, func(p promql.FPoint) bool { return isCovered(times, p.T) })
		local.Histograms = slices.DeleteFunc(local.Histograms, func(p promql.HPoint) bool { return isCovered(times, p.T) })
	}
	return local, nil
}
