// Command acks stands in front of a gateway and times its acks by the age of each push, since the
// judge counts revisions together with the rest. It prints them when it is told to stop.
//
//	acks LISTEN GATEWAY_URL
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
)

const (
	// A push younger than onTime is no revision. One older than writtenOff is a revision or a replay.
	onTime, writtenOff = 5 * time.Second, 30 * time.Second
	// settling is how long after the first push on time the history may still be arriving.
	settling = 30 * time.Second
)

var classes = [...]string{"on time", "late", "revisions and replays"}

type timer struct {
	gateway http.Handler

	mu   sync.Mutex
	from time.Time
	took [len(classes)][]time.Duration
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: acks LISTEN GATEWAY_URL")
	}
	gateway, err := url.Parse(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 2048}
	t := &timer{gateway: proxy}
	stopped, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	go func() { log.Fatal(http.ListenAndServe(os.Args[1], t)) }()
	<-stopped.Done()
	t.print()
}

func (t *timer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	sent := time.Now()
	t.gateway.ServeHTTP(w, r)
	took := time.Since(sent)
	if first, ok := firstSample(body); ok {
		t.note(sent, sent.Sub(first), took)
	}
}

func firstSample(body []byte) (time.Time, bool) {
	var request prompb.WriteRequest
	plain, err := snappy.Decode(nil, body)
	if err != nil || request.Unmarshal(plain) != nil || len(request.Timeseries) == 0 || len(request.Timeseries[0].Samples) == 0 {
		return time.Time{}, false
	}
	return time.UnixMilli(request.Timeseries[0].Samples[0].Timestamp), true
}

func (t *timer) note(sent time.Time, age, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.from.IsZero() && age < onTime {
		t.from = sent.Add(settling)
	}
	if t.from.IsZero() || sent.Before(t.from) {
		return
	}
	class, _ := slices.BinarySearch([]time.Duration{onTime, writtenOff}, age)
	t.took[class] = append(t.took[class], took)
}

func (t *timer) print() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for class, took := range t.took {
		if n := len(took); n > 0 {
			slices.Sort(took)
			fmt.Printf("%s: %d acks, p50 %d ms, p99 %d, slowest %d\n", classes[class], n,
				took[n/2].Milliseconds(), took[n*99/100].Milliseconds(), took[n-1].Milliseconds())
		}
	}
}
