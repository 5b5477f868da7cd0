package remoteraw_test

import (
	"cmp"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
	room := share.Room{Bytes: engine.CompileCost(len(hosts.Value)).Bytes * 4}
	handler := remoteraw.NewHandler(holding(s), exact.Config{Slots: 64}, nil)
	var client atomic.Pointer[remoteraw.Client]
	part := func(shard int) error {
		_, err := dump(t.Context(), client.Load().At(shard, s.Position(), end), nil, hosts)
		return err
	}
	const shards = 6
	var toCome atomic.Int32
	failures := make(chan error, shards)
	next := func() {
		if shard := toCome.Add(-1); shard > 0 {
			failures <- part(int(shard))
		}
	}
	client.Store(clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := &meter.Context{Context: r.Context(), Meter: meter.Meter{Room: &room, Limit: meter.DefaultLimit}}
		defer ctx.Meter.Close()
		handler.ServeHTTP(interrupted{w, sync.OnceFunc(next)}, r.WithContext(ctx))
	})))
	if err := part(0); err != nil {
		t.Fatalf("one part alone: %v", err)
	}
	toCome.Store(shards)
	refused := part(0)
	for len(failures) > 0 {
		refused = cmp.Or(refused, <-failures)
	}
	if refused != nil {
		t.Error(refused)
	}
	testkit.Within(time.Minute)(t, "the room is given back", func() bool { return room.Used() == 0 })
}
