// Package api is a server's one HTTP port: the Prometheus read API with certificates, plans,
// the fleet, health, and the routes that collectors use. It holds no state of its own.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"vouch/internal/clock"
	"vouch/internal/log/shardlog"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/server/querylog"
	"vouch/internal/server/web"
	"vouch/internal/storage/filestore"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/store"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/holdup"
	"vouch/internal/wire/refusal"
)

// changeTimeout outlasts an election and the building of a large plan.
const changeTimeout = 30 * time.Second

// A Node is the server that the API speaks for.
type Node interface {
	// Backend is nil while the server is starting.
	Backend() *Backend
	// Ready is false while a peer would answer better.
	Ready() bool
	// Peers lists the other servers that are ready, in a random order.
	Peers() []Peer
	Status() apiv1.Status
}

// A Backend is the parts of a server that has started.
type Backend struct {
	Engine  *query.Engine
	Control *control.Control
	Store   *store.Store
	Log     *shardlog.Log
	Keepers shardlog.StateMachines
	Ruler   *ruler.Ruler
	Clock   *clock.Clock
	HoldUps holdup.Set
}

// Config is what an API needs.
type Config struct {
	Node       Node
	Clock      *clock.Clock
	Defaults   query.Options
	Timeout    time.Duration // of any read; a request may ask for less
	SlowQuery  time.Duration // from which on a query is logged
	Logger     *slog.Logger  // may be nil
	Registry   *prometheus.Registry
	Files      *filestore.Store
	Port       access.Port
	ReplyBytes int64                 // that clients have yet to read; zero for the most
	BodyBytes  int64                 // of one role's requests; likewise
	Flags      []string              // the tuning that servers take over when they join
	SeriesOf   func(team string) int // that have not ended
	Founder    bool                  // this server did not join
}

// An API is an http.Handler.
type API struct {
	Config
	http.Handler
	router       *router
	queryLog     *querylog.Log
	teamLimiter  team.Limiter
	metrics      metrics
	scrapeErrors scrapeErrors
	peers        http.RoundTripper
}

