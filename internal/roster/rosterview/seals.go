package rosterview

import "vouch/internal/wire/batch"

// lowestSeal is the least among the required members. Seals only rise between transitions, so one that was noted
// earlier is a lower bound, and only the lowest of those need be looked up.
func (c *sharedScope) lowestSeal(r *View, position uint64) int64 {
	if c.lowest.position != position {
		c.lowest = sealAtPosition{position, c.findLowestSeal(r, position)}
	}
	return c.lowest.seal
}

type sealAtPosition struct {
	position uint64
	seal     int64
}

func (c *sharedScope) findLowestSeal(r *View, position uint64) int64 {
	if position != c.position { // It is a moment older, so the heap has no lower bounds for it.
		lowest := batch.Forever
		for place, producer := range c.producers {
			if c.memberStates[place].isInSeals() {
				lowest = min(lowest, r.sealAt(producer, position))
			}
		}
		return lowest
	}
	for budget := len(c.memberStates)/16 + 1; budget > 0 && len(c.seals) <= 2*len(c.memberStates); budget-- {
		if len(c.seals) == 0 {
			return batch.Forever
		}
		switch first := &c.seals[0]; {
		case !c.memberStates[first.place].isInSeals():
			c.seals.pop()
		case first.seal == r.sealAt(first.producer, position):
			return first.seal
		default:
			first.seal = r.sealAt(first.producer, position)
			c.seals.sink(0)
		}
	}
	return c.listSeals(r, position) // Many have moved.
}

// listSeals notes them all afresh, and returns the lowest.
func (c *sharedScope) listSeals(r *View, position uint64) int64 {
	lowest := batch.Forever
	c.seals = c.seals[:0]
	for place, producer := range c.producers {
		if c.memberStates[place].isInSeals() {
			seal := r.sealAt(producer, position)
			c.seals = append(c.seals, sealOf{seal, int32(place), producer})
			lowest = min(lowest, seal)
		}
	}
	for i := len(c.seals)/2 - 1; i >= 0; i-- {
		c.seals.sink(i)
	}
	return lowest
}

// seals is a heap with the lowest first. A member may be in it twice, or after it has ceased to be required.
// container/heap would allocate for each push.
type seals []sealOf

type sealOf struct {
	seal            int64
	place, producer int32
}

func (h *seals) push(s sealOf) {
	*h = append(*h, s)
	for all, i := *h, len(*h)-1; i > 0 && all[i].seal < all[(i-1)/2].seal; i = (i - 1) / 2 {
		all[i], all[(i-1)/2] = all[(i-1)/2], all[i]
	}
}

func (h *seals) pop() {
	last := len(*h) - 1
	(*h)[0], *h = (*h)[last], (*h)[:last]
	h.sink(0)
}

func (h seals) sink(i int) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].seal < h[child].seal {
			child++
		}
		if h[i].seal <= h[child].seal {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}
