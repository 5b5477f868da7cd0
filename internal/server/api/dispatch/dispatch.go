package dispatch

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/clock"
	"vouch/internal/server/api/call"
	"vouch/internal/server/querylog"
	"vouch/internal/wire/access"
	"vouch/internal/wire/refusal"
)

// LatencyBuckets are for the histograms of how long calls take.
var LatencyBuckets = prometheus.ExponentialBuckets(0.00025, 4, 9)

// Routes is where handlers are listed.
type Routes interface {
	http.Handler
	// Handle adds a route that refuses teams.
	Handle(pattern string, h http.Handler)
	// HandleForTeams adds one whose handler goes by the call's team in all that it reads, says and changes.
	HandleForTeams(pattern string, h http.Handler)
}

// Config is what every handler may go by.
type Config struct {
	Node     Node
	Clock    *clock.Clock
	Timeout  time.Duration // of any read; a request may ask for less
	QueryLog *querylog.Log
	// Witnessed, if not nil, is set once a collector has called, and any loss that its receipts show is named.
	Witnessed *atomic.Bool
}

// A Dispatcher serves calls on its Node, or passes them to a peer.
type Dispatcher struct {
	Config
	peers        http.RoundTripper
	failures     *prometheus.CounterVec
	teamRefusals *prometheus.CounterVec
	forwarded    prometheus.Counter
}

// New returns a Dispatcher that calls peers with the port's credentials.
func New(cfg Config, port access.Port, registry prometheus.Registerer) *Dispatcher {
	with := promauto.With(registry)
	return &Dispatcher{
		Config: cfg,
		peers:  port.Credentials.Transport(newPeerTransport()),
		failures: with.NewCounterVec(prometheus.CounterOpts{
			Name: "vouch_query_failures_total", Help: "Queries not answered, by reason of refusal or type of error.",
		}, []string{"reason"}),
		teamRefusals: with.NewCounterVec(prometheus.CounterOpts{
			Name: "vouch_team_refused_queries_total", Help: "Queries of a team that were refused, by reason. Its own limits give overloaded.",
		}, []string{"team", "reason"}),
		forwarded: with.NewCounter(prometheus.CounterOpts{
			Name: "vouch_forwarded_requests_total", Help: "Requests that a peer answered in this server's place.",
		}),
	}
}

// ChangeTimeout outlasts an election and the building of a large plan.
const ChangeTimeout = 30 * time.Second

// Here serves a read that only this server can answer, and whose reply may be large.
func (d *Dispatcher) Here(serve func(*call.Call) error) http.HandlerFunc {
	return call.Handle(func(c *call.Call) error {
		if b := d.Node.Backend(); b != nil {
			c.Metered, c.CloseMeter = b.Engine.Metered(c.R.Context())
			defer c.WorkDone()
		}
		return serve(c)
	})
}

// Anywhere serves a read. It goes to a peer if this server is not ready, or turns out to be
// unavailable.
func (d *Dispatcher) Anywhere(serve func(context.Context, *call.Call, *Backend) error) http.HandlerFunc {
	return call.Handle(func(c *call.Call) error {
		ctx, cancel := context.WithTimeout(c.R.Context(), d.Timeout)
		defer cancel()
		p := c.Params()
		c.Unconfirmed = p.AllowsUnconfirmed()
		if !c.Unconfirmed && p.Has("unconfirmed") && p.Err != nil {
			return p.Err
		}
		early := !d.Node.Ready()
		if early && d.Forward(ctx, c) {
			return nil
		}
		b := d.Node.Backend()
		if b == nil {
			return d.Explain(call.ErrStarting)
		}
		c.Metered, c.CloseMeter = b.Engine.Metered(d.Allowing(ctx, c))
		defer c.WorkDone()
		err := serve(c.Metered, c, b)
		if err != nil && !early && call.Classify(err).Refused == refusal.Unavailable && d.Forward(ctx, c) {
			return nil
		}
		return d.Explain(err)
	})
}

// Once serves a change, here or at a peer but never at both: an attempt that seemed to fail could
// still take effect, after the client has been told of success and has made its next change.
func (d *Dispatcher) Once(serve func(context.Context, *call.Call, *Backend) error) http.HandlerFunc {
	return d.OnceEvenIfHalted(UnlessHalted(serve))
}

// OnceEvenIfHalted is Once for a change to the cluster itself, such as to its members, which no restore carries over.
func (d *Dispatcher) OnceEvenIfHalted(serve func(context.Context, *call.Call, *Backend) error) http.HandlerFunc {
	return call.Handle(func(c *call.Call) error {
		ctx, err := c.BeginChange()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, ChangeTimeout)
		defer cancel()
		if peers := d.peersFor(c); len(peers) > 0 && !d.Node.Ready() {
			if d.forwardTo(ctx, c, peers[0], false) {
				return nil
			}
			return refusal.New(refusal.Unavailable, "%s did not confirm the change; send it again", peers[0].URL)
		}
		if b := d.Node.Backend(); b != nil {
			ctx, done := b.Engine.MeteredAtOnce(ctx)
			defer done()
			return d.Explain(serve(ctx, c, b))
		}
		return d.Explain(call.ErrStarting)
	})
}
