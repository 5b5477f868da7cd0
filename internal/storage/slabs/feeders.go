package slabs

import (
	"errors"

	"vouch/internal/storage/feeds"
)

// plannedFeederBytes is what a planned view takes for each producer that feeds it: a binding in its program, and a place in two lists.
// It is counted as they are found, since a set cannot be weighed by a fleet that grows later.
const plannedFeederBytes = 48

var errClosed = errors.New("the view is over the shard's budget")

// feedersOf returns a view's, as of the published position or a later one. It closes the view if there is no room for them,
// or if finding them takes too long. One that an administrator has asked for has far longer.
func (s *Summaries) feedersOf(v *view) ([]feeds.Feeder, error) {
	leeway := 1
	if v.input.Slow {
		s.mu.RLock()
		if v.class < learned {
			leeway = 25
		}
		s.mu.RUnlock()
	}
	feeders, err := s.Feeders(v.input, leeway)
	if err == feeds.ErrSlowMatch {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.views.close(v, err.Error())
	} else if err == nil && v.held == nil && v.isMisweighed(len(feeders)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.views.weighFeeders(v, len(feeders))
		if v.closed {
			return nil, errClosed
		}
	}
	return feeders, err
}

// isMisweighed is false of small changes, so that a new host does not have every view take the shard's lock.
func (v *view) isMisweighed(feeders int) bool {
	weighed := int(v.feeders.Load())
	return feeders > weighed+weighed/8 || feeders < weighed-weighed/8
}

func (v *view) feederBytes() int64 { return plannedFeederBytes * int64(v.feeders.Load()) }

func (all *views) weighFeeders(v *view, feeders int) {
	if v.closed { // A reader that came just too late has found them again.
		all.restInput(v)
		return
	}
	all.setFeeders(v, feeders)
	all.enforceBudget(v)
}

// setFeeders keeps the counts. Feeders have room of their own, as much as the shard's budget, and take from that only beyond it.
func (all *views) setFeeders(v *view, feeders int) {
	more := plannedFeederBytes * int64(feeders-int(v.feeders.Swap(int32(feeders))))
	all.grow(v, more)
	all.feederBytes += more
	inOwnRoom := min(all.feederBytes, all.budget.ShardBytes)
	all.bytes -= inOwnRoom - all.feedersInOwnRoom
	all.feedersInOwnRoom = inOwnRoom
}

// restInput frees a closed view's feeders, unless an open one has the same.
func (all *views) restInput(closed *view) {
	if all.byID[closed.ID] != closed { // Its input's number may be another's by now.
		return
	}
	for v := all.byInput[closed.input.Number]; v != nil; v = v.sibling {
		if !v.closed {
			return
		}
	}
	all.feeds.RestInput(closed.input)
}
