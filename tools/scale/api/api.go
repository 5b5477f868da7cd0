// Package api is a client of Vouch's public HTTP interface. It is written from the API's
// description and reads replies with no code of the servers, so that it cannot share their mistakes.
package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/access"
)

// A Query is an instant query at End if Step is 0. Times are Unix milliseconds.
type Query struct {
	Expr             string
	Start, End, Step int64
}

// Path returns the query's path and parameters, to which more can be appended.
func (q Query) Path() string {
	if q.Step == 0 {
		return "/api/v1/query?query=" + url.QueryEscape(q.Expr) + "&time=" + seconds(q.End)
	}
	return "/api/v1/query_range?query=" + url.QueryEscape(q.Expr) + "&start=" + seconds(q.Start) + "&end=" + seconds(q.End) + "&step=" + seconds(q.Step)
}

func seconds(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', -1, 64) }

// A Cluster is its servers' URLs. Its calls are for preparing and auditing a run: they try the
// servers in turn until one answers, for as long as that may help.
type Cluster []string

// patience ends a call that no server takes.
const patience = 10 * time.Minute

// Credentials are those with which this process calls the cluster. They are nil if it has no TLS.
var Credentials *access.Credentials

// Client is for all of a process's calls, but a host's. Its connections have no bound, as real viewers do not wait for each other.
var Client = sync.OnceValue(func() *http.Client {
	return &http.Client{Transport: Transport(Credentials, &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true})}
})

// Transport makes base reach servers and gateways with some credentials, which may be nil.
func Transport(c *access.Credentials, base *http.Transport) http.RoundTripper {
	transport := c.Transport(base)
	if c != nil {
		base.TLSClientConfig.VerifyConnection = nil // That check turns gateways away.
	}
	return transport
}

var errRejected = errors.New("the request was rejected")

// Exact answers from raw samples, withholding nothing.
func (c Cluster) Exact(ctx context.Context, q Query) (Reply, error) {
	body, err := c.Call(ctx, http.MethodGet, q.Path()+"&source=exact&min_coverage=0", nil)
	if err != nil {
		return Reply{}, err
	}
	return Decode(body)
}

// Call returns the body of a successful reply.
func (c Cluster) Call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for i := rand.N(len(c)); ; i++ {
		reply, err := call(ctx, method, c[i%len(c)]+path, body)
		if err == nil || errors.Is(err, errRejected) || !pause.For(ctx, 200*time.Millisecond+rand.N(time.Second)) {
			return reply, err
		}
	}
}

func call(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errRejected, err)
	}
	resp, err := Client().Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	switch status := resp.StatusCode; {
	case status/100 == 2:
		return reply, err
	case status/100 == 4 && status != http.StatusTooManyRequests:
		return nil, fmt.Errorf("%w: %.100s: %.300s", errRejected, url, reply)
	}
	return nil, fmt.Errorf("%.100s: %s: %.300s", url, resp.Status, reply)
}
