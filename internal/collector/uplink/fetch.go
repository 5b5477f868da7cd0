package uplink

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// Breaking off a request closes its connection. A fleet whose acks were slow would then add a TLS handshake to most of its
// batches. So a small request that nobody waits for any more lingers until its reply has come, which is thrown away.
// See journal/decisions/ingest/keeping-connections.md.
const (
	// lingerFor is longer than a live server takes to give verdicts.
	lingerFor     = 10 * time.Second
	mostLingering = 64
	// A server withdraws the batches of a broken request that are not in its log yet. Beyond lingeringBytes, that may save more than a handshake.
	lingeringBytes = 32 << 10
	maxReplyBytes  = 64 << 20
)

// A fetched is a response with its body, as far as that could be read.
type fetched struct {
	*http.Response // nil if none has come
	body           []byte
	err            error
}

// fetch makes a request, and returns as soon as its context ends.
func (u *Uplink) fetch(req *http.Request) fetched {
	ctx := req.Context()
	if ctx.Err() != nil {
		return fetched{err: ctx.Err()}
	}
	wire, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan fetched, 1)
	go func() {
		defer hangUp()
		var f fetched
		if f.Response, f.err = u.client.Do(req.WithContext(wire)); f.err == nil {
			f.body, f.err = io.ReadAll(io.LimitReader(f.Body, maxReplyBytes))
			f.Body.Close()
		}
		done <- f
	}()
	select {
	case f := <-done:
		return f
	case <-ctx.Done():
	}
	// A connection that has been silent for all of a request's time is most likely dead.
	isDead := errors.Is(ctx.Err(), context.DeadlineExceeded)
	if isDead || req.ContentLength > lingeringBytes || !u.linger(done, hangUp) {
		hangUp()
		<-done
	}
	return fetched{err: ctx.Err()}
}

// linger hangs up unless a request is done in time, or when the uplink stops. It reports false if too many linger already.
func (u *Uplink) linger(done <-chan fetched, hangUp func()) bool {
	select {
	case u.lingering <- struct{}{}:
	default:
		return false
	}
	go func() {
		select {
		case <-done:
		case <-time.After(lingerFor):
		case <-u.stopped:
		}
		hangUp()
		<-u.lingering
	}()
	return true
}
