package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
)

// fake is a tiny Vouch. It knows only what was pushed to it, and is right unless it has a bug.
type fake struct {
	bug string

	mu      sync.Mutex
	series  map[string]*stored
	hosts   map[string]*producer
	version int
}

type stored struct {
	labels  labels.Labels
	samples []prompb.Sample
}

type producer struct {
	depot   string
	through Millis
}

// patience is how long the fake waits for a producer before declaring it absent.
const patience = 800

func newFake(bug string) http.Handler {
	s := &fake{bug: bug, series: map[string]*stored{}, hosts: map[string]*producer{}}
	mux := http.NewServeMux()
	for path, handle := range map[string]func(*http.Request) (int, any){
		"POST /api/v1/write": s.write, "/api/v1/query": s.query, "/api/v1/query_range": s.query,
		"PUT /api/v1/plan/sets/{name}": func(*http.Request) (int, any) { s.version++; return 200, object{"version": s.version} },
		"GET /api/v1/plan":             func(*http.Request) (int, any) { return 200, object{"active": s.version} },
	} {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			s.mu.Lock()
			defer s.mu.Unlock()
			status, reply := handle(r)
			w.WriteHeader(status)
			json.NewEncoder(w).Encode(reply)
		})
	}
	return mux
}

type object = map[string]any

func (s *fake) write(r *http.Request) (int, any) {
	var req prompb.WriteRequest
	body, _ := io.ReadAll(r.Body)
	if body, err := snappy.Decode(nil, body); err != nil || req.Unmarshal(body) != nil {
		return 400, "unreadable"
	}
	for _, ts := range req.Timeseries {
		if !slices.IsSortedFunc(ts.Labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) }) {
			return 400, "labels out of order"
		}
		l := ts.ToLabels(&labels.ScratchBuilder{}, nil)
		if s.series[l.String()] == nil {
			s.series[l.String()] = &stored{labels: l}
		}
		if s.hosts[l.Get("instance")] == nil {
			s.hosts[l.Get("instance")] = &producer{depot: l.Get("depot")}
		}
		series, host := s.series[l.String()], s.hosts[l.Get("instance")]
		for _, sample := range ts.Samples {
			host.through = max(host.through, Millis(sample.Timestamp))
			i, replayed := slices.BinarySearchFunc(series.samples, sample.Timestamp, func(s prompb.Sample, t int64) int { return int(s.Timestamp - t) })
			if replayed && s.bug == "double count" {
				series.samples[i].Value += sample.Value
			} else if !replayed && (s.bug != "lost write" || l.Get("instance") != "host-3" || sample.Timestamp/400%10 != 0) {
				series.samples = slices.Insert(series.samples, i, sample)
			}
		}
	}
	return 200, nil
}

func (s *fake) query(r *http.Request) (int, any) {
	param := func(name string) Millis {
		v, _ := strconv.ParseFloat(r.FormValue(name), 64)
		return fromSeconds(v)
	}
	q := Query{Expr: r.FormValue("query"), Start: param("start"), End: max(param("end"), param("time")), Step: param("step")}

	watermark, absent := now(), map[string]Millis{}
	for id, h := range s.hosts {
		if h.through < now()-patience {
			absent[id] = h.through
		} else {
			watermark = min(watermark, h.through)
		}
	}
	switch s.bug {
	case "stale":
		watermark -= 5000
	case "hides a host as absent":
		absent["host-3"] = watermark - 2000
	}
	asked := q
	q.End = min(q.End, watermark)
	if q.Step == 0 {
		q.Start = q.End
	}
	if s.bug == "past the watermark" {
		q = asked
	}
	result, err := s.evaluate(q, absent)
	if err != nil {
		return 422, object{"status": "error", "error": err.Error(), "certificate": object{}}
	}

	var withheld []object
	if strings.Contains(q.Expr, "by (depot)") {
		withheld = s.withhold(q, absent, result)
	} else if len(absent) > len(s.hosts)*3/10 && s.bug == "empty, not refused" {
		withheld, result = []object{{"from": q.Start.Seconds(), "to": q.End.Seconds()}}, newResult()
	} else if len(absent) > len(s.hosts)*3/10 {
		return 503, object{"status": "error", "error": "too many absent", "certificate": object{"refused": "incomplete"}}
	}
	var list []object
	for id, through := range absent {
		if s.bug != "undeclared absence" {
			list = append(list, object{"id": id, "through": through.Seconds()})
		}
	}
	reply := object{"status": "success", "data": encodeResult(result, q.Step > 0), "infos": []string{"from summaries"}}
	if len(list)+len(withheld) > 0 && s.bug != "no warning" {
		reply["warnings"] = []string{fmt.Sprintf("%d producers are absent, %d groups withheld", len(list), len(withheld))}
	}
	bound := object{"kind": "none", "bound": 0, "confidence": 1}
	if strings.HasPrefix(q.Expr, "quantile") && r.FormValue("error_kind") == "rank" {
		bound = object{"kind": "rank", "bound": 0.01, "confidence": 1}
	} else if strings.HasPrefix(q.Expr, "quantile") {
		bound = object{"kind": "relative", "bound": 0.01, "confidence": 1}
	}
	if s.bug != "no certificate" {
		reply["certificate"] = object{"source": "summary", "watermark": watermark.Seconds(), "max_staleness": 3, "error": bound,
			"producers": object{"absent_count": len(list), "absent": list}, "withheld_count": len(withheld), "withheld": withheld}
	}
	return 200, reply
}

