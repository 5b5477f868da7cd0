package host

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/world"
)

const (
	interval    = world.Interval * time.Millisecond
	pushTimeout = 30 * time.Second
)

// push is an agent in place of the collector. Like one with a write-ahead log, it sends every
// scrape to a gateway in order, however late, and after a restart goes on from its last ack.
func (l *link) push(ctx context.Context, cfg Config) error {
	entries, err := ReadLog(cfg.Dir)
	if err != nil {
		return err
	}
	next := l.host.ScrapeAt(time.Now().Add(-cfg.History).UnixMilli())
	for _, e := range entries {
		if e.Event == Acked {
			next = e.N + 1
		}
	}
	for gateway := l.host.Index; pause.For(ctx, time.Until(time.UnixMilli(l.host.TimeOf(next)))) && l.await(ctx) == nil; {
		var scrapes []int64
		for scrape := next; scrape <= min(next+cfg.Pace-1, max(next, l.host.ScrapeAt(time.Now().UnixMilli()))); scrape++ {
			scrapes = append(scrapes, scrape)
		}
		if !l.write(ctx, cfg.Gateways[gateway%len(cfg.Gateways)]+"/api/v1/write", scrapes) {
			gateway++
			pause.For(ctx, time.Second)
			continue
		}
		next += int64(len(scrapes))
		if int64(len(scrapes)) == cfg.Pace {
			pause.For(ctx, interval)
		}
	}
	return nil
}

// write reports whether the scrapes got a final answer.
func (l *link) write(ctx context.Context, url string, scrapes []int64) bool {
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	body := remoteWrite(l.host, scrapes)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return false
	}
	l.log.add(Requested, int64(len(body)))
	l.log.add(Sent, scrapes...)
	resp, err := l.wire.RoundTrip(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	switch status := resp.StatusCode; {
	case status == http.StatusTooManyRequests || status >= 500:
		return false
	case status >= 300:
		l.log.add(Refused, scrapes...)
	default:
		l.log.add(Acked, scrapes...)
		l.sometimesReplay(replay{url, body})
	}
	return true
}

// remoteWrite ends the series of a replaced pod with a stale marker, as Prometheus does.
func remoteWrite(h world.Host, scrapes []int64) []byte {
	var write prompb.WriteRequest
	add := func(s world.Series, generation int64) {
		common := []string{"__name__", s.Name, "job", "host", "instance", h.Name, "region", h.Region, "depot", h.Depot, "service", h.Service}
		write.Timeseries = append(write.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromStrings(append(common, s.Labels(generation)...)...), nil)})
	}
	sample := func(scrape int64, v float64) {
		last := &write.Timeseries[len(write.Timeseries)-1]
		last.Samples = append(last.Samples, prompb.Sample{Timestamp: h.TimeOf(scrape), Value: v})
	}
	for _, m := range append(slices.Clip(world.Metrics), world.Up) {
		s := h.Series(&m)
		add(s, s.Generation(scrapes[0]-1))
		for _, scrape := range scrapes {
			if generation := s.Generation(scrape); generation != s.Generation(scrape-1) {
				sample(scrape, math.Float64frombits(value.StaleNaN))
				add(s, generation)
			}
			sample(scrape, s.Value(scrape))
		}
	}
	body, _ := write.Marshal() // Plain values cannot fail.
	return snappy.Encode(nil, body)
}
