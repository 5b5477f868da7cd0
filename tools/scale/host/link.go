package host

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
	"vouch/tools/scale/world"
)

const (
	replayOneIn  = 1000
	replayWithin = time.Minute
)

// A link is a host's way to the servers.
type link struct {
	*network
	host        world.Host
	log         *log
	wire        http.RoundTripper
	replays     chan replay
	sent, acked atomic.Int64 // the newest scrapes
}

type replay struct {
	url  string
	body []byte
}

func (l *link) RoundTrip(req *http.Request) (*http.Response, error) {
	body, err := readAll(&req.Body)
	if err != nil {
		return nil, err
	}
	if s := l.schedule.Load(); strings.HasSuffix(req.URL.Path, "/plan") && s.During(s.Rollout, l.host.RolloutDelay(), time.Now()) {
		return nil, errors.New("the rollout has not reached this host")
	}
	if err := l.await(req.Context()); err != nil {
		return nil, err
	}
	batches := l.scrapesIn(body)
	l.log.add(Requested, int64(len(body)))
	for _, scrapes := range batches {
		l.log.add(Sent, scrapes...)
		l.sent.Store(slices.Max(append(scrapes, l.sent.Load())))
	}
	resp, err := l.wire.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	reply, err := readAll(&resp.Body)
	if err != nil {
		return nil, err
	}
	l.log.add(Replied, int64(len(reply)))
	if len(batches) > 0 {
		l.settle(batches, resp.StatusCode, reply)
		l.sometimesReplay(replay{req.URL.String(), body})
	}
	return resp, nil
}

// readAll leaves the body to be read again.
func readAll(body *io.ReadCloser) ([]byte, error) {
	if *body == nil || *body == http.NoBody {
		return nil, nil
	}
	defer (*body).Close()
	all, err := io.ReadAll(*body)
	*body = io.NopCloser(bytes.NewReader(all))
	return all, err
}

// await returns once the link carries traffic.
func (l *link) await(ctx context.Context) error {
	for l.cut.Load() || l.fleet.Silenced(l.host, *l.schedule.Load(), time.Now(), 0) {
		if !pause.For(ctx, 200*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// scrapesIn returns the exporter's scrapes that are in each of a request's batches.
func (l *link) scrapesIn(body []byte) [][]int64 {
	encoded, _ := batch.SplitRequest(body) // What cannot be read is not logged, and so fails the audit.
	all := make([][]int64, len(encoded))
	for i, e := range encoded {
		var b batch.Batch
		if b.Decode(e) != nil {
			continue
		}
		samples := map[int64]int{} // The collector's own few series have other timestamps.
		for _, t := range b.Samples.Times {
			if samples[t]++; samples[t] == len(world.Metrics) {
				all[i] = append(all[i], l.host.ScrapeAt(t))
			}
		}
	}
	return all
}

func (l *link) settle(batches [][]int64, status int, reply []byte) {
	verdicts, err := batch.DecodeVerdicts(reply)
	if status != http.StatusOK || err != nil || len(verdicts) != len(batches) {
		return
	}
	for i, v := range verdicts {
		switch {
		case v.Outcome == batch.Invalid || v.Refused > 0:
			l.log.add(Refused, batches[i]...)
		case v.Outcome == batch.Saved:
			l.log.add(Acked, batches[i]...)
			l.acked.Store(slices.Max(append(batches[i], l.acked.Load())))
		}
	}
}

func (l *link) sometimesReplay(r replay) {
	if rand.N(replayOneIn) == 0 {
		select {
		case l.replays <- r:
		default:
		}
	}
}

// replay delivers requests a second time, out of order, until ctx ends.
func (l *link) replay(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-l.replays:
			req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(r.body))
			if err != nil || !pause.For(ctx, rand.N(replayWithin)) || l.await(ctx) != nil {
				continue
			}
			if resp, err := l.wire.RoundTrip(req); err == nil {
				resp.Body.Close()
				l.log.add(Replayed, int64(len(r.body)))
			}
		}
	}
}
