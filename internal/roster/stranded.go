package roster

import (
	"slices"

	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
)

// backdated takes a gateway that was first missed during an outage to have gone when that began. No server was there to see it go.
func (r *Roster) backdated(list holdup.List) holdup.List {
	if list == "" || len(r.outages) == 0 {
		return list
	}
	senders := slices.Collect(list.All)
	for i, sender := range senders {
		for _, outage := range r.outages {
			if missed := int64(sender.StuckAt) * 1000; sender.Stranded && outage.From < missed && missed <= outage.To {
				senders[i].StuckAt = uint32(outage.From / 1000)
			}
		}
	}
	return holdup.ListOf(senders...)
}

// hasFoundAnotherWay reports whether a sender has been heard since its gateway went. What was being gathered then is heard only once it is admitted.
//
// Each queue of a Prometheus may use another gateway, and the others go on until the stuck one is full. So it takes a whole scrape.
func (r *Roster) hasFoundAnotherWay(p *Producer, s *sender, heard, went int64) bool {
	progress := s.Progress()
	isWhole := progress.State == lane.Live && !p.partly && progress.Complete > went+outageGap+2*progress.Interval
	if !isWhole && r.log.GoesBy(format.OnlyWholeScrapesShowAnotherWay) && s.StoppedInPart(batch.Span{From: went - outageGap, To: went + outageGap}) {
		return false
	}
	went += outageGap
	mayBeGathered := s.IsLarge() && progress.Newest <= went
	if mayBeGathered && r.log.GoesBy(format.GatheredPiecesAreStranded) {
		went += longestGathering
	}
	return heard > went
}
