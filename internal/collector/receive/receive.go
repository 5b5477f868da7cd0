// Package receive takes pushes by remote write and OTLP, and forwards them as one batch per producer.
//
// It keeps no samples: a push is acknowledged only by its shards' verdicts, and on any doubt the
// sender is told to send it again. So any gateway may take any push, and none needs a disk.
package receive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"vouch/internal/clock"
	"vouch/internal/collector/sublist"
	"vouch/internal/sched/share"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

const (
	maxBodyBytes     = 32 << 20
	maxInflatedBytes = 32 << 20
	bodyTimeout      = 30 * time.Second

	// memoryBudget bounds the pushes that wait for a decoder or for their verdicts. Each counts as its
	// compressed body, its batches, and pushOverhead for its goroutine and connection.
	memoryBudget = 256 << 20
	pushOverhead = 24 << 10
)

// A Cluster takes batches. See uplink.Uplink.
type Cluster interface {
	Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error)
	ProducerLabel() string
	Founded() (format int)
	HeldUp(holdup.Sender)
	Clock() *clock.Clock
}

// A protocol is one way of pushing.
type protocol struct {
	decode func(p *push, body []byte) error
	// report, if set, adds to the headers of a reply.
	report func(http.Header, counts)
	// countsExemplars makes one that is left out an error. Only a sender that is told what was written knows then that its samples are saved.
	countsExemplars bool
	// countsPoints has a push that is saved in part say how many of its points were not.
	countsPoints bool
}

var (
	errBusy     = errorf(http.StatusTooManyRequests, "too many pushes are waiting for the cluster; send again later")
	errTooLarge = errorf(http.StatusRequestEntityTooLarge, "nothing was taken: the push is too large; send fewer samples at a time")
	errNotReady = errors.New("the cluster has not been reached yet; send again later")
)

type receiver struct {
	cluster     Cluster
	settings    Settings
	memory      *share.Uploads
	decoders    *decoders
	intervals   jobIntervals
	seriesLists *seriesLists
	library     sublist.Library
	strangers   strangers
	shapes      knownShapes
	backlogs    backlogs
	convoys     convoys
	balance     balance
	teams       knownTeams
	forbidden   forbiddenPushes
	waiting     waitingPushes
	crowd       share.Crowd // of the hosts that push with tokens of their own
	tooBusyFor  share.Crowd // of the hosts in the write token's pushes that the cluster was too busy for
	started     time.Time
}

// Handler serves the paths of pushes. Series that differ only in the replica label
// are saved as one, without it.
func Handler(cluster Cluster, settings Settings) http.Handler {
	return newReceiver(cluster, settings, memoryBudget).routes()
}

func newReceiver(cluster Cluster, settings Settings, memory int64) *receiver {
	return &receiver{
		cluster:     cluster,
		started:     time.Now(),
		memory:      &share.Uploads{Room: share.Room{Bytes: memory}},
		decoders:    newDecoders(),
		settings:    settings,
		seriesLists: newSeriesLists(),
		backlogs:    backlogs{maxBytes: int(memory / 2)},
		convoys:     convoys{cluster: cluster},
	}
}

func (r *receiver) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+RemoteWritePath, r.endpoint(remoteWrite))
	mux.Handle("POST "+OTLPPath, r.endpoint(otlp))
	mux.Handle("POST "+PrometheusOTLPPath, r.endpoint(otlp))
	return mux
}

func (r *receiver) endpoint(negotiate func(http.Header) (protocol, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		proto, err := negotiate(req.Header)
		if err != nil {
			reply(w, req, err)
			return
		}
		held := r.reserve(w, req)
		defer held.Release()
		var saved counts
		ctx := withOrigin(req)
		r.noteServed(ctx, nil)
		body, err := readBody(w, req, &held)
		if err == nil {
			saved, err = r.forward(ctx, proto, body, &held)
		}
		if !isByOTLP(req) { // That is read in place, and not only inflated.
			defer reuseBody(body)
		}
		switch {
		case errors.Is(err, errTooLarge):
			known, _ := errors.AsType[oversizedError](err)
			err = r.nameOversized(ctx, known.producers)
		case errors.Is(err, errBusy):
			overload := r.crowdedOut(req, body != nil)
			r.heldUp(ctx, 0, overload)
			if overload {
				r.backlogs.sent(r.cluster.Clock().Now().UnixMilli(), 0, true)
			}
		}
		isChosen := err == nil && r.balance.letsGo(req.RemoteAddr, saved.floats+saved.histograms, time.Now())
		if isChosen && r.letGo(ctx) {
			w.Header().Set("Connection", "close")
		}
		if proto.report != nil {
			proto.report(w.Header(), saved)
		}
		reply(w, req, err)
	}
}

// A reservation is one push's share of the memory budget.
type reservation struct{ *share.Upload }

func (r *reservation) grow(bytes int) error {
	if !r.Grow(bytes) {
		return errBusy
	}
	return nil
}

func (r *receiver) reserve(w http.ResponseWriter, req *http.Request) reservation {
	return reservation{r.memory.Begin(share.Source{Sender: access.GrantOf(req.Context()).Producer,
		Body: http.MaxBytesReader(w, req.Body, maxBodyBytes), Length: req.ContentLength, Copies: 1,
		Abort: func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) }})}
}

func readBody(w http.ResponseWriter, req *http.Request, held *reservation) ([]byte, error) {
	if req.ContentLength > maxBodyBytes {
		return nil, errTooLarge
	}
	// A sender that stalls must not keep its reservation. Only test recorders have no deadlines.
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout))
	if err := held.grow(pushOverhead); err != nil {
		return nil, err
	}
	body, err := readReusable(held, req.ContentLength)
	switch over, _ := errors.AsType[*http.MaxBytesError](err); {
	case over != nil:
		return nil, errTooLarge
	case errors.Is(err, share.ErrNoRoom):
		w.Header().Set("Connection", "close")
		return nil, errBusy
	case err != nil:
		return nil, fmt.Errorf("cannot read the push; send it again: %w", err)
	}
	_ = control.SetReadDeadline(time.Time{})
	return body, nil
}

// crowdedOut reports whether a push for which there was no room shows that others are being refused too. Answers then wait for
// its sender's hosts. So a few hosts do not count for long, nor at all a push that has only made way among uploads that stall.
func (r *receiver) crowdedOut(req *http.Request, arrived bool) bool {
	grant := access.GrantOf(req.Context())
	full := arrived || r.memory.Used()-r.memory.Arriving() > r.memory.Bytes/4
	return full && (grant.Has(access.Write) || r.crowd.Refuse(grant.Producer, time.Since(r.started)))
}
