package roster

import (
	"maps"
	"time"
)

// holeLife is about how long a Prometheus server keeps what it could not send.
const holeLife = int64(2 * time.Hour / time.Millisecond)

// A hole is a time between two samples of a series in which any replica may supply those that are missing:
// the scrapes that its own replica missed, or the backlog of one that it has left behind.
type hole struct{ from, to, interval int64 }

// noteHole is called before a replica's sample becomes its series' newest. A series keeps its longest hole.
func (p *Producer) noteHole(sample *Sample) {
	s := &p.series[sample.Series]
	h, old := hole{s.last, sample.T, s.interval()}, p.holes[sample.Series]
	if h.interval == 0 || s.flags&stale != 0 || h.to-h.from <= max(h.interval*3/2, old.to-old.from) {
		return
	}
	if p.holes == nil {
		p.holes = map[int32]hole{}
	}
	p.holes[sample.Series] = h
}

// fill reports whether a sample is the next in its series' hole, and then takes it to be saved.
func (p *Producer) fill(s Sample) bool {
	h, ok := p.holes[s.Series]
	if !ok || s.T <= h.from+h.interval/2 || s.T >= h.to-h.interval/2 {
		return false
	}
	h.from = s.T
	p.holes[s.Series] = h
	if h.to-h.from <= h.interval {
		delete(p.holes, s.Series)
	}
	return true
}

func (p *Producer) expireHoles(clock int64) {
	maps.DeleteFunc(p.holes, func(_ int32, h hole) bool { return h.to+holeLife < clock })
	if len(p.holes) == 0 {
		p.holes = nil
	}
}
