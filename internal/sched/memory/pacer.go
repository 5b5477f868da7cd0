package memory

import (
	"runtime"
	"runtime/debug"
	"time"
)

// Nearly all of a server's heap is series and summaries, which stay. So a collection costs the same however much garbage
// it finds, and more room for garbage buys cores with memory. The sum of the two is least if garbage is collected once
// keeping it has cost as much as collecting it will. That gives a busy server more room than an idle one.
//
// Go starts a collection as late as it dares. If garbage then comes faster, as it does at each step, it has
// every goroutine that allocates help with the marking, and all queries stall until that is done. So we start each
// collection ourselves, and leave Go a goal so far off that it is in no hurry. That goal and the memory limit still hold.
const (
	coreWorth = 2 << 30 // bytes of memory

	leastSpareShare = 0.25 // of the live heap
	leastSpareHeap  = 64 << 20
	mostSpareHeap   = 1536 << 20 // or the live heap, if that is less
	// usableShare of the memory limit is for objects. The rest is for stacks, the runtime and pages that are partly free.
	usableShare = 0.8
)

type pacer struct {
	limit   float64 // Go's, in bytes
	percent int

	last      heap // at the last collection
	collected time.Time
	cost      float64 // of that, in CPU seconds
}

func (p *pacer) pace(h heap) {
	p.note(h, time.Now())
	least, most := p.room(h.live)
	if percent := int(min(400, 100*(most+least)/h.live)); percent > p.percent+10 || percent < p.percent-10 { // Setting it stops the world.
		debug.SetGCPercent(percent)
		p.percent = percent
	}
	if !p.due(h, time.Now()) {
		return
	}
	// Left alone, the runtime takes a minute to give back what a backfill has used. But doing so keeps a core
	// for some 100 ms without a break, and a burst would take the memory again at once.
	if garbage := h.used - h.live; h.free > garbage/2 && (garbage < most || most == least) {
		debug.FreeOSMemory()
	} else {
		runtime.GC()
	}
}

// note takes account of the collections that have run, whoever has started them.
func (p *pacer) note(h heap, now time.Time) {
	if ran := h.collections - p.last.collections; ran > 0 {
		p.cost = (h.collecting - p.last.collecting) / ran
		p.last = h
		p.collected = now
	}
}

// room bounds the garbage at which a collection starts.
func (p *pacer) room(live float64) (least, most float64) {
	least = max(leastSpareHeap, live*leastSpareShare)
	return least, max(least, min(live, mostSpareHeap, p.limit*usableShare-live))
}

func (p *pacer) due(h heap, now time.Time) bool {
	least, most := p.room(h.live)
	garbage := h.used - h.live
	rent := garbage * now.Sub(p.collected).Seconds() / coreWorth
	return garbage >= most || garbage >= least && rent >= p.cost
}
