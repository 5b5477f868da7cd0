// Command backfill gives a Prometheus's recording rules a past, as if they had been running for
// an hour. Without one, Prometheus's panels have a few points where Vouch's have 240.
// It asks for each rule over that hour, and sends the result back by remote write.
//
//	backfill PROMETHEUS_URL RULE_FILE
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"
)

const (
	// past stays within the hour for which Prometheus takes samples in order.
	past = 58 * time.Minute
	// atOnce is Prometheus's own limit on queries.
	atOnce = 20
)

type rule struct{ Record, Expr string }

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: backfill PROMETHEUS_URL RULE_FILE")
	}
	text, err := os.ReadFile(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	var file struct{ Groups []struct{ Rules []rule } }
	if err := yaml.Unmarshal(text, &file); err != nil {
		log.Fatal(err)
	}
	var series, points atomic.Int64
	var all errgroup.Group
	all.SetLimit(atOnce)
	start := time.Now()
	for _, group := range file.Groups {
		for _, r := range group.Rules {
			all.Go(func() error {
				matrix, err := evaluate(os.Args[1], r.Expr)
				if err != nil {
					return err
				}
				for _, s := range matrix {
					series.Add(1)
					points.Add(int64(len(s.Values)))
				}
				return record(os.Args[1], r.Record, matrix)
			})
		}
	}
	if err := all.Wait(); err != nil {
		log.Fatal(err)
	}
	log.Printf("backfilled %d points of %d series in %.0f s", points.Load(), series.Load(), time.Since(start).Seconds())
}

func evaluate(base, expr string) (model.Matrix, error) {
	now := time.Now()
	text, err := body(http.PostForm(base+"/api/v1/query_range", url.Values{
		"query": {expr}, "step": {"15s"}, "start": {fmt.Sprint(now.Add(-past).Unix())}, "end": {fmt.Sprint(now.Unix())},
	}))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", expr, err)
	}
	var reply struct{ Data struct{ Result model.Matrix } }
	err = json.Unmarshal(text, &reply)
	return reply.Data.Result, err
}

func record(base, name string, matrix model.Matrix) error {
	var request prompb.WriteRequest
	for _, s := range matrix {
		var ts prompb.TimeSeries
		s.Metric[model.MetricNameLabel] = model.LabelValue(name)
		for _, label := range slices.Sorted(maps.Keys(s.Metric)) {
			ts.Labels = append(ts.Labels, prompb.Label{Name: string(label), Value: string(s.Metric[label])})
		}
		for _, p := range s.Values {
			ts.Samples = append(ts.Samples, prompb.Sample{Timestamp: int64(p.Timestamp), Value: float64(p.Value)})
		}
		request.Timeseries = append(request.Timeseries, ts)
	}
	plain, err := request.Marshal()
	if err != nil {
		return err
	}
	_, err = body(http.Post(base+"/api/v1/write", "application/x-protobuf", bytes.NewReader(snappy.Encode(nil, plain))))
	return err
}

func body(resp *http.Response, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if resp.StatusCode/100 != 2 {
		return nil, fmt.Errorf("%s: %s", resp.Status, text)
	}
	return text, err
}
