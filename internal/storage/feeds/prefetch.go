package feeds

import "vouch/internal/prefetch"

// Prefetch asks for the memory that Added will need for a producer, so many loads deep. Only the goroutine that applies the log may call it.
func (f *Feeds) Prefetch(index, depth int) {
	log := &f.changeLog
	if index >= min(len(f.roster.producers), len(log.newest)) {
		return
	}
	if depth == 0 {
		prefetch.Of(&f.roster.producers[index])
		prefetch.Of(&log.newest[index])
		return
	}
	last := log.newest[index] - log.dropped - 1
	switch {
	case last < 0:
	case depth == 1:
		prefetch.Of(f.roster.producers[index])
		prefetch.Of(&log.pages[last/pageEntries])
	case depth == 2 && log.pages[last/pageEntries].entries != nil:
		prefetch.Of(&log.pages[last/pageEntries].entries[last%pageEntries])
	}
}