func (s *fake) evaluate(q Query, absent map[string]Millis) (Result, error) {
	db := func(matchers []*labels.Matcher, _, _ Millis) (list []storage.Series) {
		for _, series := range s.series { // in no fixed order, so ties fall differently from the oracle's
			id, samples := series.labels.Get("instance"), series.samples
			if !labels.Selector(matchers).Matches(series.labels) || s.bug == "dropped host" && id == "host-3" && q.Step > 0 {
				continue
			}
			if through, ok := absent[id]; ok {
				samples = slices.DeleteFunc(slices.Clone(samples), func(s prompb.Sample) bool { return Millis(s.Timestamp) > through })
			}
			if s.bug == "stale under a fresh watermark" && q.Step > 0 {
				samples = samples[:max(0, len(samples)-3)]
			}
			list = append(list, newSeries(series.labels, len(samples),
				func(i int) Millis { return Millis(samples[i].Timestamp) }, func(i int) float64 { return samples[i].Value }))
		}
		return list
	}
	// Sketches are off by nearly their bound, or with the bug, by more.
	scale, rank := 1.0, "0.508"
	if strings.HasPrefix(q.Expr, "quantile(0.9") {
		scale = 1.009
	}
	switch s.bug {
	case "outside the relative bound":
		scale *= scale
	case "outside the rank bound":
		rank = "0.53"
	case "slightly inexact":
		scale *= 1 + 1e-10
	}
	q.Expr = strings.Replace(q.Expr, "quantile(0.5", "quantile("+rank, 1)
	if strings.Contains(q.Expr, "count_over_time") {
		scale = 1
	}
	var err error
	if s.bug != "rounds as it adds" {
		if q, db, err = withExactSums(q, db); err != nil {
			return Result{}, err
		}
	}
	result, err := evaluate(q, db)
	for p := range result.values {
		result.values[p] *= scale
	}
	if s.bug == "zero for missing" && q.Step > 0 {
		for series := range result.labels {
			for t := q.Start; t <= q.End; t += q.Step {
				result.values[point{series, t}] += 0
			}
		}
	}
	return result, err
}

// withhold leaves a depot out from the time that fewer than 70% of its hosts are complete.
func (s *fake) withhold(q Query, absent map[string]Millis, result Result) (withheld []object) {
	size, stops := map[string]int{}, map[string][]Millis{}
	for id, h := range s.hosts {
		size[h.depot]++
		if absent[id] > 0 {
			stops[h.depot] = append(stops[h.depot], absent[id])
		}
	}
	for depot, n := range size {
		from, spare := Millis(math.MaxInt64), n*3/10
		slices.Sort(stops[depot])
		if len(stops[depot]) > spare && s.bug != "under coverage" {
			from = stops[depot][spare] + 1
		}
		if s.bug == "withholds at will" && depot == "depot-0" {
			from = q.Start
		}
		if from <= q.End {
			key := labels.FromStrings("depot", depot).String()
			maps.DeleteFunc(result.values, func(p point, _ float64) bool { return p.series == key && p.t >= from })
			if s.bug != "silently withholds" {
				withheld = append(withheld, object{"labels": object{"depot": depot}, "from": from.Seconds(), "to": q.End.Seconds()})
			}
		}
	}
	return withheld
}

func encodeResult(r Result, matrix bool) object {
	values := map[string][]any{}
	for _, p := range slices.SortedFunc(maps.Keys(r.values), func(a, b point) int { return int(a.t - b.t) }) {
		values[p.series] = append(values[p.series], []any{p.t.Seconds(), strconv.FormatFloat(r.values[p], 'g', -1, 64)})
	}
	kind, list := "vector", []object{}
	if matrix {
		kind = "matrix"
	}
	for series, pairs := range values {
		if matrix {
			list = append(list, object{"metric": r.labels[series].Map(), "values": pairs})
		} else {
			list = append(list, object{"metric": r.labels[series].Map(), "value": pairs[0]})
		}
	}
	return object{"resultType": kind, "result": list}
}
