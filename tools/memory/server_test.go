package memory_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/tools/harness"
)

func TestMain(m *testing.M) {
	os.Setenv("GODEBUG", "gcstoptheworld=1") // Or a server's collections would take all that is allocated meanwhile for live.
	harness.Main(m)
}

const step = 15_000

// A server is a real one, alone in its cluster.
type server struct {
	*harness.Cluster
	t       *testing.T
	rng     *rand.Rand
	viewers int
	gateway string // for the feeder, which goes on during a restart
}

func start(t *testing.T, memory string) *server {
	c := harness.Up(t, "--nodes", "1", "--memory", memory)
	return &server{Cluster: c, gateway: c.Push[0], t: t, rng: rand.New(rand.NewPCG(1, 2))}
}

// A fleet has hosts h0, h1 and so on. Each has up, and x for each of the pods p0, p1 and so on.
type fleet struct {
	hosts, pods int
	scrapes     int64 // of history
	buckets     int   // if x is a native histogram
	dark        int   // the first so many hosts have missed the last 12 scrapes
}

// push sends some hosts' scrapes, which are numbered by their time. They may come at an offset.
func (s *server) push(f fleet, firstHost, hosts int, from, to, offset int64) error {
	var write prompb.WriteRequest
	for h := firstHost; h < firstHost+hosts; h++ {
		for p := -1; p < f.pods; p++ {
			l := labels.FromStrings("__name__", "x", "job", "j", "instance", fmt.Sprint("h", h), "pod", fmt.Sprint("p", p))
			if p < 0 {
				l = labels.FromStrings("__name__", "up", "job", "j", "instance", fmt.Sprint("h", h))
			}
			series := prompb.TimeSeries{Labels: prompb.FromLabels(l, nil)}
			for k := from; k <= to; k++ {
				switch t := k*step + offset; {
				case p < 0:
					series.Samples = append(series.Samples, prompb.Sample{Timestamp: t, Value: 1})
				case f.buckets == 0:
					series.Samples = append(series.Samples, prompb.Sample{Timestamp: t, Value: float64(k%1000) + float64(h*p)/7})
				default:
					series.Histograms = append(series.Histograms, prompb.Histogram{Timestamp: t, Schema: 3, Sum: 1, ResetHint: prompb.Histogram_GAUGE,
						Count: &prompb.Histogram_CountInt{CountInt: uint64(f.buckets)}, ZeroCount: &prompb.Histogram_ZeroCountInt{},
						PositiveSpans: []prompb.BucketSpan{{Length: uint32(f.buckets)}}, PositiveDeltas: append([]int64{1}, make([]int64, f.buckets-1)...)})
				}
			}
			write.Timeseries = append(write.Timeseries, series)
		}
	}
	body, err := write.Marshal()
	if err != nil {
		return err
	}
	return s.send(http.MethodPost, s.gateway+"/api/v1/write", snappy.Encode(nil, body), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
}

func (s *server) send(method, url string, body []byte, headers ...string) error {
	reply, err := harness.Do(s.t.Context(), method, url, body, headers...)
	if err == nil && reply.StatusCode/100 != 2 {
		err = fmt.Errorf("HTTP %d: %.500s", reply.StatusCode, reply.Text)
	}
	return err
}

// feed pushes a fleet's history, and its scrapes until the test ends.
func (s *server) feed(f fleet) {
	last := time.Now().UnixMilli() / step
	each := max(1, 40_000/int64(f.hosts*(f.pods+1)*max(1, f.buckets/10))) // A shard keeps its scratch for a larger push for a while.
	for from := last - f.scrapes; from <= last; from += each {
		to := min(from+each-1, last)
		harness.Eventually(s.t, func() error { return s.push(f, f.dark, f.hosts-f.dark, from, to, 0) })
		if f.dark > 0 && from <= last-12 {
			harness.Eventually(s.t, func() error { return s.push(f, 0, f.dark, from, min(to, last-12), 0) })
		}
	}
	s.keepUp(1, func(int) {
		time.Sleep(100 * time.Millisecond)
		if now := time.Now().UnixMilli() / step; now > last && s.push(f, f.dark, f.hosts-f.dark, last+1, now, 0) == nil {
			last = now
		}
	})
	harness.Eventually(s.t, func() error { return s.graph("count(up)", 1, "source", "exact") })
}

// keepUp has so many clients repeat something until the test ends.
func (s *server) keepUp(clients int, do func(client int)) {
	for i := range clients {
		done := make(chan struct{})
		s.t.Cleanup(func() { <-done })
		go func() {
			defer close(done)
			for s.t.Context().Err() == nil {
				do(i)
			}
		}()
	}
}

// graph asks for the last minutes. params are names and values in turn.
func (s *server) graph(expr string, minutes int64, params ...string) error {
	end := time.Now().Unix()/15*15 - 15
	form := url.Values{"query": {expr}, "start": {fmt.Sprint(end - 60*minutes)}, "end": {fmt.Sprint(end)}, "step": {"15"}, "min_coverage": {"0"}}
	for pair := range slices.Chunk(params, 2) {
		form.Set(pair[0], pair[1])
	}
	return s.send(http.MethodPost, s.Query[0]+"/api/v1/query_range", []byte(form.Encode()), "Content-Type", "application/x-www-form-urlencoded")
}

func (s *server) put(path string, body any) error {
	text, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return s.send(http.MethodPut, s.Query[0]+path, text)
}

func (s *server) declare(set, span string, exprs []string) error {
	var queries []map[string]string
	for _, expr := range exprs {
		queries = append(queries, map[string]string{"expr": expr, "range": span})
	}
	return s.put("/api/v1/plan/sets/"+set, map[string]any{"queries": queries})
}

func (s *server) loadRules(file string, exprs []string) error {
	var rules []map[string]string
	for i, expr := range exprs {
		rules = append(rules, map[string]string{"alert": fmt.Sprint("A", i), "expr": expr})
	}
	return s.put("/api/v1/rules/files/"+file, map[string]any{"groups": []any{map[string]any{"name": "g", "interval": "15s", "rules": rules}}})
}

// numbered fills a template, whose %[1]d is a number, for so many.
func numbered(count int, template string) (all []string) {
	for i := range count {
		all = append(all, fmt.Sprintf(template, i))
	}
	return all
}

// alternatives is a pattern with so many random names, each with an ending.
func (s *server) alternatives(count int, ending string) string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprintf("%016x%s", s.rng.Uint64(), ending)
	}
	return strings.Join(names, "|")
}

// metrics returns the server's own, by their names and labels as they are written.
func (s *server) metrics() map[string]int64 {
	reply, err := harness.Do(s.t.Context(), http.MethodGet, s.Query[0]+"/metrics", nil)
	harness.Must(s.t, err)
	all := map[string]int64{}
	for line := range strings.Lines(reply.Text) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			all[name] = int64(value)
		}
	}
	return all
}

// awaitViews returns once so many are planned and filled.
func (s *server) awaitViews(count int64) {
	harness.Eventually(s.t, func() error {
		m := s.metrics()
		if backfilling, known := m["vouch_plan_backfilling"]; m["vouch_plan_views"] < count || backfilling > 0 || !known {
			return fmt.Errorf("%d of %d views are planned, and backfilling is %d", m["vouch_plan_views"], count, backfilling)
		}
		return nil
	})
}
