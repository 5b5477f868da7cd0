package host

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"vouch/tools/scale/world"
)

// againAfter is when a piece of history that has not been sent is served again, since its scrape may have failed.
const againAfter = 15 * time.Second

// An exporter serves history through the collector, several scrapes at a time. So the collector
// ends up with the same window, in one epoch, as if it had been running all along. Only `up` has no history.
type exporter struct {
	host world.Host
	pace int64
	link *link

	mu    sync.Mutex // guards the rest
	lines []line
	next  int64     // the first scrape that has not been served
	fed   time.Time // when history was last served
	piece int64     // and from which scrape
	live  bool      // the history is behind it
}

type line struct {
	world.Series
	generation int64
	prefix     string
}

func newExporter(h world.Host, cfg Config, link *link) *exporter {
	e := &exporter{host: h, link: link, pace: cfg.Pace, next: h.ScrapeAt(time.Now().Add(-cfg.History).UnixMilli()), live: cfg.History == 0}
	for i := range world.Metrics {
		e.lines = append(e.lines, line{Series: h.Series(&world.Metrics[i]), generation: -1})
	}
	return e
}

func (e *exporter) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	e.mu.Lock()
	defer e.mu.Unlock()
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	out := bufio.NewWriterSize(w, 32<<10)
	defer out.Flush()
	for scrape, last := e.due(time.Now()); scrape <= last; scrape++ {
		e.link.log.add(Served, scrape)
		for i := range e.lines {
			out.Write(e.lines[i].appendTo(out.AvailableBuffer(), scrape, e.host.TimeOf(scrape)))
		}
	}
}

// due returns the scrapes to serve. Once live, one whose time has passed is missed, as a real one would be.
func (e *exporter) due(now time.Time) (first, last int64) {
	first, last = e.next, e.host.ScrapeAt(now.Add(world.Lead).UnixMilli())
	sent := e.link.sent.Load()
	switch {
	case e.live:
		first = max(first, e.host.ScrapeAt(now.UnixMilli())+1)
	case e.fed.IsZero(): // What comes before the collector has its plan is dropped from its window.
		last, e.fed, e.piece = first, now, first
	case sent < first-1 && now.Sub(e.fed) > againAfter:
		first, last, e.fed = e.piece, first-1, now
	case sent == first-1 && last < first+e.pace:
		e.live = true
	case sent == first-1 && e.link.acked.Load() >= first-1-e.pace:
		last, e.fed, e.piece = first+e.pace-1, now, first
	default: // More would only pile up, and a busy cluster serves the largest requests last.
		last = first - 1
	}
	e.next = max(e.next, last+1)
	return first, last
}

func (l *line) appendTo(dst []byte, scrape, t int64) []byte {
	if generation := l.Generation(scrape); generation != l.generation {
		var pairs []string
		for pair := range slices.Chunk(l.Labels(generation), 2) {
			pairs = append(pairs, fmt.Sprintf("%s=%q", pair[0], pair[1]))
		}
		l.generation, l.prefix = generation, l.Name+"{"+strings.Join(pairs, ",")+"} "
	}
	dst = strconv.AppendFloat(append(dst, l.prefix...), l.Value(scrape), 'f', -1, 64)
	return append(strconv.AppendInt(append(dst, ' '), t, 10), '\n')
}
