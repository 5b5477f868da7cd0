package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/refusal"
)

// connect makes the clients for the shards that other stores hold.
func (s *Store) connect() {
	client := *s.cfg.Client
	client.Timeout, client.Transport, s.client = 0, peerTransport{cmp.Or(client.Transport, http.DefaultTransport), s}, &client
	s.answers = newAnswerRooms(s.cfg.RemoteBytes)
	s.responses = &mirror.Client{Owners: s.route, InUse: s.cfg.InUse, Exchange: s.askFor("summaries")}
	s.holders = &mirror.Holders{Writers: func(shard int) []string { return s.routes.Load().writers[shard] }, Exchange: s.askFor("held"),
		Self: s.cfg.Name, Open: func(ctx context.Context) func(shard.Place) *shard.Shard { return s.opener(ctx, heldWait) }}
	s.raw = &remoteraw.Client{HTTP: s.client, MaxHeld: s.cfg.RemoteBytes, Owners: func(shard int) (urls []string) {
		r := s.routes.Load()
		for _, name := range r.raw[shard] {
			urls = append(urls, r.urls[name])
		}
		return urls
	}}
}

// ReadDistant adds to the read responses the shards that Shards gave mirrors of.
func (s *Store) ReadDistant(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	return s.responses.Read(ctx, places, requests, responses)
}

// Views returns, encoded, what a producer's collector should evaluate.
func (s *Store) Views(ctx context.Context, producer string) ([]byte, error) {
	t := s.handles[batch.ShardOf(producer, len(s.handles))]
	if core := t.local(); core != nil && t.replica.serving() {
		return plan.Encode(core.Views(producer)), nil
	}
	err := errNotHere
	for _, name := range s.routes.Load().writes[t.index] {
		var encoded []byte
		path := fmt.Sprintf("shards/%d/views?producer=%s", t.index, url.QueryEscape(producer))
		if encoded, err = s.exchange(ctx, name, http.MethodGet, path, nil); err == nil {
			return encoded, nil
		}
	}
	return nil, refusal.New(refusal.Unavailable, "no server can give the plan for shard %d: %v; retry, or see `vouch status`", t.index, err)
}

// exchange returns a peer's whole reply. It gives up if the peer falls silent.
func (s *Store) exchange(ctx context.Context, name, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := s.directory.WhileAlive(ctx, name)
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

// A stallReader runs a watchdog while it waits for the peer, and not while we work on what came.
type stallReader struct {
	r             io.Reader
	watchdog      *time.Timer
	timeout, then time.Duration // for the next read, and those after it
}

func (r *stallReader) Read(p []byte) (int, error) {
	r.watchdog.Reset(r.timeout)
	r.timeout = r.then
	defer r.watchdog.Stop()
	return r.r.Read(p)
}

// A stallWriter sends each write at once, and gives it its own deadline in place of the server's
// for the whole reply. It is generous, because the receiver of a snapshot stops to fsync.
type stallWriter struct{ w http.ResponseWriter }

// StallWriter is for a reply that may take long as a whole.
func StallWriter(w http.ResponseWriter) io.Writer { return stallWriter{w} }

func (w stallWriter) Write(p []byte) (int, error) {
	controller := http.NewResponseController(w.w)
	// A wrapped ResponseWriter may not support deadlines, and then goes without.
	_ = controller.SetWriteDeadline(time.Now().Add(6 * snapshotStall))
	n, err := w.w.Write(p)
	return n, errors.Join(err, controller.Flush())
}
