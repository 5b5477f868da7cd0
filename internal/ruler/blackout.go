package ruler

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"reflect"
	"strings"
	"sync"
	"time"
)

// Alertmanager believes the last word that it gets on an alert. While packets to it are dropped, each post hangs, and the
// next ones queue up behind it, on every server that stands in. If those arrived in the end, they would resolve alerts that
// have fired since, and raise ones that are over. So after a post has hung, only empty ones are sent until one is answered.
// Then the queue is thrown away, and the notify loop says afresh what the ledger has.

const (
	// hangsAfter is how long a post that fails must have taken for those behind it to be out of date.
	hangsAfter = time.Second
	// The queue is taken to be empty once no post has come for queueGap, or after longestPurge.
	queueGap, longestPurge = 250 * time.Millisecond, 5 * time.Second
)

var errOutOfDate = errors.New("the alerts have waited while Alertmanager was out of reach, and will be sent afresh")

// A blackout is the state of the way to one Alertmanager.
type blackout struct {
	mu       sync.Mutex // two configurations may name the same one
	ongoing  bool
	endedAt  time.Time
	purgedAt time.Time // when a post was last thrown away
}

// post sends a request unless it may be out of date.
func (b *blackout) post(ctx context.Context, client *http.Client, req *http.Request) (*http.Response, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { dropOnClose(c.Conn) }})
	if b.ongoing {
		empty := req.Clone(ctx)
		empty.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader("[]")), nil }
		empty.Body, _ = empty.GetBody()
		empty.ContentLength = int64(len("[]"))
		resp, err := client.Do(empty)
		if err != nil {
			return nil, err
		}
		resp.Body.Close()
		b.ongoing, b.endedAt, b.purgedAt = false, time.Now(), time.Now()
	}
	if time.Since(b.purgedAt) < queueGap && time.Since(b.endedAt) < longestPurge {
		b.purgedAt = time.Now()
		return nil, errOutOfDate
	}
	began := time.Now()
	resp, err := client.Do(req.WithContext(ctx))
	b.ongoing = err != nil && time.Since(began) > hangsAfter
	return resp, err
}

// dropOnClose keeps the kernel from delivering a post that has been given up, which it would try for minutes.
func dropOnClose(conn net.Conn) {
	switch c := conn.(type) {
	case *net.TCPConn:
		_ = c.SetLinger(0) // It fails only for one that is closed.
	case *tls.Conn:
		dropOnClose(c.NetConn())
	default: // Prometheus's client embeds its connections in a type that it does not export.
		if v := reflect.Indirect(reflect.ValueOf(conn)); v.Kind() == reflect.Struct {
			if inner := v.FieldByName("Conn"); inner.IsValid() && inner.CanInterface() {
				conn, _ = inner.Interface().(net.Conn)
				dropOnClose(conn)
			}
		}
	}
}
