package roster

import (
	"slices"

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
