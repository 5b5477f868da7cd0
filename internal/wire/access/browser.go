package access

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
)

// A web page can make its visitor's browser call any port that the visitor can reach, loopback included.
// Either the call names the port's address, and the browser says that it comes from another origin; or
// the page's own name has been pointed at the port (DNS rebinding), and that name is in Host.

// privateDomains cannot be registered, so no page from outside is served under them.
var privateDomains = []string{"*.localhost", "*.local", "*.localdomain", "*.internal", "*.home.arpa", "*.svc"}

var (
	crossOrigin    = http.NewCrossOriginProtection()
	errCrossOrigin = errors.New("a web page of another origin may not call this port; --allowed-origins lets one read the API")
	hostname       = sync.OnceValues(os.Hostname)
)

// RefuseWebPages lets through only requests that no other site's page can have made, and the reads of allowed origins. Serve does this itself.
func (p Port) RefuseWebPages(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch name := (&url.URL{Host: r.Host}).Hostname(); {
		case !p.Secure() && !p.answersTo(name) && !isAgentsPush(r): // With TLS, the browser has checked the name itself.
			withoutBody(w, r)
			http.Error(w, fmt.Sprintf("this node has no credentials, and does not answer to the name %.255q; "+
				"use its address, or add the name to its --allowed-hosts", name), http.StatusMisdirectedRequest)
		case p.mayRead(r):
			serveOtherOrigin(w, r, next)
		case crossOrigin.Check(r) != nil || isEmbedded(r):
			withoutBody(w, r)
			http.Error(w, errCrossOrigin.Error(), http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// The paths of pushes over HTTP. A sender that has only had its host changed uses Prometheus's path for OTLP.
const (
	RemoteWritePath    = "/api/v1/write"
	OTLPPath           = "/v1/metrics"
	PrometheusOTLPPath = "/api/v1/otlp/v1/metrics"
)

// PushPaths has them all.
var PushPaths = []string{RemoteWritePath, OTLPPath, PrometheusOTLPPath}

// OTLPMethod is the path of a push by gRPC.
const OTLPMethod = "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export"

// isAgentsPush reports a push that no page has made, since a browser gives every POST an Origin.
// It is taken under any name: its sender would drop the samples at a refusal.
func isAgentsPush(r *http.Request) bool {
	isPush := r.Method == http.MethodPost && (slices.Contains(PushPaths, r.URL.Path) || r.URL.Path == OTLPMethod)
	return isPush && r.Header.Get("Origin") == "" && r.Header.Get("Sec-Fetch-Site") == ""
}

// isEmbedded reports a GET by another site's script, image or frame. It could not read the reply, but
// a query costs all the same. A link that a person follows is fine.
func isEmbedded(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	return (site == "cross-site" || site == "same-site") && r.Header.Get("Sec-Fetch-Dest") != "document"
}

// answersTo accepts every name that an outsider cannot own, and those that the operator has given.
func (p Port) answersTo(name string) bool {
	if _, err := netip.ParseAddr(name); err == nil || !strings.Contains(name, ".") {
		return true
	}
	name = strings.TrimSuffix(strings.ToLower(name), ".")
	matches := func(pattern string) bool {
		suffix, wild := strings.CutPrefix(strings.TrimSuffix(strings.ToLower(pattern), "."), "*")
		return name == suffix || wild && strings.HasSuffix(name, suffix)
	}
	own, _ := hostname()
	return name == "localhost" || matches(own) || slices.ContainsFunc(p.Hosts, matches) || slices.ContainsFunc(privateDomains, matches)
}

// Named returns the port as one that also answers to the hosts of these addresses.
func (p Port) Named(addrs ...string) Port {
	p.Hosts = slices.Clone(p.Hosts)
	for _, addr := range addrs {
		p.Hosts = append(p.Hosts, (&url.URL{Host: addr}).Hostname())
	}
	return p
}
