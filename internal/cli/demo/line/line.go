// Package line is a simulated host's connection to the cluster, which the demo can cut or have
// repeat itself. The collector above it is the real one, and sees only a bad network.
package line

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/wire/batch"
)

// tapeLength is how many requests can be replayed: a minute of a collector's.
const tapeLength = 12

var errCut = errors.New("the line is cut")

// A Line is an http.RoundTripper. It is safe for concurrent use.
type Line struct {
	next http.RoundTripper
	cut  atomic.Bool

	mu   sync.Mutex // guards the rest
	tape [][]byte   // the bodies of the last requests with batches that were answered
	url  string     // where the last of them went
}

// Over returns a line that carries requests to next.
func Over(next http.RoundTripper) *Line { return &Line{next: next} }

// RoundTrip implements http.RoundTripper. A collector posts nothing but batches.
func (l *Line) RoundTrip(r *http.Request) (*http.Response, error) {
	if l.cut.Load() {
		if r.Body != nil {
			r.Body.Close()
		}
		return nil, errCut
	}
	resp, err := l.next.RoundTrip(r)
	if err == nil && resp.StatusCode == http.StatusOK && r.Method == http.MethodPost {
		l.record(r)
	}
	return resp, err
}

func (l *Line) record(r *http.Request) {
	copied, _ := r.GetBody() // The body is in memory, so neither can fail.
	body, _ := io.ReadAll(copied)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.url = r.URL.String()
	l.tape = append(l.tape[max(0, len(l.tape)+1-tapeLength):], body)
}

// A Replay is what came of sending old batches again.
type Replay struct {
	Batches      int `json:"batches"`
	Samples      int `json:"samples"`
	Acknowledged int `json:"acknowledged"` // of the batches
}

// replay sends the tape again, byte for byte, as a collector would whose acknowledgements were lost.
func (l *Line) replay(ctx context.Context) (done Replay, err error) {
	l.mu.Lock()
	url, body := l.url, slices.Concat(l.tape...)
	l.mu.Unlock()
	switch {
	case l.cut.Load():
		return done, fmt.Errorf("%w; reconnect it first", errCut)
	case len(body) == 0:
		return done, errors.New("it has sent nothing yet; try again in a few seconds")
	}
	encoded, err := batch.SplitRequest(body)
	if err != nil {
		return done, err
	}
	for _, one := range encoded {
		var b batch.Batch
		if err := b.Decode(one); err != nil {
			return done, err
		}
		done.Batches++
		done.Samples += len(b.Samples.Times)
	}
	reply, err := exchange(ctx, l.next, http.MethodPost, url, body)
	if err != nil {
		return done, err
	}
	verdicts, err := batch.DecodeVerdicts(reply)
	for _, v := range verdicts {
		if v.Outcome == batch.Saved {
			done.Acknowledged++
		}
	}
	return done, err
}

func exchange(ctx context.Context, via http.RoundTripper, method, url string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := via.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%.300s", bytes.TrimSpace(reply))
	}
	return reply, err
}
