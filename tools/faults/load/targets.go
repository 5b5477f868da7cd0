package load

import (
	"bufio"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"vouch/tools/faults/record"
)

// Targets serves each host's metrics at /HOST/COLLECTOR, and at /wild/COLLECTOR a million series that
// are new at every scrape.
func (l *Load) Targets() http.Handler {
	mux := http.NewServeMux()
	for _, p := range l.fleet {
		var scrapes atomic.Int64
		mux.HandleFunc("GET /"+p.ID+"/{collector}", func(w http.ResponseWriter, r *http.Request) {
			n := int(scrapes.Add(1))
			l.record.Add(record.Scrape{At: time.Now(), Producer: p.ID, Collector: r.PathValue("collector"), N: n})
			w.Header().Set("Content-Type", exposition)
			for _, half := range p.Scrape(n) {
				for _, reading := range half {
					own := reading.Labels.MatchLabels(true, "code", "lane", "le")
					fmt.Fprintf(w, "%s%s %v\n", reading.Labels.Get("__name__"), own.StringNoSpace(), reading.V)
				}
			}
		})
	}
	mux.HandleFunc("GET /wild/{collector}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", exposition)
		out, now := bufio.NewWriter(w), time.Now().Unix()
		for i := range million {
			fmt.Fprintf(out, "wild{request=\"%d-%d\"} 1\n", now, i)
		}
		out.Flush()
	})
	return mux
}

const exposition = "text/plain; version=0.0.4"
