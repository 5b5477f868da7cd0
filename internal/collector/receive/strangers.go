package receive

import (
	"sync/atomic"

	"vouch/internal/collector/sublist"
)

// A gateway that has restarted, or takes over another's senders, knows none of their lists. Their shards know nearly all.
// Compressing the lists, sending them and reading them there would cost ten times what the samples do, just when the gateway
// has most to do. So a stranger's lists are offered by their digests alone, and the few that a shard lacks are sent afterwards.
// See journal/decisions/ingest/taking-over-senders.md.

const (
	// leastOffered is how many new pieces make a stranger's push. Fewer would hardly pay for one that has to be sent again.
	leastOffered = 8
	// newFor is for how many milliseconds a sender is taken to be new to the shards too, once they have lacked most of an offer.
	newFor = 10_000
)

// strangers has, by their origins, until when senders' lists are sent in full. It is safe for concurrent use.
type strangers [256]atomic.Int64

func (s *strangers) of(from origin) *atomic.Int64 { return &s[byte(from.hash>>8)] }

// mayOffer reports whether the shards are likely to have the lists that a push is the first to bring here.
func (s *strangers) mayOffer(p *push, library *sublist.Library, now int64) bool {
	unknown := 0
	for i := range p.pieces {
		if !p.pieces[i].isKnown() {
			unknown++
		}
	}
	if unknown < max(leastOffered, len(p.pieces)/2) || !p.allowsSublists() || now < s.of(p.origin).Load() {
		return false
	}
	typical := &p.pieces[len(p.pieces)/2]
	return !typical.isKnown() && !library.MayHave(typical.owner(), p.hashesOf(typical)) // Otherwise they have only changed.
}

// noteOffer follows the verdicts on some lists.
func (s *strangers) noteOffer(from origin, offered, lacked int, now int64) {
	if 2*lacked > offered {
		s.of(from).Store(now + newFor)
	}
}
