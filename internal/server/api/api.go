package api

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"vouch/internal/clock"
	"vouch/internal/log/shardlog"
	"vouch/internal/query"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/clusterapi"
	"vouch/internal/server/api/collectorapi"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/api/fleetapi"
	"vouch/internal/server/api/planapi"
	"vouch/internal/server/api/promapi"
	"vouch/internal/server/api/ruleapi"
	"vouch/internal/server/api/teamapi"
	"vouch/internal/server/querylog"
	"vouch/internal/server/web"
	"vouch/internal/storage/filestore"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/store"
	"vouch/internal/wire/access"
)

// Config is what an API needs.
type Config struct {
	Node       dispatch.Node
	Clock      *clock.Clock
	Defaults   query.Options
	Timeout    time.Duration // of any read; a request may ask for less
	SlowQuery  time.Duration // from which on a query is logged
	Logger     *slog.Logger  // may be nil
	Registry   *prometheus.Registry
	Files      *filestore.Store
	Port       access.Port
	ReplyBytes int64                  // that clients have yet to read; zero for the most
	BodyBytes  int64                  // of one role's requests; likewise
	Flags      []string               // the tuning that servers take over when they join
	SeriesOf   func(team string) int  // that have not ended
	Founder    bool                   // this server did not join
	Founding   *shardlog.Founding     // takes the orders of `vouch init`
	Consent    func(format int) error // to finalizing an upgrade
	Witnessed  *atomic.Bool           // as in dispatch.Config
}

// An API is an http.Handler.
type API struct {
	Config
	http.Handler
	router *router
}

// New routes every endpoint.
func New(cfg Config) *API {
	call.LimitReplies(cfg.ReplyBytes)
	queryLog := querylog.New(cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)), cfg.SlowQuery)
	d := dispatch.New(dispatch.Config{Node: cfg.Node, Clock: cfg.Clock, Timeout: cfg.Timeout, QueryLog: queryLog, Witnessed: cfg.Witnessed}, cfg.Port, cfg.Registry)
	mux := &router{dispatcher: d, forTeams: map[string]bool{}}
	a := &API{Config: cfg, router: mux}
	promapi.Register(mux, d, cfg.Defaults, cfg.Registry)
	planapi.Register(mux, d)
	ruleapi.Register(mux, d)
	teamapi.Register(mux, d, cfg.SeriesOf)
	fleetapi.Register(mux, d, cfg.Defaults)
	clusterapi.Register(mux, d, clusterapi.Terms{Flags: cfg.Flags, Founder: cfg.Founder}, cfg.Founding, cfg.Consent)
	all := collectorapi.Register(mux, d, cfg.Port, cfg.Registry)
	a.Handler = guard(cfg.Port, cfg.BodyBytes, mux, all)
	for pattern, page := range web.Routes() {
		mux.Handle(pattern, page)
	}
	mux.Handle("GET /metrics", promhttp.HandlerFor(cfg.Registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux.Handle(filestore.PathPrefix, cfg.Files)
	mux.HandleFunc(store.PathPrefix, a.store)
	mux.HandleFunc(remoteraw.PathPrefix, a.rawReads)
	for _, path := range access.PushPaths {
		mux.Handle(path, call.Handle(func(*call.Call) error {
			return call.NotFound("this is a server, which takes no pushes; send them to a gateway (vouch collector)")
		}))
	}
	return a
}

// rawReads charges the parts of other servers' queries to the same memory as this server's own.
func (a *API) rawReads(w http.ResponseWriter, r *http.Request) {
	if b := a.Node.Backend(); b != nil {
		ctx, done := b.Engine.MeteredAtOnce(r.Context())
		defer done()
		r = r.WithContext(ctx)
	}
	a.store(w, r)
}

func (a *API) store(w http.ResponseWriter, r *http.Request) {
	if b := a.Node.Backend(); b != nil {
		b.Store.ServeHTTP(w, r)
	} else {
		call.Classify(call.ErrStarting).Send(call.New(w, r), nil)
	}
}