// New routes every endpoint.
func New(cfg Config) *API {
	outgoing.resize(int(min(cmp.Or(cfg.ReplyBytes, outboxBytes), outboxBytes)))
	mux := &router{forTeams: map[string]bool{}}
	a := &API{Config: cfg, router: mux, metrics: newMetrics(cfg.Registry), peers: cfg.Port.Credentials.Transport(newPeerTransport())}
	a.teamLimiter.Cores = runtime.GOMAXPROCS(0)
	a.queryLog = querylog.New(cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)), cfg.SlowQuery)
	a.Handler = guard(cfg.Port, min(cmp.Or(cfg.BodyBytes, bodyRoom), bodyRoom), mux, a.forOwnCluster(mux))
	for path, h := range map[string]http.HandlerFunc{
		"query":               a.queries(instantGrid),
		"query_range":         a.queries(rangeGrid),
		"series":              a.anywhere(series),
		"labels":              a.anywhere(labelNames),
		"label/{name}/values": a.anywhere(labelValues),
		"format_query":        a.anywhere(formatQuery),
		"query_exemplars":     a.anywhere(queryExemplars),
	} {
		a.handleForTeams("GET /api/v1/"+path, h)
		a.handleForTeams("POST /api/v1/"+path, h)
	}
	a.handleForTeams("POST /api/v1/read", a.anywhere(remoteRead))
	a.handleForTeams("GET /api/v1/status/cardinality", a.anywhere(a.cardinality))
	a.handleForTeams("GET /api/v1/metadata", a.anywhere(metadata))
	a.handleForTeams("GET /api/v1/status/config", a.anywhere(statusConfig))
	a.handleForTeams("GET /api/v1/status/flags", a.anywhere(a.statusFlags))
	a.handleForTeams("GET /api/v1/status/tsdb", a.anywhere(a.statusTSDB))
	a.handleForTeams("GET /api/v1/status/buildinfo", handle(buildInfo))
	for _, method := range []string{"POST", "PUT"} {
		mux.Handle(method+" /api/v1/admin/tsdb/delete_series", a.once(a.deleteSeries))
		mux.Handle(method+" /api/v1/admin/tsdb/clean_tombstones", handle(func(*call) error {
			return notFound("there is nothing to ask for: servers free the disk of deleted samples by themselves, in the background")
		}))
	}

	a.handleForTeams("GET /api/v1/plan", a.anywhere(rollout))
	a.handleForTeams("POST /api/v1/plan/explain", a.anywhere(explain))
	mux.Handle("GET /api/v1/plan/definitions", a.anywhere(costliest))
	mux.Handle("GET /api/v1/plan/fallbacks", a.here(a.fallbacks))
	mux.Handle("GET /api/v1/plan/learned", a.anywhere(listLearned))
	mux.Handle("DELETE /api/v1/plan/learned/{id}", a.once(dropLearned))
	a.handleForTeams("GET /api/v1/plan/basis", a.anywhere(planBasis))
	a.handleForTeams("GET /api/v1/plan/sets", a.anywhere(listSets))
	a.handleForTeams("GET /api/v1/plan/sets/{name}", a.anywhere(getSet))
	a.handleForTeams("PUT /api/v1/plan/sets/{name}", a.once(putSet))
	a.handleForTeams("DELETE /api/v1/plan/sets/{name}", a.once(deleteSet))

	a.handleForTeams("GET /api/v1/rules", a.anywhere(listRules))
	a.handleForTeams("GET /api/v1/alerts", a.anywhere(listAlerts))
	a.handleForTeams("GET /api/v1/alerts/overview", a.anywhere(alertsOverview))
	mux.Handle("GET /api/v1/alerts/corrections", a.anywhere(withLedger(listCorrections)))
	a.handleForTeams("GET /api/v1/rules/basis", a.anywhere(withLedger(rulesBasis)))
	a.handleForTeams("GET /api/v1/rules/files", a.anywhere(withLedger(listRuleFiles)))
	a.handleForTeams("POST /api/v1/rules/diff", a.anywhere(diffRuleFiles))
	a.handleForTeams("POST /api/v1/rules/files", a.once(putRuleFiles))
	a.handleForTeams("PUT /api/v1/rules/files/{name}", a.once(putRuleFile))
	a.handleForTeams("DELETE /api/v1/rules/files/{name}", a.once(deleteRuleFile))
	mux.Handle("POST /-/reload", handle(a.reloadRules))

	a.handleForTeams("GET /api/v1/teams", a.anywhere(a.listTeams))
	mux.Handle("PUT /api/v1/teams/{name}", a.once(putTeam))
	mux.Handle("DELETE /api/v1/teams/{name}", a.once(deleteTeam))
	mux.Handle("GET "+apiv1.TeamsPath, handle(a.teamsForGateway))
	a.handleForTeams("GET /api/v1/usage", a.anywhere(a.usage))
	a.handleForTeams("GET /api/v1/drops/effect", a.anywhere(a.dropEffect))
	mux.Handle("GET /api/v1/drops", a.anywhere(listDrops))
	mux.Handle("PUT /api/v1/drops", a.once(putDrop))
	mux.Handle("DELETE /api/v1/drops", a.once(deleteDrop))
	a.handleForTeams("GET /api/v1/queries", a.here(a.listQueries))
	mux.Handle("GET "+ownQueriesPath, handle(a.ownQueries))
	mux.Handle("GET "+recentQueriesPath, handle(a.recentQueries))

	a.handleForTeams("GET /api/v1/targets", a.anywhere(a.targets))
	mux.Handle("GET "+ownScrapeErrorsPath, a.here(a.ownScrapeErrors))
	mux.Handle("POST "+apiv1.ScrapeErrorsPath, handle(a.hearScrapeErrors))
	a.handleForTeams("GET /api/v1/fleet", a.anywhere(fleet))
	a.handleForTeams("GET /api/v1/fleet/overview", a.anywhere(fleetOverview))
	mux.Handle("POST /api/v1/producers/retire", a.once(retire))
	mux.Handle("GET /api/v1/status/cluster", handle(a.status))
	mux.Handle("GET /api/v1/status/servers", handle(a.serverStatuses))
	mux.Handle("GET /api/v1/status/fallbacks", a.here(a.ownFallbacks))

	for pattern, page := range web.Routes() {
		mux.Handle(pattern, page)
	}

	mux.Handle("POST /api/v1/servers/{name}/drain", a.once(a.drain))
	mux.Handle("DELETE /api/v1/servers/{name}", a.once(a.remove))
	mux.Handle("POST /api/v1/recover", handle(a.recover))
	mux.Handle(backupRoute, handle(a.backup))
	mux.Handle("GET "+JoinPath, handle(a.joinTerms))
	mux.Handle("POST "+JoinPath, a.once(a.join))

	mux.Handle("POST /internal/v1/batches", handle(a.batches))
	mux.Handle("POST "+holdup.Path, handle(a.holdUps))
	mux.Handle("GET /internal/v1/plan", handle(a.producerPlan))
	mux.Handle("GET /internal/v1/cluster", handle(a.directory))

	mux.Handle("GET /-/healthy", handle(healthy))
	mux.Handle("GET /-/ready", handle(a.ready))
	mux.Handle("GET /metrics", promhttp.HandlerFor(cfg.Registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux.Handle(filestore.PathPrefix, cfg.Files)
	mux.HandleFunc(store.PathPrefix, a.store)
	mux.HandleFunc(remoteraw.PathPrefix, a.store)

	for _, path := range []string{"/api/v1/write", "/v1/metrics"} {
		mux.Handle(path, handle(func(*call) error {
			return notFound("this is a server, which takes no pushes; send them to a gateway (vouch collector)")
		}))
	}
	return a
}

// handle replies with the error of a handler that has not replied itself.
func handle(serve func(*call) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{w: w, r: r}
		err := c.readBody()
		if err == nil {
			err = serve(c)
		}
		if err != nil {
			classify(err).send(c, nil)
		}
	}
}

