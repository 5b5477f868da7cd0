// Command queues pushes as often as the whole fleet's Prometheus servers do, with a small part of their samples. So one machine
// can show what an ack waits for, and what requests, records and syncs cost. Each queue has one push in flight.
//
//	queues [flags] GATEWAY_URL...
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
)

const (
	queues      = 16
	scrapeEvery = 6 * time.Second
	// A push is late if its queue had it ready so long ago.
	lateAfter = 5 * time.Second
)

var (
	senders  = flag.Int("senders", 44, "Prometheus servers")
	hosts    = flag.Int("hosts", 100, "hosts of each")
	series   = flag.Int("series", 1, "series of a host in each queue")
	pushes   = flag.Float64("pushes", 6.4, "pushes that a queue makes of one round of scrapes")
	warmup   = flag.Duration("warmup", 15*time.Second, "time before anything is counted")
	duration = flag.Duration("duration", 20*time.Second, "time for which acks are counted")
	stall    = flag.Duration("stall", 0, "time after that for which nothing is sent; the backlog is then timed")
)

type acks struct {
	mu      sync.Mutex
	took    map[string][]time.Duration
	refused int
}

func main() {
	flag.Parse()
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *senders * queues}}
	a := &acks{took: map[string][]time.Duration{}}
	began := time.Now()
	var wg sync.WaitGroup
	for sender := range *senders {
		for queue := range queues {
			wg.Go(func() { a.run(client, flag.Arg(sender%flag.NArg()), sender, queue, began) })
		}
	}
	wg.Wait()
	for _, class := range []string{"on time", "late"} {
		if took := a.took[class]; len(took) > 0 {
			slices.Sort(took)
			at := func(percent int) float64 { return took[len(took)*percent/100].Seconds() * 1000 }
			fmt.Printf("%s: %d acks, p50 %.1f ms, p90 %.1f, p99 %.1f; ", class, len(took), at(50), at(90), at(99))
		}
	}
	if *stall > 0 {
		fmt.Printf("drained in %.1f s; ", (time.Since(began) - *warmup - *duration - *stall).Seconds())
	}
	fmt.Println(a.refused, "refused")
}

// run ends once the queue is on time after the stall.
func (a *acks) run(client *http.Client, url string, sender, queue int, began time.Time) {
	size := int(float64(*hosts) / *pushes)
	stalls := began.Add(*warmup + *duration)
	for next, n := 0, 1+rand.IntN(size); ; next, n = next+n, size {
		body, ready := encode(sender, queue, next, n, began)
		if ready.After(stalls) {
			time.Sleep(time.Until(stalls.Add(*stall)))
			if ready.After(time.Now()) {
				return
			}
		}
		time.Sleep(time.Until(ready))
		sent := time.Now()
		for !post(client, url, body) {
			a.mu.Lock()
			a.refused++
			a.mu.Unlock()
			time.Sleep(100 * time.Millisecond)
		}
		a.mu.Lock()
		if sent.Sub(ready) > lateAfter && sent.After(stalls) {
			a.took["late"] = append(a.took["late"], time.Since(sent))
		} else if sent.Sub(began) > *warmup && sent.Before(stalls) {
			a.took["on time"] = append(a.took["on time"], time.Since(sent))
		}
		a.mu.Unlock()
	}
}

// encode returns a queue's part of n of its sender's scrapes, and when the last of those is made.
func encode(sender, queue, first, n int, began time.Time) (body []byte, ready time.Time) {
	var request prompb.WriteRequest
	phase := scrapeEvery / time.Duration(*hosts**senders) * time.Duration(sender)
	for scrape := first; scrape < first+n; scrape++ {
		ready = began.Add(phase + time.Duration(scrape)*scrapeEvery/time.Duration(*hosts))
		for i := range *series {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
				Labels:  []prompb.Label{{Name: "__name__", Value: nameOf(queue, i)}, {Name: "instance", Value: fmt.Sprint("host-", sender, "-", scrape%*hosts)}},
				Samples: []prompb.Sample{{Timestamp: ready.UnixMilli(), Value: 1}},
			})
		}
	}
	plain, err := request.Marshal()
	if err != nil {
		log.Fatal(err)
	}
	return snappy.Encode(nil, plain), ready
}

func post(client *http.Client, url string, body []byte) (saved bool) {
	resp, err := client.Post(url+"/api/v1/write", "application/x-protobuf", bytes.NewReader(body))
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body) // The status says it all.
	return resp.StatusCode/100 == 2
}

func nameOf(queue, series int) string {
	if queue+series == 0 {
		return "up"
	}
	return fmt.Sprint("m_", queue, "_", series)
}
