package lane

import (
	"cmp"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
)

// A sender that the cluster has kept waiting is behind through no fault of its own. Its timers therefore count from when
// the cluster last stood in its way and, after that, from each batch with which it makes up ground.

const (
	maxCatchUp = holdup.MaxCatchUp
	// A sender is catching up if its lag shrinks by at least a second in so many.
	slowestGain = 4
)

type arrears struct {
	origin     int64 // of its last push; see batch.Batch.Origin
	heldUp     int64 // when a tick last said that it is to be waited for
	gained     int64 // when it last made up ground
	allowedLag int64 // at that time
	waitEnds   int64 // what pausesCountUntil was moved to by the last outage, or 0
}

// listening returns the time from which the lane's timers count at the earliest.
func (l *Lane) listening() int64 { return max(l.LastHeldUp(), l.arrears.gained) }

// wasPushedOnce is for a series whose only sample has come since the cluster last stood in the way, so that its queue is moving.
// If that brings no second while the rest of the backlog leaves its next turn behind, the sender's arrears no longer excuse it.
func (v *review) wasPushedOnce(s *series, due int64) bool {
	cameSince := s.gaps[0] == 0 && s.remoteWritten() && s.heardAt() >= v.LastHeldUp()
	return cameSince && v.newest > due+v.overdue && v.now > s.heardAt()+v.overdue/2
}

// LastHeldUp is when the cluster last stood in the lane's way.
func (l *Lane) LastHeldUp() int64 {
	return max(min(l.Listening, l.pausesCountUntil()), l.arrears.heldUp)
}

// pausesCountUntil is the time after which the shard's pauses no longer restart the lane's timers. An overloaded shard
// pauses again and again, and would wait for a silent sender for good.
func (l *Lane) pausesCountUntil() int64 {
	if l.state != Live || !l.GoesBy(format.PausesHaveDeadlines) {
		return batch.Forever
	}
	return max(l.arrears.waitEnds, min(l.due, l.Clock)+maxCatchUp)
}

// SitOut takes a length of time in which the shard was closed to every sender. That uses up none of the wait for this one.
func (l *Lane) SitOut(closedFor int64) {
	if until := l.pausesCountUntil(); until != batch.Forever {
		l.arrears.waitEnds = until + closedFor
	}
}

// Origin is that of the lane's last push, or 0.
func (l *Lane) Origin() uint32 { return uint32(l.arrears.origin) }

// HoldUp takes the word that the lane's origin is stuck, and reports whether the lane's next samples may be waiting there.
func (l *Lane) HoldUp(sender holdup.Sender) bool {
	if l.stoppedBefore(sender) || l.state == Retired {
		return false
	}
	if sender.Awaited && l.state == Live {
		l.arrears.heldUp = l.Clock
	}
	return true
}

func (l *Lane) stoppedBefore(sender holdup.Sender) bool {
	next := l.newest + cmp.Or(l.interval, FirstInterval)
	return next+l.Times.Overdue.Milliseconds() < int64(sender.StuckAt)*1000
}

// HoldBack is HoldUp for an absent lane whose backlog is coming. While the cluster keeps that from making up ground, its lag
// is steady, and would pass for the sender's usual delay. Each scrape would then cost several times as much.
func (l *Lane) HoldBack(senders []holdup.Sender) {
	for _, sender := range senders {
		if sender.Awaited && !l.IsTooFarBehind() && !l.stoppedBefore(sender) {
			l.arrears.heldUp = l.Clock
		}
	}
}

// noteProgress follows a batch that had news.
func (l *Lane) noteProgress() {
	a, overdue := &l.arrears, l.Times.Overdue.Milliseconds()
	troubled := l.LastHeldUp()
	if l.state != Live || l.Clock > troubled+maxCatchUp || l.Clock > l.listening()+overdue {
		return
	}
	lag := l.Clock - l.newest - max(l.delay, l.lateDelay).millis()
	if lag < overdue/2 {
		return // It has caught up.
	}
	allowed := lag + l.interval + overdue
	if a.gained > troubled {
		allowed = a.allowedLag - (l.Clock-a.gained)/slowestGain
	}
	if lag <= allowed {
		a.gained = l.Clock
		a.allowedLag = allowed
	}
}

// IsBehind reports whether the news that the lane has just had leaves it short of the present.
func (l *Lane) IsBehind() bool { return l.state == Absent || l.arrears.gained == l.Clock }