// here serves a read that only this server can answer, and whose reply may be large.
func (a *API) here(serve func(*call) error) http.HandlerFunc {
	return handle(func(c *call) error {
		if b := a.Node.Backend(); b != nil {
			c.metered, c.closeMeter = b.Engine.Metered(c.r.Context())
			defer c.workDone()
		}
		return serve(c)
	})
}

// anywhere serves a read. It goes to a peer if this server is not ready, or turns out to be
// unavailable.
func (a *API) anywhere(serve func(context.Context, *call, *Backend) error) http.HandlerFunc {
	return handle(func(c *call) error {
		ctx, cancel := context.WithTimeout(c.r.Context(), a.Timeout)
		defer cancel()
		p := c.params()
		if c.unconfirmed = p.allowsUnconfirmed(); !c.unconfirmed && p.Has("unconfirmed") && p.err != nil {
			return p.err
		}
		early := !a.Node.Ready()
		if early && a.forward(ctx, c) {
			return nil
		}
		b := a.Node.Backend()
		if b == nil {
			return a.explain(errStarting)
		}
		c.metered, c.closeMeter = b.Engine.Metered(a.allowing(ctx, c))
		defer c.workDone()
		err := serve(c.metered, c, b)
		if err != nil && !early && classify(err).refused == refusal.Unavailable && a.forward(ctx, c) {
			return nil
		}
		return a.explain(err)
	})
}

// once serves a change, here or at a peer but never at both: an attempt that seemed to fail could
// still take effect, after the client has been told of success and has made its next change.
func (a *API) once(serve func(context.Context, *call, *Backend) error) http.HandlerFunc {
	return handle(func(c *call) error {
		ctx, err := c.beginChange()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		if peers := a.peersFor(c); len(peers) > 0 && !a.Node.Ready() {
			if a.forwardTo(ctx, c, peers[0], false) {
				return nil
			}
			return refusal.New(refusal.Unavailable, "%s did not confirm the change; send it again", peers[0].URL)
		}
		if b := a.Node.Backend(); b != nil {
			return a.explain(serve(ctx, c, b))
		}
		return a.explain(errStarting)
	})
}

func (c *call) beginChange() (context.Context, error) {
	ctx, err := access.BeginChange(c.r)
	if err != nil {
		return nil, refusal.New(refusal.Unavailable, "nothing was changed, as %v; send it again", err)
	}
	return c.withBasis(ctx)
}

func (a *API) store(w http.ResponseWriter, r *http.Request) {
	if b := a.Node.Backend(); b != nil {
		b.Store.ServeHTTP(w, r)
	} else {
		classify(errStarting).send(&call{w: w, r: r}, nil)
	}
}
