package collector

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"vouch/internal/collector/proxy"
	"vouch/internal/collector/receive"
	"vouch/internal/collector/spool"
	"vouch/internal/collector/uplink"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

// status is what a collector says about itself.
type status struct {
	link     *uplink.Uplink
	spool    atomic.Pointer[spool.Spool] // nil unless it scrapes
	targets  *targets
	registry *prometheus.Registry
	pushes   *prometheus.CounterVec
}

func newStatus(link *uplink.Uplink, targets *targets) *status {
	s := &status{link: link, targets: targets, registry: prometheus.NewRegistry()}
	s.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(s.registry)
	s.pushes = with.NewCounterVec(prometheus.CounterOpts{Name: "vouch_collector_pushes_total", Help: "Pushes, by the status of their replies."}, []string{"code"})
	for outcome, count := range map[string]func() uint64{
		"decided":     func() uint64 { return link.Stats().Decided },
		"turned_away": func() uint64 { return link.Stats().TurnedAway },
		"in_doubt":    func() uint64 { return link.Stats().InDoubt },
	} {
		with.NewCounterFunc(prometheus.CounterOpts{
			Name: "vouch_collector_batches_total", Help: "Tries to deliver a batch, by outcome.", ConstLabels: prometheus.Labels{"outcome": outcome},
		}, func() float64 { return float64(count()) })
	}
	with.NewCounterFunc(prometheus.CounterOpts{Name: "vouch_collector_requests_total", Help: "Requests to servers."},
		func() float64 { return float64(link.Stats().Requests) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_collector_connected", Help: "1 if the last request found a server that answered."}, s.connected)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_collector_spool_bytes", Help: "Scraped samples that wait on disk."}, s.spoolBytes)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_clock_skew_seconds", Help: "How far this host's wall clock is ahead of the cluster's time."},
		func() float64 { return link.Clock().Skew().Seconds() })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_collector_reload_failed", Help: "1 if the last reload failed, and an older configuration is in use."},
		func() float64 { return bit(targets.reloadFailed.Load()) })
	return s
}

func (s *status) connected() float64 {
	return bit(s.link.ProducerLabel() != "" && !s.link.Stats().Failing)
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (s *status) spoolBytes() float64 {
	if sp := s.spool.Load(); sp != nil {
		return float64(sp.Bytes())
	}
	return 0
}

// routes leaves the paths of pushes to a handler, and counts its replies.
func (s *status) routes(pushes http.Handler, pages map[string]http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	for pattern, page := range pages {
		mux.Handle(pattern, page)
	}
	for _, path := range access.PushPaths {
		mux.Handle(path, promhttp.InstrumentHandlerCounter(s.pushes, pushes))
	}
	mux.HandleFunc("GET /-/healthy", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "healthy") })
	mux.HandleFunc("GET /-/ready", s.ready)
	mux.HandleFunc("POST "+reloadPath, s.targets.serveReload)
	mux.HandleFunc("GET "+targetsPath, s.targets.serveList)
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	return mux
}

// passesOn reports whether a request is for the servers. A collector that scrapes lists its own targets.
func (c Config) passesOn(r *http.Request) bool {
	return proxy.Serves(r) && (r.URL.Path != targetsPath || c.ConfigFile == "")
}

// toOwnCluster keeps queries from another cluster's servers, as the uplink does batches.
func toOwnCluster(link *uplink.Uplink, api http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cluster, conflict := link.Cluster()
		if cluster == "" && conflict != nil {
			proxy.Refuse(w, http.StatusServiceUnavailable, conflict)
			return
		}
		r.Header.Set(batch.ClusterHeader, cluster)
		api.ServeHTTP(w, r)
	})
}

// Grafana passes any path on to its data source, for any viewer.
var (
	errNoDeletion = errors.New("a gateway without credentials passes on no request that deletes data; send it to a server, or give the gateway --allow-deletion")
	errNoChange   = errors.New("a gateway without credentials passes on only reads; send this to a server, or give the gateway --allow-changes")
)

// withAPI leaves to the servers the requests that are theirs.
func withAPI(cfg Config, api, own http.Handler) http.Handler {
	isGuarded := cfg.Port.Credentials == nil && !cfg.AllowDeletion
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !cfg.passesOn(r):
			own.ServeHTTP(w, r)
		case isGuarded && proxy.DeletesData(r):
			proxy.Refuse(w, http.StatusForbidden, errNoDeletion)
		case isGuarded && !cfg.AllowChanges && !access.IsRead(r):
			proxy.Refuse(w, http.StatusForbidden, errNoChange)
		default:
			r.Header[batch.ReplicaLabelHeader] = cfg.ReplicaLabels
			api.ServeHTTP(w, r)
		}
	})
}

// ready stays so through an outage. A gateway that its load balancer had dropped would get no pushes,
// and so not find out that the cluster is back.
func (s *status) ready(w http.ResponseWriter, _ *http.Request) {
	if err := s.link.Denied(); err != nil {
		http.Error(w, "the cluster refuses this collector: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	if _, conflict := s.link.Cluster(); conflict != nil {
		http.Error(w, "nothing is being sent: "+conflict.Error(), http.StatusServiceUnavailable)
		return
	}
	if s.link.ProducerLabel() == "" {
		http.Error(w, "the cluster has not been reached yet", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

// guard has a port check tokens. The mux redirects any other spelling of a path.
func guard(cfg Config, own *http.ServeMux, handler http.Handler) http.Handler {
	port := cfg.Port
	needs := func(r *http.Request) access.Role {
		switch path := r.URL.Path; {
		case r.Method == http.MethodGet && (path == "/-/ready" || path == "/-/healthy"):
			return access.Anyone
		case path == "/" || strings.HasPrefix(path, "/ui/") || strings.HasPrefix(path, "/runbook/"):
			return access.Anyone
		case cfg.passesOn(r) && access.IsRead(r): // The server checks the same token again.
			return access.TeamRead
		case cfg.passesOn(r):
			return access.TeamAdmin
		case receive.IsPush(r):
			return access.TeamWrite
		case (path == "/metrics" || path == targetsPath) && port.Secure(): // On any other port, whoever may push may read them.
			return access.Read
		case strings.HasPrefix(path, "/debug/"), strings.HasPrefix(path, "/api/v1/backup/"), path == reloadPath && port.Secure():
			return access.Admin
		}
		if _, pattern := own.Handler(r); pattern == "" { // Whoever has a wrong address should hear of that, and not doubt the token.
			return access.Anyone
		}
		return access.Host
	}
	if port.Open && port.Credentials != nil && !port.Secure() {
		handler = operatedLocally(handler)
	}
	return port.Guard(handler, needs, func(w http.ResponseWriter, r *http.Request, status int, why error) {
		if proxy.Serves(r) {
			proxy.Refuse(w, status, why)
		} else if receive.IsPush(r) {
			receive.Refuse(w, r, status, fmt.Errorf("nothing was taken: %w", why))
		} else {
			http.Error(w, "nothing was taken: "+why.Error(), status)
		}
	})
}

// operatedLocally is for a collector whose cluster demands tokens, on a port where nobody can show one. That port is opened
// for health checks and metrics. It must not also let the network reload the collector, or list its targets' URLs and labels.
func operatedLocally(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, _ := netip.ParseAddrPort(r.RemoteAddr) // One that cannot be read is not loopback.
		if (r.URL.Path == reloadPath || r.URL.Path == targetsPath) && !from.Addr().IsLoopback() {
			http.Error(w, "this port has no certificate, so it serves that only to its own machine; ask from there, or ask a server for the targets", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
