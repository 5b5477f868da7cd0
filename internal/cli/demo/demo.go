// Package demo is the port that `vouch up --hosts N` opens for trying Vouch out. It serves the usual
// page with one more tab, a live dashboard with controls that break things, and passes all else on to
// a server. So the controls are in no server, and cannot be switched on in one.
package demo

import (
	"bytes"
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"vouch/internal/cli/cluster"
	"vouch/internal/server/web"
	"vouch/internal/wire/access"
)

// maxBody is far more than the page ever sends.
const maxBody = 4 << 20

//go:embed ui
var overlay embed.FS

// Listen opens the demo's port of a cluster, at m.Demo. It returns the function that serves there until its context ends.
func Listen(m cluster.Manifest) (func(context.Context) error, error) {
	credentials, err := access.Load(m.FolderOf(access.ForServer(m.Processes[0].Name)))
	if err != nil {
		return nil, err
	}
	port := access.Port{Credentials: credentials}
	listener, err := port.Listen(addressOf(m.Demo))
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) error {
		return port.Serve(ctx, handler(m, port), listener, slog.New(slog.DiscardHandler)) // A browser that distrusts the certificate is no news.
	}, nil
}

func addressOf(url string) string {
	_, address, _ := strings.Cut(url, "://")
	return address
}

func handler(m cluster.Manifest, port access.Port) http.Handler {
	page := web.Handler(overlay)
	hosts := hostsOf(m)
	mux := http.NewServeMux()
	mux.Handle(web.HomeRoute, page)
	mux.Handle(web.FilesRoute, page)
	mux.Handle("/", proxy(m, port.Credentials))
	mux.Handle("GET /demo/panels", serve(func(*http.Request) (any, error) { return Panels() }))
	mux.Handle("GET /demo/hosts", serve(func(r *http.Request) (any, error) { return hosts.running(r.Context()), nil }))
	mux.Handle("POST /demo/cut", serve(hosts.cut))
	mux.Handle("POST /demo/mend", serve(hosts.mend))
	mux.Handle("POST /demo/replay", serve(hosts.replay))

	needs := func(r *http.Request) access.Role {
		switch _, pattern := mux.Handler(r); {
		case strings.HasPrefix(pattern, "POST /demo/"):
			return access.Admin
		case strings.HasPrefix(pattern, "GET /demo/"):
			return access.Read
		}
		return access.Anyone // The server decides.
	}
	return port.Guard(mux, needs, refuse)
}

func serve(do func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if data, err := do(r); err != nil {
			refuse(w, r, http.StatusConflict, err)
		} else {
			reply(w, http.StatusOK, map[string]any{"status": "success", "data": data})
		}
	}
}

func refuse(w http.ResponseWriter, _ *http.Request, status int, why error) {
	reply(w, status, map[string]any{"status": "error", "error": why.Error()})
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(body) // It fails only if the client has gone.
}

// proxy passes requests to the first server that takes a connection, so the page outlives any one of
// them. It shows no certificate of its own: a request can do only what its sender's token allows.
func proxy(m cluster.Manifest, credentials *access.Credentials) http.Handler {
	transport := &http.Transport{MaxIdleConnsPerHost: 16, DialContext: func(ctx context.Context, network, _ string) (conn net.Conn, err error) {
		for _, server := range m.Query {
			if conn, err = new(net.Dialer).DialContext(ctx, network, addressOf(server)); err == nil {
				break
			}
		}
		return conn, err
	}}
	first, _ := url.Parse(m.Query[0]) // The cluster has just answered there.
	forward := &httputil.ReverseProxy{
		Transport: credentials.Anonymous(transport),
		ErrorLog:  slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug), // The page says so, and `up` reports a death.
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(first)
			r.Out.Header.Del("Origin") // It has been checked against this port, and is not the server's.
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			refuse(w, r, http.StatusBadGateway, fmt.Errorf("cannot reach a server (%w); cluster.json says how to start one again", err))
		},
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// net/http closes a body once the reply starts. If the transport is still reading it, the reply is cut short.
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBody))
		if err != nil {
			refuse(w, r, http.StatusBadRequest, fmt.Errorf("cannot read the request (%w); send it to a server's own port", err))
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	})
}
