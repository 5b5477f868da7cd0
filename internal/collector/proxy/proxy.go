package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/certificate"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/share"
	"vouch/internal/wire/access"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/readstream"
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
	reads, changes, probes http.RoundTripper
	largeReads             http.RoundTripper
	readRoom, changeRoom   share.Uploads
	used                   chan struct{}
	first, hedged, retried prometheus.Counter

	mu       sync.Mutex // guards the rest, and the servers' health
	servers  []*server
	listed   time.Time
	lastRead time.Time
	retries  retryBudget
	changed  chan struct{} // closed and replaced when a server's state changes
}

// New returns a proxy for the servers that list names, members first. Of the credentials it uses only the authority's certificate.
func New(list func() (urls []string, members int), credentials *access.Credentials, registry prometheus.Registerer) *Proxy {
	transport := func(idle int) http.RoundTripper {
		return credentials.Anonymous(&http.Transport{
			DialContext:     (&net.Dialer{Timeout: goneAfter}).DialContext,
			MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: idle, DisableKeepAlives: idle == 0,
			IdleConnTimeout: time.Minute, TLSHandshakeTimeout: goneAfter, DisableCompression: true,
		})
	}
	attempts := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "vouch_collector_proxied_total", Help: "API requests passed to a server: first, hedged as another was silent, or retried as another had failed.",
	}, []string{"attempt"})
	return &Proxy{
		list: list, reads: newPool(credentials.AsNobody()), probes: newPool(credentials.AsNobody()), largeReads: transport(maxConnections),
		// A change gets a new connection: on one that had died while idle, nobody could tell whether it was sent.
		changes:  transport(0),
		readRoom: share.Uploads{Room: share.Room{Bytes: room}}, changeRoom: share.Uploads{Room: share.Room{Bytes: room}},
		used: make(chan struct{}, 1), changed: make(chan struct{}),
		first: attempts.WithLabelValues("first"), hedged: attempts.WithLabelValues("hedged"), retried: attempts.WithLabelValues("retried"),
	}
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	q := newRequest(r)
	control := http.NewResponseController(w)
	uploads := &p.changeRoom
	if q.read {
		uploads = &p.readRoom
	}
	q.room = &uploads.Room
	upload := uploads.Begin(share.Source{Body: r.Body, Length: r.ContentLength, Copies: 1, Abort: func() { _ = control.SetReadDeadline(time.Now()) }})
	defer upload.Release()
	if r.ContentLength != 0 {
		_ = control.SetReadDeadline(time.Now().Add(clientTimeout)) // The server lifts it at the end of the body.
	}
	var err error
	if q.body, err = codec.ReadAll(upload, r.ContentLength, share.Unclaimed); errors.Is(err, share.ErrNoRoom) {
		w.Header().Set("Connection", "close")
		Refuse(w, http.StatusTooManyRequests, errNoRoom)
		return
	} else if err != nil {
		Refuse(w, http.StatusBadRequest, fmt.Errorf("cannot read the request: %w", err))
		return
	}

	ctx := r.Context()
	if !q.read {
		if ctx, err = access.BeginChange(r); err != nil {
			Refuse(w, http.StatusServiceUnavailable, fmt.Errorf("nothing was changed, as %w; send it again", err))
			return
		}
	}
	got := p.pass(ctx, q)
	defer got.release()
	_ = control.SetWriteDeadline(time.Now().Add(clientTimeout)) // The server lifts it after the reply.
	switch {
	case got == nil:
		Refuse(w, http.StatusServiceUnavailable, errors.New("no server has replied to this gateway; retry shortly, and send a change again"))
	case errors.Is(got.err, errNoRoom):
		Refuse(w, http.StatusTooManyRequests, got.err)
	case got.err != nil:
		Refuse(w, http.StatusServiceUnavailable, fmt.Errorf("no server has replied to this gateway (%w); retry shortly, and send a change again", got.err))
	case got.stream != nil:
		copyHeaders(w.Header(), got.header, replyHeaders)
		p.relay(ctx, w, got)
	default:
		copyHeaders(w.Header(), got.header, replyHeaders)
		if !readstream.CanBreak(r) && r.Method != http.MethodHead { // Only by a length can its client tell that it has all.
			w.Header().Set("Content-Length", strconv.Itoa(len(got.body)))
		}
		w.WriteHeader(got.status)
		access.InFewPackets(w, r, len(got.body), func() { w.Write(got.body) }) // It fails only if the client has gone.
	}
}

// relay passes on a streamed reply, until its client or its server has gone.
func (p *Proxy) relay(ctx context.Context, w http.ResponseWriter, got *reply) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watching.Go(func() {
		defer got.hangUp()
		for pause.For(ctx, probeEvery) && !p.isGone(got.from) {
		}
	})
	readstream.Relay(w, got.stream)
}

// isGone counts as a read, so that the servers go on being probed.
func (p *Proxy) isGone(s *server) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastRead = time.Now()
	return s.state == gone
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
		body.ErrorType = "unavailable"
		body.Certificate.Refused = refusal.Overloaded
		w.Header().Set("Retry-After", "1")
	case http.StatusServiceUnavailable:
		body.ErrorType = "unavailable"
		body.Certificate.Refused = refusal.Unavailable
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(body) // It fails only if the client has gone.
}
