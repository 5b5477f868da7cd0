package publish

import (
	"fmt"
	"os"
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
	if traceBase == 0 && os.Getenv("TRACE") == "w" {
		traceBase = s.now() % 100_000_000 / 100000 * 100000
	}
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

var traceBase int64

func TraceMarkers(now int64, points []Point) {
	for _, p := range points {
		if tracing && p.IsMarker() {
			fmt.Println("T", float64(now%100_000_000-traceBase)/1000, "marker col", p.Column, float64(p.T%100_000_000-traceBase)/1000)
		}
	}
}
