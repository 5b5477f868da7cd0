package produced

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// A Tap stands between real senders and a gateway, and enters what they send in a ledger. It reads remote
// write 1.0, and uncompressed OTLP gauges whose names need no translation.
type Tap struct {
	Ledger  *Ledger
	Gateway string
	Habits  Habits

	mu      sync.Mutex
	exports map[string][]*Series // by producer, those in its last
}

// An entry is a series in a request, and the time of its sample or of its being left out.
type entry struct {
	*Series
	t int64
}

func (p *Tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	var entries []entry
	if err == nil && r.URL.Path == "/v1/metrics" {
		entries, err = p.readExport(body)
	} else if err == nil {
		entries, err = p.readWrite(body)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	for _, e := range entries {
		e.Sent(e.t, time.Now().UnixMilli())
	}
	status := p.forward(r, body)
	for _, e := range entries {
		if status/100 == 2 || status == http.StatusBadRequest {
			e.Acked(e.t, time.Now().UnixMilli(), status == http.StatusBadRequest)
		}
	}
	w.WriteHeader(status)
}

func (p *Tap) forward(r *http.Request, body []byte) (status int) {
	onward, err := http.NewRequestWithContext(r.Context(), r.Method, p.Gateway+r.URL.Path, bytes.NewReader(body))
	if err != nil {
		return http.StatusBadGateway
	}
	onward.Header = r.Header
	response, err := http.DefaultClient.Do(onward)
	if err != nil {
		return http.StatusBadGateway
	}
	response.Body.Close()
	return response.StatusCode
}

func (p *Tap) readWrite(body []byte) (entries []entry, err error) {
	var request prompb.WriteRequest
	if body, err = snappy.Decode(nil, body); err == nil {
		err = request.Unmarshal(body)
	}
	var builder labels.ScratchBuilder
	for _, sent := range request.Timeseries {
		s := p.Ledger.Series(sent.ToLabels(&builder, nil), p.Habits)
		for _, x := range sent.Samples {
			s.Add(x.Timestamp, x.Value)
			entries = append(entries, entry{s, x.Timestamp})
		}
	}
	return entries, err
}

func (p *Tap) readExport(body []byte) (entries []entry, err error) {
	metrics, err := new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(body)
	if err != nil {
		return nil, err
	}
	for _, resource := range metrics.ResourceMetrics().All() {
		job, _ := resource.Resource().Attributes().Get("service.name")
		id, _ := resource.Resource().Attributes().Get("service.instance.id")
		var export []entry
		for _, scope := range resource.ScopeMetrics().All() {
			for _, m := range scope.Metrics().All() {
				for _, point := range m.Gauge().DataPoints().All() {
					set := map[string]string{"__name__": m.Name(), "job": job.Str(), "instance": id.Str()}
					for name, value := range point.Attributes().All() {
						set[name] = value.AsString()
					}
					e := entry{p.Ledger.Series(labels.FromMap(set), p.Habits), point.Timestamp().AsTime().UnixMilli()}
					e.Add(e.t, point.DoubleValue())
					export = append(export, e)
				}
			}
		}
		entries = slices.Concat(entries, export, p.leftOut(id.Str(), export))
	}
	return entries, nil
}

// leftOut ends the series that a producer's last export had, and this one lacks.
func (p *Tap) leftOut(id string, export []entry) (ended []entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.exports == nil {
		p.exports = map[string][]*Series{}
	}
	var now []*Series
	for _, e := range export {
		now = append(now, e.Series)
	}
	for _, s := range p.exports[id] {
		if len(export) > 0 && !slices.Contains(now, s) {
			s.LeftOut(export[0].t)
			ended = append(ended, entry{s, export[0].t})
		}
	}
	p.exports[id] = now
	return ended
}
