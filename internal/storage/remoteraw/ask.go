package remoteraw

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"vouch/internal/sched/exact"
	"vouch/internal/sched/pause"
)

// Silence is counted in ticks that the client was awake for, so that its own pause blames nobody.
const (
	tick = 50 * time.Millisecond
	// suspectTicks of silence bring in the next owner. The silent one may still answer first.
	suspectTicks = 8
	// giveUpTicks of silence from all of them end the request.
	giveUpTicks = 60
)

type outcome struct {
	reply *reply
	err   error
}

// ask returns the first whole reply from any of the shard's owners. A request for several shards goes to the best owner alone.
func (c *Client) ask(ctx context.Context, op operation, req request, room *room) (*reply, error) {
	req.Claim = exact.ClaimOf(ctx)
	body, _ := json.Marshal(req) // Plain values cannot fail.
	owners, mostSilence := c.Owners(req.Shard), giveUpTicks
	if len(req.With) > 0 {
		owners, mostSilence = owners[:min(1, len(owners))], suspectTicks
	}

	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticks := time.NewTicker(tick)
	defer ticks.Stop()

	var (
		outcomes, heard = make(chan outcome, len(owners)), make(chan struct{}, 1)
		failed          failures
		asked, silence  int
	)
	for {
		if idle := asked == len(failed); asked < len(owners) && (idle || silence >= suspectTicks) {
			url := owners[asked] + PathPrefix + string(op)
			calls.Go(func() {
				r, err := c.post(ctx, url, body, room, heard)
				outcomes <- outcome{r, err}
			})
			asked++
			silence = 0
		} else if idle || silence >= mostSilence {
			return nil, failed.verdict(req.Shard, len(owners))
		}
		select {
		case o := <-outcomes:
			if o.err != nil && ctx.Err() != nil {
				return nil, ctx.Err()
			} else if o.err == nil || failed.add(o.err) {
				return o.reply, o.err
			}
			silence = max(silence, suspectTicks) // Its place goes to the next at once.
		case <-heard:
			silence = 0
		case <-ticks.C:
			silence++
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// post asks one owner, and signals whenever bytes come from it.
func (c *Client) post(ctx context.Context, url string, body []byte, room *room, heard chan<- struct{}) (*reply, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header["Idempotency-Key"] = nil // It is not sent, but lets net/http retry on a connection that had died idle.
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s said %s", req.URL.Host, resp.Status)
	}
	r, err := readReply(listener{resp.Body, heard}, body, room)
	if err == nil {
		_, _ = resp.Body.Read(make([]byte, 1)) // A connection is only used again once its end was seen.
	}
	return r, err
}

type listener struct {
	io.Reader
	heard chan<- struct{}
}

func (l listener) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p)
	if n > 0 {
		pause.Nudge(l.heard)
	}
	return n, err
}
