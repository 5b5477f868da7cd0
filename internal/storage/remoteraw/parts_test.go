package remoteraw_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/share"
	"vouch/internal/storage/remoteraw"
	"vouch/tools/testkit"
)

// An interrupted reply has something else happen before each write.
type interrupted struct {
	http.ResponseWriter
	by func()
}

func (w interrupted) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w interrupted) Write(p []byte) (int, error) {
	w.by()
	return w.ResponseWriter.Write(p)
}

func TestThePartsOfAQueryFitARoomThatHoldsItsSelector(t *testing.T) {
	rig, _ := newShard(t)
	s, hosts := rig.Shards[0], labels.MustNewMatcher(labels.MatchRegexp, "instance", strings.Repeat("host|", 10_000)+"h0")
	room := share.Room{Bytes: engine.CompileCost(len(hosts.Value)).Bytes * 3 / 2}
	handler := remoteraw.NewHandler(holding(s), exact.Config{Slots: 4}, nil)
	var client atomic.Pointer[remoteraw.Client]
	part := func(shard int) error {
		_, err := dump(t.Context(), client.Load().At(shard, s.Position(), end), nil, hosts)
		return err
	}
	var begun atomic.Bool
	second := make(chan error, 1)
	client.Store(clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := &meter.Context{Context: r.Context(), Meter: meter.Meter{Room: &room, Limit: meter.DefaultLimit}}
		defer ctx.Meter.Close()
		handler.ServeHTTP(interrupted{w, func() {
			if !begun.Swap(true) {
				second <- part(1)
			}
		}}, r.WithContext(ctx))
	})))
	if err := part(0); err != nil {
		t.Fatal(err)
	}
	testkit.KnownIssue(t, "a-query-is-refused-by-its-own-parts", <-second)
}
