package receive

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/pushtest"
	"vouch/internal/collector/shardtest"
	"vouch/internal/wire/batch"
)

// A gateway is a receiver in front of a real shard.
type gateway struct {
	*testing.T
	cluster *shardtest.Cluster
	handler http.Handler
	now     int64
}

func newGateway(t *testing.T) *gateway {
	cluster := shardtest.New(t, "instance")
	return &gateway{t, cluster, Handler(cluster, defaults), time.Now().UnixMilli()}
}

// post takes headers as names and values, and checks the status and that the reply has some text in it.
func (g *gateway) post(path string, body []byte, status int, text string, headers ...string) http.Header {
	g.Helper()
	req, w := httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)), httptest.NewRecorder()
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	g.handler.ServeHTTP(w, req)
	if w.Code != status || !strings.Contains(w.Body.String(), text) {
		g.Fatalf("got %d %q, want %d with %q", w.Code, w.Body, status, text)
	}
	return w.Header()
}

func (g *gateway) write(status int, text string, series ...prompb.TimeSeries) http.Header {
	g.Helper()
	return g.post("/api/v1/write", compress(&prompb.WriteRequest{Timeseries: series}), status, text)
}

var compress = pushtest.Compress

func sample(t int64, v float64, labels ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: t, Value: v}}}
	for pair := range slices.Chunk(labels, 2) {
		s.Labels = append(s.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
	}
	return s
}

// expect takes each saved series as its labels and its values. A histogram's value is h and its count.
func (g *gateway) expect(want ...string) {
	g.Helper()
	var got []string
	for line, s := range g.cluster.Saved() {
		for _, p := range s.Floats {
			line += fmt.Sprint(" ", p.F)
		}
		for _, p := range s.Histograms {
			line += fmt.Sprint(" h", p.H.Count)
		}
		got = append(got, line)
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		g.Fatalf("saved:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func (g *gateway) expectMetadata(want batch.Metadata) {
	g.Helper()
	if !slices.ContainsFunc(g.cluster.Admitted(), func(a shardtest.Admission) bool { return slices.Contains(a.Metadata, want) }) {
		g.Errorf("no batch has the metadata %v", want)
	}
}

var defaults = Settings{ReplicaLabels: DefaultReplicaLabels}
