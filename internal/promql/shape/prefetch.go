package shape

import (
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/prefetch"
)

// Prefetch asks for the start of some labels, which are one string.
func Prefetch(l labels.Labels) { prefetch.String(*(*string)(unsafe.Pointer(&l))) }

// PrefetchIndex asks for what PrefetchHashes will read.
func (l List) PrefetchIndex() { prefetch.Of(l.index) }

// PrefetchHashes asks for what Candidates will search for a metric.
func (l List) PrefetchHashes() {
	if l.index != nil {
		l.index.mu.Lock()
		prefetch.Slice(l.index.metrics)
		l.index.mu.Unlock()
	}
}
