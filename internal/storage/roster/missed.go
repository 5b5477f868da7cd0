package roster

import (
	"maps"
	"time"
)

// This file is how holes were filled before format.Mended. It can go with format 4.

// missedLife is about how long a Prometheus server keeps what it could not send.
const missedLife = int64(2 * time.Hour / time.Millisecond)

// A missedScrapes is a time between two samples of a series in which any replica may supply those that are missing:
// the scrapes that its own replica missed, or the backlog of one that it has left behind.
type missedScrapes struct{ from, to, interval int64 }

// noteMissed is called before a replica's sample becomes its series' newest. A series keeps its longest hole.
func (p *Producer) noteMissed(sample *Sample) {
	s := &p.series[sample.Series]
	h, old := missedScrapes{s.last, sample.T, s.interval()}, p.missed[sample.Series]
	if h.interval == 0 || s.flags&stale != 0 || h.to-h.from <= max(h.interval*3/2, old.to-old.from) {
		return
	}
	if p.missed == nil {
		p.missed = map[int32]missedScrapes{}
	}
	p.missed[sample.Series] = h
}

// fill reports whether a sample is the next in its series' hole, and then takes it to be saved.
func (p *Producer) fill(s Sample) bool {
	h, ok := p.missed[s.Series]
	if !ok || s.T <= h.from+h.interval/2 || s.T >= h.to-h.interval/2 {
		return false
	}
	h.from = s.T
	p.missed[s.Series] = h
	if h.to-h.from <= h.interval {
		delete(p.missed, s.Series)
	}
	return true
}

func (p *Producer) expireMissed(clock int64) {
	maps.DeleteFunc(p.missed, func(_ int32, h missedScrapes) bool { return h.to+missedLife < clock })
	if len(p.missed) == 0 {
		p.missed = nil
	}
}
