package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/certificate"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/share"
	"vouch/internal/wire/access"
	"vouch/internal/wire/refusal"
)

const (
	// room bounds the bodies of reads and their replies. Changes have as much again, so readers cannot keep them out.
	room      = 512 << 20
	maxPooled = 1 << 20
	// clientTimeout is how long a client may take over sending its body, and over reading its reply.
	clientTimeout = 30 * time.Second
)

// A Proxy is an http.Handler for the requests that Serves accepts. It moves on from a silent server only while Run runs.
type Proxy struct {
	list                   func() (urls []string, members int)
	reads, probes          http.RoundTripper
	once                   http.RoundTripper // makes a connection for each request
	readRoom, changeRoom   share.Room
	used                   chan struct{}
	first, hedged, retried prometheus.Counter

	mu       sync.Mutex // guards the rest, and the servers' health
	servers  []*server
	listed   time.Time
	lastRead time.Time
	changed  chan struct{} // closed and replaced when a server's state changes
}

// New returns a proxy for the servers that list names, members first. Of the credentials it uses only the authority's certificate.
func New(list func() (urls []string, members int), credentials *access.Credentials, registry prometheus.Registerer) *Proxy {
	attempts := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "vouch_collector_proxied_total", Help: "API requests passed to a server: first, hedged as another was silent, or retried as another had failed.",
	}, []string{"attempt"})
	return &Proxy{
		list: list, reads: &pool{dial: credentials.Dial, hosts: map[string]*host{}}, probes: &pool{dial: credentials.Dial, hosts: map[string]*host{}},
		once:     credentials.Anonymous(&http.Transport{DisableKeepAlives: true, DisableCompression: true, MaxConnsPerHost: maxConnections}),
		readRoom: share.Room{Bytes: room}, changeRoom: share.Room{Bytes: room},
		used: make(chan struct{}, 1), changed: make(chan struct{}),
		first: attempts.WithLabelValues("first"), hedged: attempts.WithLabelValues("hedged"), retried: attempts.WithLabelValues("retried"),
	}
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	q, control := newRequest(r), http.NewResponseController(w)
	q.room = &p.changeRoom
	if q.read {
		q.room = &p.readRoom
	}
	claim := q.room.Claim()
	defer claim.Release()
	if r.ContentLength != 0 {
		_ = control.SetReadDeadline(time.Now().Add(clientTimeout)) // The server lifts it at the end of the body.
	}
	var err error
	if q.body, err = appendAll(nil, r.Body, r.ContentLength, &claim); errors.Is(err, errNoRoom) {
		Refuse(w, http.StatusTooManyRequests, err)
		return
	} else if err != nil {
		Refuse(w, http.StatusBadRequest, fmt.Errorf("cannot read the request: %w", err))
		return
	}

	got := p.pass(r.Context(), q)
	defer got.release()
	_ = control.SetWriteDeadline(time.Now().Add(clientTimeout)) // The server lifts it after the reply.
	switch {
	case got == nil:
		Refuse(w, http.StatusServiceUnavailable, errors.New("no server has replied to this gateway; retry shortly, and send a change again"))
	case errors.Is(got.err, errNoRoom):
		Refuse(w, http.StatusTooManyRequests, got.err)
	case got.err != nil:
		Refuse(w, http.StatusServiceUnavailable, fmt.Errorf("no server has replied to this gateway (%w); retry shortly, and send a change again", got.err))
	default:
		copyHeaders(w.Header(), got.header, replyHeaders)
		w.WriteHeader(got.status)
		w.Write(got.body) // It fails only if the client has gone.
	}
}

// A passage is one request's progress among the servers.
type passage struct {
	*request
	key     uint64
	asked   []*server
	pending []*server // those that have yet to reply
	replies chan *reply
}

