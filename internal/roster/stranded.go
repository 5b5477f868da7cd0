package roster

import (
	"slices"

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
func (r *Roster) hasFoundAnotherWay(s *sender, heard, went int64) bool {
	went += outageGap
	mayBeGathered := s.IsLarge() && s.Progress().Newest <= went
	if mayBeGathered && r.log.GoesBy(format.GatheredPiecesAreStranded) {
		went += longestGathering
	}
	return heard > went
}
