package uplink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// A request also goes to the next server once its own has said nothing to anyone for silentAfter.
	// One that answers others is only busy, and a copy would add to the load, so it gets until stuckAfter.
	silentAfter = time.Second
	stuckAfter  = 5 * time.Second
	// giveUpAfter leaves room for an election in the log, during which no server can answer.
	giveUpAfter = 20 * time.Second

	maxReplyBytes = 64 << 20
)

type attempt struct {
	server *server
	reply  []byte
	err    error
}

// exchange tries the servers in order until accept takes a reply, and then prefers that server.
// A slow attempt is not abandoned for the next: the two race.
func (u *Uplink) exchange(ctx context.Context, order []*server, path string, body []byte, accept func([]byte) error) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()

	var (
		finished = make(chan attempt, len(order))
		hedge    = time.NewTicker(silentAfter)
		running  int
		latest   *server
		started  time.Time
		failure  error
	)
	defer hedge.Stop()
	tryNext := func() {
		if len(order) == 0 || ctx.Err() != nil && latest != nil {
			return
		}
		s := order[0]
		order, latest, started, running = order[1:], s, time.Now(), running+1
		hedge.Reset(silentAfter)
		wg.Go(func() {
			reply, err := u.call(ctx, s, path, body)
			finished <- attempt{s, reply, err}
		})
	}
	for tryNext(); running > 0; {
		select {
		case <-hedge.C:
			if latest.silence() >= silentAfter || time.Since(started) >= stuckAfter {
				tryNext()
			}
		case a := <-finished:
			running--
			if a.err == nil {
				a.err = accept(a.reply)
			}
			if a.err == nil {
				u.servers.prefer(a.server)
				return nil
			}
			failure = fmt.Errorf("server %s: %w", a.server.url, a.err)
			if !errors.Is(a.err, ErrOverloaded) {
				tryNext()
			}
		}
	}
	return failure
}

// call posts body, or gets path if there is none.
func (u *Uplink) call(ctx context.Context, s *server, path string, body []byte) ([]byte, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, s.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header["Idempotency-Key"] = nil // lets the transport retry when an idle connection proves dead
	resp, err := u.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
	switch {
	case err != nil:
		return nil, err
	case resp.StatusCode == http.StatusTooManyRequests:
		return nil, ErrOverloaded
	case resp.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s: %.200s", resp.Status, bytes.TrimSpace(reply))
	}
	s.heard()
	return reply, nil
}
