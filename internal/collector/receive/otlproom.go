package receive

import "sync"

const (
	// translationBytes is room for two or three of an OpenTelemetry Collector's usual batches, if all their points are histograms.
	translationBytes = 128 << 20
	// freeTranslationBytes need no room, so that most exports never wait. More is taken that much at a time.
	freeTranslationBytes = 4 << 20
)

// A translationRoom bounds what the exports in translation hold together. A few kilobytes on the wire can become 200 MiB,
// and an export cannot be put down half done. So when the room is full, one export goes on to its end, and the others wait.
type translationRoom struct {
	mu      sync.Mutex // guards the rest
	used    int
	leading *push         // the one that may take more than there is
	freed   chan struct{} // closed when some is given back
}

func (r *translationRoom) take(p *push, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.used+bytes > translationBytes && r.leading != p {
		if r.leading == nil {
			r.leading = p
			break
		} else if r.freed == nil {
			r.freed = make(chan struct{})
		}
		freed := r.freed
		r.mu.Unlock()
		<-freed
		r.mu.Lock()
	}
	r.used += bytes
	p.taken += bytes
}

func (r *translationRoom) vacate(p *push) {
	if p.taken == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.used -= p.taken
	p.taken = 0
	if r.leading == p {
		r.leading = nil
	}
	if r.freed != nil {
		close(r.freed)
		r.freed = nil
	}
}

// awaitRoom waits until there is room for what an export has come to, and for the batches that will be made of that.
func (p *push) awaitRoom() {
	const seriesBytes, labelCopies, bucketBytes = 300, 3, 16
	needed := p.unmarshalled + seriesBytes*p.series + labelCopies*p.labelBytes + bucketBytes*p.buckets
	if needed > p.taken+freeTranslationBytes && p.room != nil {
		p.room.take(p, needed-p.taken)
	}
}
