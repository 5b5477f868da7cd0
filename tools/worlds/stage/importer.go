package stage

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/cli/importer"
	"vouch/internal/collector/uplink"
	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/tools/worlds/world"
)

var silent = slog.New(slog.DiscardHandler)

// importer runs `vouch import` on all that a Prometheus has stored.
func (s *stage) importer(sender int) player {
	messages := s.Messages(sender)
	return func(now int) {
		if len(messages) == 0 || now != messages[0].Due {
			return
		}
		link, err := uplink.New([]string{"http://cluster"}, &http.Client{Transport: s.newLine(sender)}, silent)
		s.must(err)
		ctx, cancel := context.WithCancel(s.t.Context())
		s.background(func() { link.Run(ctx) })
		s.background(func() {
			defer cancel()
			<-link.Connected()
			job := importer.Job{From: s.millis(0), To: s.millis(now)}
			_, err := importer.Run(ctx, engine.Memory(s.storage(messages)), link, job, importer.Progress{}, func(importer.Progress) {})
			s.must(err)
		})
	}
}

func (s *stage) storage(messages []world.Message) (all []promql.Series) {
	points := map[world.Series][]promql.FPoint{}
	for _, m := range messages {
		points[m.Series] = append(points[m.Series], promql.FPoint{T: s.millis(m.T), F: valueOf(m.Sample)})
	}
	for series, floats := range points {
		all = append(all, promql.Series{Metric: s.labelsOf(series), Floats: floats})
	}
	slices.SortFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return all
}

// RoundTrip serves the part of a server's API that an import uses.
func (l *line) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	reply.Header().Set(format.Header, strconv.Itoa(l.Format()))
	if r.URL.Path == "/internal/v1/cluster" {
		fmt.Fprintf(reply, `{"serving": true, "producer_label": %q}`, l.ProducerLabel())
		return reply.Result(), nil
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	encoded, err := batch.SplitRequest(body)
	if err != nil {
		return nil, err
	}
	verdicts, err := l.Send(r.Context(), encoded)
	if err != nil {
		return nil, err
	}
	reply.Body.Write(batch.AppendVerdicts(nil, verdicts))
	return reply.Result(), nil
}
