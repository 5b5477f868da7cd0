// Package web is the page that every server serves. It is plain ES modules and CSS, embedded as
// they are written, and it knows the cluster only through the public HTTP API.
//
//	ui/main.js      lists the pages, for ui/shell.js to route between
//	ui/pages/       a module for each
//	ui/parts/       the chart, the editor, the certificate, and smaller pieces
//	ui/lib/         the API, the DOM and formats
//	ui/promql.json  made here: the words of the PromQL that is linked in
//
// None of it is secret, so it is served without a token, and asks for one when the API does.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"time"
)

// The routes that a Handler serves.
const (
	HomeRoute  = "GET /{$}"
	FilesRoute = "GET /ui/"
)

// policy has the browser refuse anything from elsewhere, and any script that a label may smuggle in.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed ui
var files embed.FS

// A machine's own table of types may lack these, or have them wrong.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8",
	".json": "application/json", ".svg": "image/svg+xml",
}

// Handler serves the page. The files under "ui" in an overlay are added to it, or replace its own.
func Handler(overlays ...fs.FS) http.Handler {
	read := func(name string) ([]byte, error) {
		if name == "ui/promql.json" {
			return vocabulary()
		}
		for _, overlay := range overlays {
			if content, err := fs.ReadFile(overlay, name); err == nil {
				return content, nil
			}
		}
		return files.ReadFile(name)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := strings.TrimPrefix(r.URL.Path, "/")
		if name == "" {
			name = "ui/index.html"
		}
		content, err := read(name)
		if err != nil {
			http.NotFound(w, r)
			return
		}
		header := w.Header()
		header.Set("Content-Type", contentTypes[path.Ext(name)])
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-cache") // After an upgrade, old modules must not meet new ones.
		header.Set("ETag", fmt.Sprintf(`"%.12x"`, sha256.Sum256(content)))
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	})
}
