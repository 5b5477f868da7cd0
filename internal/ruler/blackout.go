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

// A way leads to one Alertmanager by one configuration. It has a queue of its own, from which one post is sent at a time.
type way struct {
	client *http.Client
	url    string
}

// A blackout is the state of a way.
type blackout struct {
	ongoing  bool
	endedAt  time.Time
	lostAt   time.Time // when a post last hung or was thrown away. One that comes right after has waited for that
	standIns int64     // the sender's, at the last post
}

// post sends a request unless it may be out of date.
func (b *blackout) post(ctx context.Context, client *http.Client, req *http.Request, standIns int64) (*http.Response, error) {
	began := time.Now()
	waited := began.Sub(b.lostAt) < queueGap
	if b.standIns != standIns { // What has stopped the server before this one may well stop this one too.
		b.ongoing, b.standIns = true, standIns
	}
	if b.ongoing {
		resp, err := doOrReset(ctx, client, withoutAlerts(req))
		if err != nil {
			b.lostAt = time.Now()
			return nil, err
		}
		resp.Body.Close()
		b.ongoing, b.endedAt, waited = false, time.Now(), waited || time.Since(began) > hangsAfter
	}
	if waited && time.Since(b.endedAt) < longestPurge {
		b.lostAt = time.Now()
		return nil, errOutOfDate
	}
	resp, err := doOrReset(ctx, client, req)
	if failed := err != nil || resp.StatusCode/100 == 5; failed && time.Since(began) > hangsAfter { // A proxy answers for what hangs.
		b.ongoing, b.lostAt = true, time.Now()
	}
	return resp, err
}

func withoutAlerts(req *http.Request) *http.Request {
	empty := req.Clone(req.Context())
	empty.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader("[]")), nil }
	empty.Body, _ = empty.GetBody()
	empty.ContentLength = int64(len("[]"))
	return empty
}

// doOrReset keeps the kernel from delivering a post that has been given up, which it would try for minutes.
func doOrReset(ctx context.Context, client *http.Client, req *http.Request) (*http.Response, error) {
	var socket *net.TCPConn
	trace := &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) {
		if socket = socketOf(c.Conn); socket != nil {
			_ = socket.SetLinger(0) // It fails only for one that is closed.
		}
	}}
	resp, err := client.Do(req.WithContext(httptrace.WithClientTrace(ctx, trace)))
	if err != nil && socket != nil {
		socket.Close() // HTTP/2 would keep it.
	}
	return resp, err
}

// socketOf returns nil if it finds none.
func socketOf(conn net.Conn) *net.TCPConn {
	switch c := conn.(type) {
	case *net.TCPConn:
		return c
	case *tls.Conn:
		return socketOf(c.NetConn())
	}
	// Prometheus's notifier takes no dialer, and its client embeds each connection in a type that it does not export.
	if v := reflect.Indirect(reflect.ValueOf(conn)); v.Kind() == reflect.Struct {
		if inner := v.FieldByName("Conn"); inner.IsValid() && inner.CanInterface() {
			conn, _ = inner.Interface().(net.Conn)
			return socketOf(conn)
		}
	}
	return nil
}
