package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
)

// Each pod is scraped once a minute, and has served so many requests since. Its errors follow a sawtooth, whose phase and height are its service's.
const (
	minute            = 60_000
	requestsPerMinute = 100_000
	period            = 97
)

// podsOf gives the first few services far more than the rest.
func podsOf(service int) int { return 1 + 20/(1+service) }

// errorsUpTo is the counter at a minute, for a height of 1.
func errorsUpTo(minutes int64, phase int) float64 {
	n := minutes + int64(phase)
	return float64(n/period*period*(period-1)/2 + n%period*(n%period+1)/2)
}

func heightOf(service int) float64 { return float64(1 + service%3) }

// budgets knows what is left of each at a step, without PromQL.
type budgets struct {
	interval int64
	means    map[[2]int64]float64 // by step and phase
}

func (b *budgets) at(service int, step int64) float64 {
	key := [2]int64{step, int64(service % period)}
	if _, known := b.means[key]; !known {
		sum, steps := 0.0, 0.0
		for t := step; t > step-30*24*60*minute; t -= b.interval { // Five minutes have five samples.
			sum += (errorsUpTo(t/minute, service) - errorsUpTo(t/minute-4, service)) / (4 * requestsPerMinute)
			steps++
		}
		b.means[key] = sum / steps
	}
	return 1 - heightOf(service)*b.means[key]/(1-objective)
}

// push returns once the samples of some services, from one minute to another, are saved.
func push(gateway string, first, end int, from, to int64) {
	var write prompb.WriteRequest
	for service := first; service < end; service++ {
		var good, bad []prompb.Sample
		for m := from; m <= to; m++ {
			errors := heightOf(service) * errorsUpTo(m, service)
			good = append(good, prompb.Sample{Timestamp: m * minute, Value: float64(m*requestsPerMinute) - errors})
			bad = append(bad, prompb.Sample{Timestamp: m * minute, Value: errors})
		}
		for pod := range podsOf(service) {
			for code, samples := range map[string][]prompb.Sample{"200": good, "500": bad} {
				write.Timeseries = append(write.Timeseries, prompb.TimeSeries{Samples: samples, Labels: []prompb.Label{
					{Name: "__name__", Value: "requests_total"}, {Name: "code", Value: code},
					{Name: "instance", Value: fmt.Sprintf("svc%d-%d", service, pod)}, {Name: "job", Value: fmt.Sprint("svc", service)},
				}})
			}
		}
	}
	body, _ := write.Marshal() // Plain values cannot fail.
	for body = snappy.Encode(nil, body); ; time.Sleep(100 * time.Millisecond) {
		req, _ := http.NewRequest(http.MethodPost, gateway+"/api/v1/write", bytes.NewReader(body))
		req.Header.Set("Content-Type", "application/x-protobuf")
		req.Header.Set("Content-Encoding", "snappy")
		reply, err := http.DefaultClient.Do(req)
		if err != nil {
			log.Fatal(err)
		}
		text, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		if reply.StatusCode < 300 {
			return
		} else if reply.StatusCode < 500 {
			log.Fatalf("a push got %s: %s", reply.Status, text)
		}
	}
}