// pass returns the first reply that settles the request. Failing that, it returns a server's refusal, an error, or nil.
//
// Nearly every request is settled at once by its first server. So that attempt is made on the caller's
// goroutine, and another starts to look after the request only if it fails or takes a while.
func (p *Proxy) pass(ctx context.Context, q *request) *reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &passage{request: q, key: q.key(), replies: make(chan *reply)}
	first := p.begin(a)
	if first == nil {
		return nil
	}
	outcome := make(chan *reply, 1)
	follower := time.AfterFunc(probeAfter, func() {
		outcome <- p.follow(ctx, a)
		cancel()
	})
	got := p.attempt(ctx, q, first)
	if follower.Stop() {
		if got.settles(q) {
			return got
		}
		follower.Reset(0)
	}
	a.deliver(ctx, got)
	return <-outcome
}

func (a *passage) deliver(ctx context.Context, got *reply) {
	select {
	case a.replies <- got:
	case <-ctx.Done():
		got.release()
	}
}

// follow asks further servers as the need arises, and returns as pass does.
func (p *Proxy) follow(ctx context.Context, a *passage) (last *reply) {
	for {
		changed := p.advance(ctx, a)
		if changed == nil {
			return last
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return last
		case got := <-a.replies:
			a.pending = slices.DeleteFunc(a.pending, func(s *server) bool { return s == got.from })
			settled := got.settles(a.request)
			if settled || last == nil || last.err != nil {
				last, got = got, last
			}
			got.release()
			if settled {
				return last
			}
		}
	}
}

// begin chooses the first server to ask, or nil if all are gone.
func (p *Proxy) begin(a *passage) *server {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Sub(p.lastRead) >= idleAfter { // What was known of the servers is out of date.
		p.servers = slices.DeleteFunc(p.servers, func(s *server) bool { return s.waiting == 0 })
		p.relist()
	}
	p.lastRead = now
	pause.Nudge(p.used)
	first := p.best(a.key, nil)
	if first == nil || first.state == gone {
		return nil
	}
	a.ask(first, p.first)
	return first
}

// advance asks one more server, if the request waits for none or may do better with another.
// It returns what to wait for beside the replies, or nil if there is no hope.
func (p *Proxy) advance(ctx context.Context, a *passage) (changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	hope := gone
	for _, s := range a.pending {
		hope = min(hope, s.state)
	}
	count := p.hedged
	if len(a.pending) == 0 {
		count = p.retried
	}
	if next := p.best(a.key, a.asked); next != nil && next.state < min(hope, silent) && (a.read || len(a.pending) == 0) {
		a.ask(next, count)
		go func() { a.deliver(ctx, p.attempt(ctx, a.request, next)) }() // It ends soon after ctx.
	} else if hope == gone {
		return nil
	}
	return p.changed
}

// ask notes an attempt that is about to be made. The caller holds the proxy's mutex.
func (a *passage) ask(s *server, count prometheus.Counter) {
	count.Inc()
	s.asked(time.Now())
	a.asked, a.pending = append(a.asked, s), append(a.pending, s)
}

// Refuse replies as a server would. Its certificate vouches for nothing.
func Refuse(w http.ResponseWriter, status int, why error) {
	body := struct {
		Status      string                  `json:"status"`
		ErrorType   string                  `json:"errorType"`
		Error       string                  `json:"error"`
		Certificate certificate.Certificate `json:"certificate"`
	}{"error", strings.ToLower(http.StatusText(status)), why.Error(), certificate.Certificate{
		Error: certificate.NoError, Checks: []certificate.Check{}, Withheld: []certificate.Withheld{},
		Producers: certificate.Producers{Absent: []certificate.Absent{}},
	}}
	switch status {
	case http.StatusBadRequest:
		body.ErrorType = "bad_data"
	case http.StatusTooManyRequests:
		body.ErrorType, body.Certificate.Refused = "unavailable", refusal.Overloaded
		w.Header().Set("Retry-After", "1")
	case http.StatusServiceUnavailable:
		body.ErrorType, body.Certificate.Refused = "unavailable", refusal.Unavailable
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(body) // It fails only if the client has gone.
}
