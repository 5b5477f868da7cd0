package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/pushtest"
	"vouch/internal/sched/pause"
)

const samplesOfRequest = 2000

// A sender pushes all hosts' scrapes to the gateway.
type sender struct {
	queues      int // as a Prometheus has. With 0, each host pushes for itself
	histograms  int
	pair        bool
	encode      func([]prompb.TimeSeries) []byte
	path, proto string
}

// A sending is a sender at work.
type sending struct {
	sender
	*target
	fail                    context.CancelCauseFunc
	running                 sync.WaitGroup
	samples, pushes, waited atomic.Int64
}

func (s sender) time(ctx context.Context, t *target) (cost, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	work := &sending{sender: s, target: t, fail: cancel}
	defer work.running.Wait()
	defer cancel(nil)
	switch {
	case s.queues == 0:
		work.running.Go(func() { work.sendWhole(ctx) })
	case s.pair:
		work.running.Go(func() { work.sendByQueues(ctx, "a") })
		work.running.Go(func() { work.sendByQueues(ctx, "b") })
	default:
		work.running.Go(func() { work.sendByQueues(ctx, "") })
	}
	pause.For(ctx, *warmup)
	samples, pushes, waited := work.samples.Load(), work.pushes.Load(), work.waited.Load()
	c := t.during(func() { pause.For(ctx, *duration) })
	c.samples = float64(work.samples.Load() - samples)
	c.ack = time.Duration((work.waited.Load() - waited) / max(1, work.pushes.Load()-pushes))
	return c, context.Cause(ctx)
}

// scrapes yields each host's when it is due, until ctx ends.
func (s *sending) scrapes(ctx context.Context, replica string) iter.Seq[pushtest.Scrape] {
	start := time.Now()
	if replica == "b" {
		start = start.Add(interval / 3)
	}
	return func(yield func(pushtest.Scrape) bool) {
		for n := 0; ctx.Err() == nil; n++ {
			due := start.Add(time.Duration(n) * interval / time.Duration(*hosts))
			time.Sleep(time.Until(due))
			if !yield(pushtest.Scrape{Host: n % *hosts, Turn: n / *hosts, Time: due.UnixMilli(), Replica: replica, Histograms: s.histograms}) {
				return
			}
		}
	}
}

func (s *sending) sendWhole(ctx context.Context) {
	for scrape := range s.scrapes(ctx, "") {
		s.running.Go(func() { s.push(ctx, scrape.Series()) })
	}
}

func (s *sending) sendByQueues(ctx context.Context, replica string) {
	filling := make([][]prompb.TimeSeries, s.queues)
	full := make([]chan []prompb.TimeSeries, s.queues)
	for q := range full {
		full[q] = make(chan []prompb.TimeSeries, 5)
		defer close(full[q])
		s.running.Go(func() {
			for request := range full[q] {
				s.push(ctx, request)
			}
		})
	}
	for scrape := range s.scrapes(ctx, replica) {
		scrape.Deal(filling)
		for q, series := range filling {
			if len(series) >= samplesOfRequest {
				full[q] <- series[:samplesOfRequest]
				filling[q] = series[samplesOfRequest:]
			}
		}
	}
}

var errTryAgain = errors.New("the gateway asks for the push again")

func (s *sending) push(ctx context.Context, series []prompb.TimeSeries) {
	body, began := s.encode(series), time.Now()
	err := s.post(body)
	for errors.Is(err, errTryAgain) && pause.For(ctx, 100*time.Millisecond) {
		err = s.post(body)
	}
	if err != nil {
		s.fail(err)
		return
	}
	s.samples.Add(int64(len(series)))
	s.pushes.Add(1)
	s.waited.Add(int64(time.Since(began)))
}

func (s *sending) post(body []byte) error {
	reply, err := s.client.Post(s.Push[0]+cmp.Or(s.path, "/api/v1/write"), "application/x-protobuf"+s.proto, bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	switch {
	case reply.StatusCode == http.StatusTooManyRequests, reply.StatusCode == http.StatusServiceUnavailable:
		return errTryAgain
	case reply.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("%s: %s", reply.Status, text)
	}
	return err
}
