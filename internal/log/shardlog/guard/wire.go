package guard

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"vouch/internal/log/shardlog/layout"
)

// Every call posts the caller's report, and is answered with the peer's.
const (
	pathReport   = "/report"
	pathRemember = "/remember" // The peer first syncs what it has heard.
	pathBarrier  = "/barrier"  // The peer first commits in every Raft group.

	maxReportBytes = 1 << 20
	reportTimeout  = time.Second
	// rememberTimeout leaves time for two syncs on a slow disk.
	rememberTimeout = 3 * time.Second
)

var errRefused = errors.New("refused")

func (g *Guard) listen() error {
	mux := http.NewServeMux()
	mux.Handle("POST "+pathReport, g.handler(func(context.Context) error { return nil }))
	mux.Handle("POST "+pathRemember, g.handler(func(context.Context) error { return g.save(func(*ledger) {}) }))
	mux.Handle("POST "+pathBarrier, g.handler(func(ctx context.Context) error {
		if !g.report().Running {
			return errors.New("not running")
		}
		return g.cfg.Barrier(ctx)
	}))
	g.server = &http.Server{
		Handler:     mux,
		ReadTimeout: 10 * time.Second,
		ErrorLog:    slog.NewLogLogger(g.cfg.Logger.Handler(), slog.LevelInfo),
	}
	g.client = &http.Client{Transport: &http.Transport{TLSClientConfig: g.cfg.TLS}}
	if g.alone() {
		return nil
	}
	ln, err := net.Listen("tcp", g.cfg.Listen)
	if err != nil {
		return fmt.Errorf("the log's guard cannot listen: %w", err)
	}
	if g.cfg.TLS != nil {
		ln = tls.NewListener(ln, g.cfg.TLS)
	}
	g.serving.Go(func() { _ = g.server.Serve(ln) }) // It ends at Close.
	return nil
}

func (g *Guard) handler(act func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Origin") != "" { // A browser sends it with every POST, and a member never does.
			http.Error(w, "this port is not for web pages", http.StatusForbidden)
		} else if _, err := g.receive(r.Body); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		} else if err := act(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			_ = json.NewEncoder(w).Encode(g.report()) // The caller asks again.
		}
	}
}

func (g *Guard) receive(body io.Reader) (r report, err error) {
	data, err := io.ReadAll(io.LimitReader(body, maxReportBytes))
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil {
		return r, err
	}
	return r, g.hear(r)
}

// exchange calls all peers at once.
func (g *Guard) exchange(ctx context.Context, path string) view {
	timeout := reportTimeout
	if path == pathRemember {
		timeout = rememberTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(g.layout().Members), func(m layout.Member) bool { return m.Name == g.cfg.Name })
	answers := make(chan *report, len(peers))
	for _, peer := range peers {
		go func() {
			r, err := g.call(ctx, peer, path)
			if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, errRefused) {
				g.cfg.Logger.Warn("cannot talk to a member of the log", "peer", peer.Name, "err", err)
			}
			answers <- r
		}()
	}
	var heard []report
	for range peers {
		if r := <-answers; r != nil {
			heard = append(heard, *r)
		}
	}
	return newView(g.report(), heard) // Its own comes last, so that it reflects what the peers remember.
}

func (g *Guard) call(ctx context.Context, peer layout.Member, path string) (*report, error) {
	addr, err := g.cfg.Addr(peer)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(g.report())
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if g.cfg.TLS != nil {
		scheme = "https://"
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := g.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 1024)) // Any part of it helps.
		return nil, fmt.Errorf("%w: %s", errRefused, bytes.TrimSpace(text))
	}
	r, err := g.receive(resp.Body)
	if err != nil {
		return nil, err
	}
	if r.Name != peer.Name {
		return nil, fmt.Errorf("%w: %q answers at its address", errRefused, r.Name)
	}
	return &r, nil
}
