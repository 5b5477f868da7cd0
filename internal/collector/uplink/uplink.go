// Package uplink is a collector's connection to the cluster. It packs the batches of concurrent
// callers into few requests, and finds a server that answers them.
//
// A batch may reach the cluster more than once, which its shard makes harmless.
package uplink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"vouch/internal/batch"
)

const (
	// spacing is the least time between two requests that are not full. An idle uplink sends at
	// once, and a busy one lets each request, and so each fsync of the log, carry many batches.
	spacing = 10 * time.Millisecond
	// spacingPerRequest is added for each request in flight. A slow cluster then gets fewer and
	// larger requests at an even pace. Bursts would leave silences, which look like a paused server.
	spacingPerRequest = 2 * time.Millisecond
	// maxInFlight bounds the requests that await verdicts. Beyond it, requests grow instead.
	maxInFlight = 64
	// requestBytes is the size at which a request is full. One batch alone may exceed it.
	requestBytes = 1 << 20
)

// ErrOverloaded means that the cluster asked for less traffic.
var ErrOverloaded = errors.New("the cluster is overloaded; send again later")

var errStopped = errors.New("the collector is shutting down; send to another")

// An Uplink sends batches for as long as Run runs. It is safe for concurrent use.
type Uplink struct {
	client  *http.Client
	logger  *slog.Logger
	servers *servers
	label   *label

	wake    chan struct{} // the queue has grown, or its head has filled up
	stopped chan struct{}

	mu    sync.Mutex // guards queue and the parcels in it
	queue []*parcel  // bounded by the callers, each of which waits for its parcel
}

// A parcel is the batches of one request.
type parcel struct {
	body    []byte
	batches int

	done     chan struct{} // closed once the rest is set
	verdicts []batch.Verdict
	err      error
}

// New returns an uplink to the cluster that the given servers belong to. The client may be nil;
// if not, it should have no timeout and keep several idle connections per host.
func New(seeds []string, client *http.Client, logger *slog.Logger) (*Uplink, error) {
	if len(seeds) == 0 {
		return nil, errors.New("no server is given; name at least one, such as http://localhost:9090")
	}
	for _, seed := range seeds {
		if u, err := url.Parse(seed); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("server %q is not a URL such as http://localhost:9090", seed)
		}
	}
	if client == nil {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxIdleConnsPerHost = maxInFlight
		client = &http.Client{Transport: transport}
	}
	return &Uplink{
		client: client, logger: logger, servers: newServers(seeds), label: &label{known: make(chan struct{})},
		wake: make(chan struct{}, 1), stopped: make(chan struct{}),
	}, nil
}

// Send returns a verdict for each batch, which may be batch.Unknown. The cluster gets the batches
// in order. After an error, any of them may or may not have been saved. It keeps nothing of encoded.
func (u *Uplink) Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	verdicts := make([]batch.Verdict, 0, len(encoded))
	for len(encoded) > 0 {
		p, first, n := u.enqueue(encoded)
		select {
		case <-p.done:
		case <-u.stopped:
			return nil, errStopped
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if p.err != nil {
			return nil, p.err
		}
		verdicts, encoded = append(verdicts, p.verdicts[first:first+n]...), encoded[n:]
	}
	return verdicts, nil
}

// enqueue puts the first n batches, as many as a request holds, at index first of a parcel.
func (u *Uplink) enqueue(encoded [][]byte) (p *parcel, first, n int) {
	size := len(encoded[0])
	for n = 1; n < len(encoded) && size+len(encoded[n]) <= requestBytes; n++ {
		size += len(encoded[n])
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.queue) == 0 || len(u.queue[len(u.queue)-1].body)+size > requestBytes {
		u.queue = append(u.queue, &parcel{done: make(chan struct{})})
		select {
		case u.wake <- struct{}{}:
		default:
		}
	}
	p = u.queue[len(u.queue)-1]
	p.body, first = batch.AppendRequest(p.body, encoded[:n]), p.batches
	p.batches += n
	return p, first, n
}

// Run sends what is queued, and keeps up with the cluster's servers, until ctx ends.
func (u *Uplink) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer u.client.CloseIdleConnections()
	defer wg.Wait()
	defer close(u.stopped)
	wg.Go(func() { u.discover(ctx) })

	slots := make(chan struct{}, maxInFlight)
	for earliest := time.Now(); ; {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		p := u.dequeue(ctx, earliest)
		if p == nil {
			return
		}
		earliest = time.Now().Add(spacing + time.Duration(len(slots)-1)*spacingPerRequest)
		wg.Go(func() {
			u.deliver(ctx, p)
			<-slots
		})
	}
}

// dequeue waits for a parcel that is full, or for any once earliest has passed. It is nil if ctx ends.
func (u *Uplink) dequeue(ctx context.Context, earliest time.Time) *parcel {
	due := time.After(time.Until(earliest))
	for {
		u.mu.Lock()
		if len(u.queue) > 1 || len(u.queue) == 1 && !time.Now().Before(earliest) {
			p := u.queue[0]
			u.queue[0], u.queue = nil, u.queue[1:]
			u.mu.Unlock()
			return p
		}
		u.mu.Unlock()
		select {
		case <-u.wake:
		case <-due:
		case <-ctx.Done():
			return nil
		}
	}
}

var errUndecided = errors.New("some batches got no verdict in time")

func (u *Uplink) deliver(ctx context.Context, p *parcel) {
	defer close(p.done)
	p.err = u.exchange(ctx, u.servers.fromPreferred(), "/internal/v1/batches", p.body, func(reply []byte) error {
		verdicts, err := batch.DecodeVerdicts(reply)
		if err != nil {
			return err
		}
		if len(verdicts) != p.batches {
			return fmt.Errorf("%d verdicts came for %d batches", len(verdicts), p.batches)
		}
		p.verdicts = verdicts
		for _, v := range verdicts {
			if v.Outcome == batch.Unknown {
				return errUndecided // The server may be cut off from the rest, so try another.
			}
		}
		return nil
	})
	if p.verdicts != nil {
		p.err = nil
	}
}

// Plan returns the encoded part of the plan that can match the producer.
func (u *Uplink) Plan(ctx context.Context, producer string) (encoded []byte, err error) {
	path := "/internal/v1/plan?producer=" + url.QueryEscape(producer)
	err = u.exchange(ctx, u.servers.fromPreferred(), path, nil, func(reply []byte) error {
		encoded = reply
		return nil
	})
	return encoded, err
}
