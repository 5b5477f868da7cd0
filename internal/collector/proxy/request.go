package proxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/readstream"
	"vouch/internal/wire/refusal"
)

// Only these headers are passed on, so a client cannot pose as a server that forwards.
var (
	requestHeaders = []string{"Authorization", "Content-Type", "Accept", "Accept-Encoding", batch.ClusterHeader, batch.ReplicaLabelHeader, apiv1.TeamHeader, access.TenantKey, access.ThanosTenantKey,
		apiv1.AddressHeader, apiv1.AgentHeader, apiv1.UserHeader, apiv1.DashboardHeader, apiv1.PanelHeader, apiv1.AlertHeader}
	replyHeaders = []string{"Content-Type", "Content-Encoding", "Content-Length", "Vary", "Retry-After", "Www-Authenticate", apiv1.CertificateHeader, apiv1.RefusedHeader}
)

var errNoRoom = errors.New("this gateway holds too many large requests and replies; retry shortly, or ask a server")

// Serves reports whether a request is for the servers. A backup is too long to hold, and is one server's.
func Serves(r *http.Request) bool {
	if r.URL.Path == access.FederatePath {
		return true
	}
	route, ok := strings.CutPrefix(r.URL.Path, "/api/v1/")
	return ok && !slices.Contains(access.PushPaths, r.URL.Path) && !strings.HasPrefix(route, "backup/")
}

// DeletesData reports whether a request may give up samples, or the servers that have them.
func DeletesData(r *http.Request) bool {
	route := strings.TrimPrefix(path.Clean(r.URL.Path), "/api/v1/")
	first, _, _ := strings.Cut(route, "/")
	return r.Method != http.MethodGet && (first == "admin" || first == "recover" || first == "servers")
}

// A request is a client's, held whole. Attempts that have lost may still read it after the handler has returned.
type request struct {
	method, uri string
	header      http.Header
	body        []byte
	read        bool
	mayStream   bool // its reply may be passed on as it arrives
	room        *share.Room
}

func newRequest(r *http.Request) *request {
	q := &request{method: r.Method, uri: r.URL.RequestURI(), header: make(http.Header, 4), read: access.IsRead(r)}
	q.mayStream = r.URL.Path == "/api/v1/read" && readstream.CanBreak(r)
	copyHeaders(q.header, r.Header, requestHeaders)
	if q.header[apiv1.AddressHeader] == nil { // for the servers' log of queries
		q.header[apiv1.AddressHeader] = []string{r.RemoteAddr}
	}
	if q.read {
		q.header["Idempotency-Key"] = nil // Not sent; lets net/http replace a connection that closed while idle.
	}
	return q
}

func copyHeaders(to, from http.Header, names []string) {
	for _, name := range names {
		if values, ok := from[name]; ok {
			to[name] = values
		}
	}
}

// key hashes the expression alone, since the times differ at every refresh. Without one it hashes the path.
func (q *request) key() uint64 {
	path, params, _ := strings.Cut(q.uri, "?")
	for _, form := range [][]byte{q.body, []byte(params)} {
		for param := range bytes.SplitSeq(form, []byte("&")) {
			if expr, ok := bytes.CutPrefix(param, []byte("query=")); ok {
				text, _ := url.QueryUnescape(string(expr)) // The server will say what is wrong with it.
				return apiv1.Hash(text)
			}
		}
	}
	return apiv1.Hash(path)
}

// A reply is the outcome of one attempt. Its receiver must release it.
type reply struct {
	from   *server
	err    error
	status int
	header http.Header
	body   []byte
	buffer *[]byte       // from bodies, once the reply has begun
	stream io.ReadCloser // in place of the body, or nil
	hangUp func()        // ends the attempt, if that may outlast its routing
	claim  share.Claim
}

// bodies are taken only when a reply begins. Thousands of requests may wait, and each buffer grows to the largest that it has held.
var bodies = sync.Pool{New: func() any { return new([]byte) }}

func (r *reply) release() {
	if r == nil {
		return
	}
	r.claim.Release()
	if r.hangUp != nil {
		r.hangUp()
	}
	if r.stream != nil {
		r.stream.Close()
	}
	if r.buffer != nil && cap(r.body) <= maxPooled {
		*r.buffer = r.body[:0]
		bodies.Put(r.buffer)
	}
}

// final is false if another server may do better. A refusal for overload is final: asking elsewhere would spread it.
func (r *reply) final() bool {
	return errors.Is(r.err, errNoRoom) || r.err == nil && r.header.Get(apiv1.RefusedHeader) != string(refusal.Unavailable)
}

// attempt asks one server, and notes what that shows of its health.
func (p *Proxy) attempt(ctx context.Context, q *request, s *server) *reply {
	r := &reply{from: s, claim: q.room.Claim()}
	overdue := time.AfterFunc(lateAfter, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		s.timed(time.Now(), true)
	})
	r.err = p.exchange(ctx, q, r)

	p.mu.Lock()
	defer p.mu.Unlock()
	s.waiting--
	switch prompt := overdue.Stop(); {
	case r.err == nil:
		s.heard(time.Now())
		if prompt {
			s.timed(time.Now(), false)
		}
	case ctx.Err() == nil && !errors.Is(r.err, errNoRoom):
		s.failed(time.Now())
	}
	return r
}

func (p *Proxy) exchange(ctx context.Context, q *request, r *reply) error {
	if q.mayStream { // Once a stream has begun, only its reply ends it.
		routed := ctx
		ctx, r.hangUp = context.WithCancel(context.WithoutCancel(routed))
		defer context.AfterFunc(routed, r.hangUp)()
	}
	req, err := http.NewRequestWithContext(ctx, q.method, r.from.url+q.uri, bytes.NewReader(q.body))
	if err != nil {
		return err
	}
	req.Header = q.header
	transport := p.changes
	if q.read && len(q.uri)+len(q.body) <= largestPooledRequest {
		transport = p.reads
	} else if q.read {
		transport = p.largeReads
	}
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return err
	}
	r.status = resp.StatusCode
	r.header = resp.Header
	if q.mayStream && readstream.Is(resp) {
		r.stream = resp.Body
		return nil
	}
	defer resp.Body.Close()
	r.buffer = bodies.Get().(*[]byte)
	r.body, err = appendAll(*r.buffer, resp.Body, resp.ContentLength, &r.claim)
	return err
}

// appendAll reads a body of that size, or of unknown size if it is negative, and takes room as it goes.
func appendAll(dst []byte, body io.Reader, size int64, claim *share.Claim) ([]byte, error) {
	for {
		step := maxPooled / 16
		if size >= 0 {
			step = int(min(size-int64(len(dst)), maxPooled))
		}
		if step == 0 {
			return dst, nil
		}
		if !claim.Grow(step) {
			return dst, errNoRoom
		}
		dst = slices.Grow(dst, step)
		for end := len(dst) + step; len(dst) < end; {
			n, err := body.Read(dst[len(dst):end])
			dst = dst[:len(dst)+n]
			if err == io.EOF {
				return dst, nil
			} else if err != nil {
				return dst, err
			}
		}
	}
}
