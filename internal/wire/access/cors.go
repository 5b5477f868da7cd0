package access

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// AllowOrigin lets the pages of one more origin read the API.
func (p *Port) AllowOrigin(origin string) error {
	origin = strings.ToLower(strings.TrimSuffix(origin, "/"))
	u, err := url.Parse(origin)
	isWhole := err == nil && u.Host != "" && origin == u.Scheme+"://"+u.Host
	if !isWhole || strings.Contains(origin, "*") {
		return fmt.Errorf("%q is no origin; give a scheme and a host with no pattern or path, such as https://dash.example.com", origin)
	}
	if u.Port() == map[string]string{"http": "80", "https": "443"}[u.Scheme] && u.Port() != "" { // A browser leaves that port out.
		origin = strings.TrimSuffix(origin, ":"+u.Port())
	}
	p.origins = append(p.origins, origin)
	return nil
}

// mayRead reports a read of the API by a page of an allowed origin, or its browser's question whether it may make one.
func (p Port) mayRead(r *http.Request) bool {
	if len(p.origins) == 0 || !slices.Contains(p.origins, r.Header.Get("Origin")) {
		return false
	}
	meant := *r
	if r.Method == http.MethodOptions {
		meant.Method = r.Header.Get("Access-Control-Request-Method")
	}
	return strings.HasPrefix(r.URL.Path, "/api/v1/") && IsRead(&meant)
}

// serveOtherOrigin answers a browser's question itself, since that comes without the token.
func serveOtherOrigin(w http.ResponseWriter, r *http.Request, next http.Handler) {
	w.Header().Set("Access-Control-Allow-Origin", r.Header.Get("Origin"))
	if r.Method != http.MethodOptions {
		w.Header().Set("Access-Control-Expose-Headers", "Date, Retry-After")
		w.Header().Set("Cache-Control", "no-store") // The reply is for this origin alone.
		next.ServeHTTP(w, r)
		return
	}
	withoutBody(w, r)
	w.Header().Set("Access-Control-Allow-Headers", r.Header.Get("Access-Control-Request-Headers"))
	w.Header().Set("Access-Control-Max-Age", "600")
	w.WriteHeader(http.StatusNoContent)
}
