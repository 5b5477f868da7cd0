package scraper

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/prometheus/prometheus/scrape"
)

// farAheadMessage is what a scrape loop logs, for debugging, as it drops a sample that is dated over ten minutes ahead.
// That is the only way in which it tells of the series.
const farAheadMessage = "Out of bounds metric"

// A loopLog is the log of the scrape loops. It tells the sink which series they drop for being dated far ahead.
type loopLog struct {
	slog.Handler
	sink    *sink
	scraped *scrape.Target // nil unless it is one loop's
}

func (h loopLog) Enabled(ctx context.Context, level slog.Level) bool {
	return h.scraped != nil || h.Handler.Enabled(ctx, level)
}

func (h loopLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	for _, a := range attrs {
		if scraped, ok := a.Value.Any().(*scrape.Target); ok {
			h.scraped = scraped
		}
	}
	h.Handler = h.Handler.WithAttrs(attrs)
	return h
}

func (h loopLog) Handle(ctx context.Context, r slog.Record) error {
	if h.scraped != nil && r.Message == farAheadMessage {
		for a := range r.Attrs {
			if a.Key == "series" {
				h.sink.noteFarAhead(h.scraped, a.Value.String())
			}
		}
	}
	if !h.Handler.Enabled(ctx, r.Level) {
		return nil
	}
	return h.Handler.Handle(ctx, r)
}

// noteFarAhead takes a series of the scrape in flight, as the loop's parser has spelled it.
func (s *sink) noteFarAhead(scraped *scrape.Target, spelled string) {
	inFlight, ok := s.appenders.Load(scraped)
	if !ok {
		return
	}
	a := inFlight.(*appender)
	l := s.withExternal(a.target.labelsFor(exposedLabels(scraped, spelled), a.builder, scraped), a.builder)
	if a.isReplicated(l) {
		l, _ = s.CutReplica(l)
	}
	if marker := markerOf(l, 0); l.Has(model.MetricNameLabel) && marker.Fits() {
		a.farAhead = append(a.farAhead, l)
	}
}

// exposedLabels returns the labels that a parser has found for a series, or none.
func exposedLabels(scraped *scrape.Target, spelled string) (l labels.Labels) {
	if fields := strings.Split(spelled, string([]byte{model.SeparatorByte})); len(fields) > 1 || !strings.Contains(spelled, "{") {
		return protobufLabels(scraped, fields[0], fields[1:])
	}
	parse := func(kind model.MetricType) {
		p := textparse.NewPromParser([]byte("# TYPE any "+string(kind)+"\n"+spelled+" 0\n"), labels.NewSymbolTable(), false)
		for entry, err := p.Next(); err == nil; entry, err = p.Next() {
			if entry == textparse.EntrySeries {
				p.Labels(&l)
			}
		}
	}
	parse(model.MetricTypeGauge)
	family, _ := scraped.GetMetadata(strings.TrimSuffix(l.Get(model.MetricNameLabel), "_bucket"))
	if family.Type == model.MetricTypeHistogram || family.Type == model.MetricTypeSummary { // Their bounds are respelled.
		parse(family.Type)
	}
	return l
}

// protobufLabels takes labels' names and values in turn. If any sort before the metric's name, that is joined to the last one's value.
func protobufLabels(scraped *scrape.Target, metric string, pairs []string) labels.Labels {
	var b labels.ScratchBuilder
	for i := len(pairs) - 2; i >= 0; i -= 2 {
		name, value := pairs[i], pairs[i+1]
		if metric == "" && name < model.MetricNameLabel {
			for _, family := range scraped.ListMetadata() {
				if at := strings.LastIndex(value, family.MetricFamily); at >= 0 && len(value)-at > len(metric) {
					metric = value[at:]
				}
			}
			value = strings.TrimSuffix(value, metric)
		}
		b.Add(name, value)
	}
	b.Add(model.MetricNameLabel, metric)
	b.Sort()
	return b.Labels()
}

// labelsFor returns what a loop calls an exposed series, or none if it drops that.
func (t *target) labelsFor(exposed labels.Labels, b *labels.Builder, scraped *scrape.Target) labels.Labels {
	t.mu.Lock()
	job := t.config
	t.mu.Unlock()
	var own []labels.Label
	scraped.LabelsRange(func(l labels.Label) { own = append(own, l) })
	if job != nil && job.HonorLabels {
		own = slices.DeleteFunc(own, func(l labels.Label) bool { return exposed.Has(l.Name) })
	}
	b.Reset(exposed)
	for _, l := range own {
		b.Set(l.Name, l.Value)
	}
	for _, l := range own {
		free := l.Name
		for b.Get(free) != "" {
			free = model.ExportedLabelPrefix + free
		}
		b.Set(free, exposed.Get(l.Name))
	}
	if job != nil && !relabel.ProcessBuilder(b, job.MetricRelabelConfigs...) {
		return labels.EmptyLabels()
	}
	return b.Labels()
}
