package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// connect makes the clients for the shards that other stores hold.
func (s *Store) connect() {
	client := *s.cfg.Client
	client.Timeout, s.client = 0, &client
	s.excerpts = &mirror.Client{Holders: s.route, Exchange: func(ctx context.Context, name string, request []byte) ([]byte, error) {
		return s.exchange(ctx, name, http.MethodPost, "excerpts", request)
	}}
	s.raw = &remoteraw.Client{HTTP: s.client, Holders: func(shard int) (urls []string) {
		r := s.routes.Load()
		for _, name := range r.reads[shard] {
			urls = append(urls, r.urls[name])
		}
		return urls
	}}
}

// ReadDistant adds to the excerpts the shards that Shards gave mirrors of.
func (s *Store) ReadDistant(ctx context.Context, places []shard.Place, asks []shard.Ask, excerpts []shard.Excerpt) error {
	return s.excerpts.Read(ctx, places, asks, excerpts)
}

// Slices returns, encoded, what a producer's collector should evaluate.
func (s *Store) Slices(ctx context.Context, producer string) ([]byte, error) {
	t := s.seats[batch.ShardOf(producer, len(s.seats))]
	if core := t.local(); core != nil && t.replica.serving() {
		return plan.Encode(core.Slices(producer)), nil
	}
	err := errNotHere
	for _, name := range s.routes.Load().writes[t.index] {
		var encoded []byte
		path := fmt.Sprintf("shards/%d/slices?producer=%s", t.index, url.QueryEscape(producer))
		if encoded, err = s.exchange(ctx, name, http.MethodGet, path, nil); err == nil {
			return encoded, nil
		}
	}
	return nil, certificate.Refuse(certificate.Unavailable, "no server can give the plan for shard %d: %v", t.index, err)
}

// exchange returns a peer's whole reply. It gives up if the peer falls silent.
func (s *Store) exchange(ctx context.Context, name, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := s.directory.whileAlive(ctx, name)
	defer cancel()
	reply, err := s.open(ctx, name, method, path, body)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return codec.ReadAll(reply, reply.size, maxPeerBody)
}

type replyBody struct {
	io.ReadCloser
	size int64 // -1 if it is not known
}

// open returns the body of a peer's reply, if that is a success.
func (s *Store) open(ctx context.Context, name, method, path string, body []byte) (*replyBody, error) {
	base, known := s.routes.Load().urls[name]
	if !known {
		return nil, errors.New("its address is not known yet")
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(base, "/")+PathPrefix+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// The key is not sent. It lets net/http replace a connection that closed while idle.
	req.Header = http.Header{"Idempotency-Key": nil, "User-Agent": nil, "Accept-Encoding": {"identity"}}
	resp, err := s.client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 512))
		return nil, fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(reason))
	}
	return &replyBody{resp.Body, resp.ContentLength}, nil
}

// An impatientReader runs a watchdog while it waits for the peer, and not while we work on what came.
type impatientReader struct {
	r              io.Reader
	watchdog       *time.Timer
	patience, then time.Duration // for the next read, and those after it
}

func (r *impatientReader) Read(p []byte) (int, error) {
	r.watchdog.Reset(r.patience)
	r.patience = r.then
	defer r.watchdog.Stop()
	return r.r.Read(p)
}

// An impatientWriter sends each write at once, and gives it its own deadline in place of the server's
// for the whole reply. It is generous, because the receiver of an image stops to fsync.
type impatientWriter struct{ w http.ResponseWriter }

func (w impatientWriter) Write(p []byte) (int, error) {
	controller := http.NewResponseController(w.w)
	// A wrapped ResponseWriter may not support deadlines, and then goes without.
	_ = controller.SetWriteDeadline(time.Now().Add(6 * imageStall))
	n, err := w.w.Write(p)
	return n, errors.Join(err, controller.Flush())
}
