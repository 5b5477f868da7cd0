package receive

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

func TestOneTextThatManyProducersShareIsNotCopiedWithoutBound(t *testing.T) {
	g := newGateway(t)
	push := &writev2.Request{Symbols: []string{"", "__name__", "x", "instance", strings.Repeat("words ", 5000)}}
	for i := range uint32(8000) {
		push.Symbols = append(push.Symbols, fmt.Sprint("h:", i))
		push.Timeseries = append(push.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, 2, 3, 5 + i},
			Samples: []writev2.Sample{{Timestamp: g.now}}, Metadata: writev2.Metadata{HelpRef: 4}})
	}
	described := 0
	g.handler = Handler(clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
		var b batch.Batch
		for _, e := range encoded {
			if b.Decode(e) == nil && len(b.Metadata) > 0 {
				described += len(b.Metadata[0].Help)
			}
		}
		return slices.Repeat([]batch.Verdict{{Outcome: batch.Saved}}, len(encoded)), nil
	}), defaults)
	g.post("/api/v1/write", compress(push), http.StatusNoContent, "", "Content-Type", contentType2)
	if described == 0 || described > 9<<20 {
		t.Errorf("its batches have %d KiB of descriptions", described>>10)
	}
}

// A countingCluster counts how often it is told that senders were turned away.
type countingCluster struct {
	Cluster
	turnedAway atomic.Int32
}

func (c *countingCluster) HeldUp(s holdup.Sender) {
	if s.Awaited {
		c.turnedAway.Add(1)
	}
}

func TestIdleUploadsNeitherKeepOutAPushNorPauseAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &countingCluster{Cluster: clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
			return slices.Repeat([]batch.Verdict{{Outcome: batch.Saved}}, len(encoded)), nil
		})}
		g := &gateway{T: t, handler: Handler(cluster, defaults)}
		for _, sent := range []int{0, 1, 1 << 20} {
			for range 20 {
				body, sender := io.Pipe()
				defer sender.Close()
				r := httptest.NewRequest(http.MethodPost, "/api/v1/write", body)
				r.ContentLength = maxBodyBytes
				go func() { defer body.Close(); g.handler.ServeHTTP(httptest.NewRecorder(), r) }()
				sender.Write(make([]byte, sent))
				synctest.Wait()
			}
		}
		g.write(http.StatusNoContent, "", sample(1, 1, "__name__", "x"))
		if n := cluster.turnedAway.Load(); n > 0 {
			t.Errorf("the cluster was told of %d refusals", n)
		}
	})
}

func TestAHostsRefusedPushDoesNotPauseAbsence(t *testing.T) {
	for role, want := range map[access.Role]int32{access.Host: 0, access.Write: 1} {
		cluster := &countingCluster{Cluster: clusterFunc(nil)}
		body := compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sample(1, 1, "__name__", "x", "instance", "a")}})
		r, w := httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(body)), httptest.NewRecorder()
		noRoomForBatches := int64(2 * (pushOverhead + len(body)))
		newReceiver(cluster, defaults, noRoomForBatches).routes().ServeHTTP(w, access.WithGrant(r, access.Grant{Role: role, Producer: "a"}))
		if n := cluster.turnedAway.Load(); w.Code != http.StatusServiceUnavailable || n != want {
			t.Errorf("a %s token got %d, and the cluster was told of %d refusals", role, w.Code, n)
		}
	}
}

// reportsOverload repeats some pushes for five minutes, to a cluster that is too busy for every host called heavy.
// It reports whether the gateway then says that it is turning senders away.
func reportsOverload(t *testing.T, role access.Role, pushes ...[]string) bool {
	cluster := &countingCluster{Cluster: clusterFunc(func(encoded [][]byte) (verdicts []batch.Verdict, _ error) {
		for _, e := range encoded {
			outcome := batch.Saved
			if producer, _ := batch.ProducerOf(e); strings.HasPrefix(producer, "heavy") {
				outcome = batch.Busy
			}
			verdicts = append(verdicts, batch.Verdict{Outcome: outcome})
		}
		return verdicts, nil
	})}
	synctest.Test(t, func(*testing.T) {
		gateway := Handler(cluster, defaults)
		for range 100 {
			cluster.turnedAway.Store(0)
			for _, producers := range pushes {
				var push prompb.WriteRequest
				for _, producer := range producers {
					push.Timeseries = append(push.Timeseries, sample(1, 1, "__name__", "x", "instance", producer))
				}
				r := httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(compress(&push)))
				gateway.ServeHTTP(httptest.NewRecorder(), access.WithGrant(r, access.Grant{Role: role, Producer: producers[0]}))
			}
			time.Sleep(3 * time.Second)
		}
	})
	return cluster.turnedAway.Load() > 0
}

// Prometheus sends nothing else until a push has been taken, so its other hosts fall silent, in whichever shards they are.
func TestAGatewaySaysThatHostsWaitBehindTheFewThatTheClusterRefuses(t *testing.T) {
	f := func(want bool, role access.Role, pushes ...[]string) {
		t.Helper()
		if got := reportsOverload(t, role, pushes...); got != want {
			t.Errorf("%v from a %s token pass for an overload: %t", pushes, role, got)
		}
	}
	f(true, access.Write, []string{"heavy-1"}, []string{"heavy-2"})
	f(true, access.Write, []string{"light", "heavy"})
	f(false, access.Write, []string{"heavy:1", "heavy:2"}, []string{"light-1", "light-2"})
	f(false, access.Host, []string{"heavy-1"}, []string{"heavy-2"})
}

type watchedCluster struct {
	Cluster
	held *holdup.Set
}

func (c watchedCluster) HeldUp(s holdup.Sender) { c.held.Note(s) }

func TestAGatewaySaysThatHostsWaitBehindOneThatFillsEveryRefusedPush(t *testing.T) {
	f := func(takes time.Duration, outcome batch.Outcome, status, want int) {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			var held holdup.Set
			g.handler = Handler(watchedCluster{clusterFunc(func([][]byte) ([]batch.Verdict, error) {
				time.Sleep(takes)
				return []batch.Verdict{{Outcome: outcome}}, nil
			}), &held}, defaults)
			g.write(status, "", sample(g.now, 1, "__name__", "x", "instance", "heavy"))
			got := slices.Collect(held.List().All)
			if len(got) != want || want > 0 && (got[0].Origin == 0 || int64(got[0].StuckAt) != g.now/1000) {
				t.Errorf("after %s and outcome %d, the cluster is told of %v", takes, outcome, got)
			}
		})
	}
	f(0, batch.Busy, http.StatusServiceUnavailable, 1)
	f(0, batch.Unknown, http.StatusServiceUnavailable, 1)
	f(time.Minute, batch.Saved, http.StatusNoContent, 1)
	f(time.Second, batch.Saved, http.StatusNoContent, 0)
	f(0, batch.Invalid, http.StatusBadRequest, 0)
}

func TestAGatewayThatRefusesSeveralHostsTokensSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &countingCluster{Cluster: clusterFunc(nil)}
		body := compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sample(1, 1, "__name__", "x", "instance", "a")}})
		full := newReceiver(cluster, defaults, 4*pushOverhead)
		others := full.memory.Claim()
		others.Grow(2 * pushOverhead)
		for i, host := range []string{"a", "a", "b"} {
			r := httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(body))
			full.routes().ServeHTTP(httptest.NewRecorder(), access.WithGrant(r, access.Grant{Role: access.Host, Producer: host}))
			if n := cluster.turnedAway.Load(); n != int32(i/2) {
				t.Errorf("after %d refusals, the cluster was told of %d", i+1, n)
			}
		}
	})
}
