package publish

import (
	"fmt"
	"os"
	"vouch/internal/wire/batch"
)

var tracing = os.Getenv("TRACE") != ""
var lastTrace string

func (s *Splice) trace() {
	if !tracing {
		return
	}
	f := func(t int64) string {
		if t > 1<<60 || t < 0 {
			return "-"
		}
		return fmt.Sprint(float64(t%100_000_000-traceBase) / 1000)
	}
	if (traceBase == -1 || s.now() < lastNow) && os.Getenv("TRACE") == "w" {
		traceBase = s.now() % 100_000_000 / 100000 * 100000
	}
	lastNow = s.now()
	line := ""
	for _, t := range s.targets {
		line += " |"
		for _, m := range t.terms {
			line += fmt.Sprintf(" %c[%s..%s u%s", 'a'+m.lane%33, f(m.first), f(m.last), f(m.until))
			for n, b := range []bool{m.closed, m.failed, m.unproven, m.beside} {
				if b {
					line += " " + "CFUB"[n:n+1]
				}
			}
			line += "]"
		}
		line += " hold " + f(t.hold) + " wait"
		for _, w := range t.waiting {
			line += fmt.Sprintf(" %c%s", 'a'+w.lane, f(w.t))
		}
	}
	if len(s.doubted)+len(s.pushes) > 0 {
		line += fmt.Sprint(" endings ", len(s.doubted), " pushes ", len(s.pushes))
	}
	if line != lastTrace {
		fmt.Println("T", f(s.now()), line)
	}
	lastTrace = line
}

var traceBase, lastNow int64 = -1, 0

func TraceMarkers(now int64, points []Point) {
	for _, p := range points {
		if tracing && p.IsMarker() {
			fmt.Println("T", float64(now%100_000_000-traceBase)/1000, "marker col", p.Column, float64(p.T%100_000_000-traceBase)/1000)
		}
	}
}

func TraceName(now int64, column int32, span batch.Span) {
	if tracing {
		fmt.Println("T", float64(now%100_000_000-traceBase)/1000, "name col", column, float64(span.From%100_000_000-traceBase)/1000, float64(span.To%100_000_000-traceBase)/1000)
	}
}
