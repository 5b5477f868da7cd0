package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// BenchmarkScrape makes the scrapes of all of rush.yaml's hosts, in a mixed order, and puts them in their senders' queues.
func BenchmarkScrape(b *testing.B) {
	st, _ := failedRush(b, 0)
	for _, s := range st.producers.senders {
		for _, q := range s.queues {
			go func() {
				for r := range q.full {
					bodies.Put(&r.body)
				}
			}()
			defer close(q.full)
		}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		h := st.fleet.hosts[i*7919%len(st.fleet.hosts)]
		st.producers.enqueue(b.Context(), h.feeds[0], h.preloaded+len(h.feeds[0].numbers))
	}
}

// BenchmarkAsk reads a panel of 8 series of 240 points over loopback. The server's share is in the time.
func BenchmarkAsk(b *testing.B) {
	series := `{"metric":{"env":"prod"},"values":[` + strings.Repeat(`[1799605245,"1234.5678901234567"],`, 239) + `[1799605245,"1"]]}`
	reply := fmt.Appendf(nil, `{"status":"success","data":{"resultType":"matrix","result":[%s]},"certificate":{"source":"summary"}}`,
		strings.Repeat(series+",", 7)+series)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(reply) }))
	defer server.Close()
	target := &Target{Query: []string{server.URL}, client: newClient()}
	b.ReportAllocs()
	b.SetBytes(int64(len(reply)))
	for b.Loop() {
		a := target.ask(b.Context(), Query{Expr: "sum by (env) (x)", Step: 15_000}, 30_000)
		if a.Failure != "" {
			b.Fatal(a.Failure, a.Error)
		}
		a.release()
	}
}
