package receive

import (
	"context"
	"errors"
	"math"
	"mime"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/internal/collector/inflate"
	"vouch/internal/collector/otlpwire"
	"vouch/internal/wire/batch"
)

const (
	// infoEvery is how often the translator gives a resource a sample of target_info: twice in a lookback.
	infoEvery = pcommon.Timestamp(5 * time.Minute / 2)
	// spareInfos is how many more of those than points a resource may have. Beyond that it has them only at its points.
	spareInfos = 24
	// maxOTLPLabelBytes bounds the labels of an export's series, where each bucket of a histogram repeats those of its point.
	maxOTLPLabelBytes = 64 << 20
	// arenaBytes is how much room for them is taken at a time.
	arenaBytes = 1 << 20
)

// translation is Prometheus's default, so that series get the names that they would have there.
var translation = translator.Settings{
	AddMetricSuffixes:                    true,
	LabelNameUnderscoreSanitization:      true,
	LabelNamePreserveMultipleUnderscores: true,
	LookbackDelta:                        5 * time.Minute,
}

func otlp(header http.Header) (protocol, error) {
	encoding := header.Get("Content-Encoding")
	if encoding != "" && encoding != "identity" && encoding != "gzip" {
		return protocol{}, errorf(http.StatusUnsupportedMediaType, "OTLP is compressed with gzip or not at all, not with %q", encoding)
	}
	var decode func(*push, []byte) error
	media, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	switch media {
	case protobufType:
		decode = (*push).decodeProtoExport
	case jsonType:
		decode = func(p *push, body []byte) error { return p.decodeExport(body, otlpwire.UnmarshalJSON) }
	default:
		return protocol{}, errorf(http.StatusUnsupportedMediaType, "OTLP is application/x-protobuf or application/json, not %q", media)
	}
	return protocol{
		decode:       func(p *push, body []byte) error { return p.decodeOTLP(body, encoding == "gzip", decode) },
		countsPoints: true,
	}, nil
}

func (p *push) decodeOTLP(body []byte, gzipped bool, decode func(*push, []byte) error) error {
	p.otlp = otlpDialect{}
	p.dialect = &p.otlp
	if gzipped {
		if err := p.inflate(inflate.Gzip, body); err != nil {
			return err
		}
		body = p.inflated
	}
	if len(body) > maxInflatedBytes {
		return errTooLarge
	}
	err := decode(p, body)
	if errors.Is(err, errTooLarge) || errors.Is(err, otlpwire.ErrTooLarge) {
		return p.tooLargeExport(body)
	}
	return err
}

func (p *push) countPoints(n int) error {
	p.points += n
	if p.points > otlpwire.MaxPoints {
		return errTooLarge
	}
	return nil
}

func (p *push) decodeExport(body []byte, unmarshal func([]byte, func(int)) (pmetric.Metrics, error)) error {
	metrics, err := unmarshal(body, func(bytes int) {
		p.unmarshalled = bytes
		p.awaitRoom()
	})
	if err != nil {
		return err
	}
	if err := p.countPoints(metrics.MetricCount() + metrics.DataPointCount()); err != nil {
		return err
	}
	p.pointCounter.sent += metrics.DataPointCount()
	for _, resource := range metrics.ResourceMetrics().All() {
		if !hasMetrics(resource) { // It counts against no limit, and a translation takes kilobytes to begin.
			continue
		}
		p.stream = streamOf(resource.Resource())
		refused := p.refusals.count()
		if err := p.translate(resource); err != nil {
			return err
		}
		if p.refusals.count() > refused {
			p.incomplete[p.stream] = true
		}
	}
	return nil
}

func hasMetrics(resource pmetric.ResourceMetrics) bool {
	for _, scope := range resource.ScopeMetrics().All() {
		if scope.Metrics().Len() > 0 {
			return true
		}
	}
	return false
}

// translate adds a resource's series, and leaves it empty.
func (p *push) translate(resource pmetric.ResourceMetrics) error {
	if why := overBounds(resource.Resource().Attributes()); why != "" {
		p.refusals.add("all metrics of a resource: %s", why)
		return nil
	}
	p.refuseDeltas(resource)
	times := p.screen(resource)
	settings := translation
	markScopes(resource)
	settings.ExternalLabels = fallbackLabels(resource.Resource(), p.InstanceFrom)
	if len(p.Promoted) > 0 {
		settings.PromoteResourceAttributes = translator.NewPromoteResourceAttributes(config.OTLPConfig{PromoteResourceAttributes: promoted(resource.Resource(), p.Promoted)})
	}
	slices.Sort(times)
	// The translator repeats target_info from the first point to the last. For one point that lacks a time, that is since 1970.
	sparse := len(times) > 0 && (times[len(times)-1]-times[0])/infoEvery > pcommon.Timestamp(len(times)+spareInfos)
	if sparse {
		settings.LookbackDelta = math.MaxInt64
	}
	one := pmetric.NewMetrics()
	resource.MoveTo(one.ResourceMetrics().AppendEmpty())
	// The translator carries on past any error, unless it is cancelled.
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	appender := &otlpAppender{p: p, stop: stop}
	if sparse {
		appender.infoTimes = thinned(times)
	}
	_, err := translator.NewPrometheusConverter(appender).FromMetrics(ctx, one, settings)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	p.refuseEach(one.ResourceMetrics().At(0).Resource(), err)
	return nil
}

// thinned returns enough of some times, which are in order, for each to have one within infoEvery before it.
func thinned(times []pcommon.Timestamp) (millis []int64) {
	var last pcommon.Timestamp
	for i, t := range times {
		if i == 0 || t-last >= infoEvery || i == len(times)-1 && t > last {
			millis = append(millis, int64(t)/1e6)
			last = t
		}
	}
	return millis
}

// refuseEach takes the translator's errors apart. It joins each onto all before it, so printing
// the whole takes time by the square of their number.
func (p *push) refuseEach(resource pcommon.Resource, err error) {
	var service string
	if name, ok := resource.Attributes().Get("service.name"); ok && err != nil {
		service = name.AsString()
	}
	for rest := []error{err}; err != nil && len(rest) > 0; {
		next := rest[len(rest)-1]
		rest = rest[:len(rest)-1]
		if joined, ok := next.(interface{ Unwrap() []error }); ok {
			rest = append(rest, joined.Unwrap()...)
		} else {
			p.refusals.add("a metric, or the target_info, of service %.200q: %.500v", service, next)
		}
	}
}

// refuseDeltas removes the metrics of delta temporality. Adding them up would take state, and
// then it would matter which gateway gets a push, and how often.
func (p *push) refuseDeltas(resource pmetric.ResourceMetrics) {
	for _, scope := range resource.ScopeMetrics().All() {
		scope.Metrics().RemoveIf(func(m pmetric.Metric) bool {
			delta := temporality(m) == pmetric.AggregationTemporalityDelta
			if delta {
				p.refusals.add("metric %.200q has delta temporality; send it as cumulative "+
					"(set OTEL_EXPORTER_OTLP_METRICS_TEMPORALITY_PREFERENCE=cumulative, or use the deltatocumulative processor)", m.Name())
			}
			return delta
		})
	}
}

func temporality(m pmetric.Metric) pmetric.AggregationTemporality {
	switch m.Type() {
	case pmetric.MetricTypeSum:
		return m.Sum().AggregationTemporality()
	case pmetric.MetricTypeHistogram:
		return m.Histogram().AggregationTemporality()
	case pmetric.MetricTypeExponentialHistogram:
		return m.ExponentialHistogram().AggregationTemporality()
	default:
		return pmetric.AggregationTemporalityUnspecified
	}
}

// An otlpAppender adds the translator's samples to a push.
type otlpAppender struct {
	p    *push
	stop context.CancelCauseFunc
	// infoTimes, unless it is nil, replaces the times that the translator gives target_info.
	infoTimes []int64
}

func (a *otlpAppender) Append(_ storage.SeriesRef, set labels.Labels, since, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, options storage.AOptions,
) (_ storage.SeriesRef, err error) {
	defer func() {
		if err != nil {
			a.stop(err)
		}
	}()
	p := a.p
	size := int(set.ByteSize()) + 8*set.Len() // with room for the fields' tags
	if p.labelBytes > maxOTLPLabelBytes {
		return 0, errTooLarge
	} else if len(p.arena)+size > max(cap(p.arena), arenaBytes) { // The series so far alias it, so a larger copy would free nothing.
		p.arena = make([]byte, 0, max(size, arenaBytes))
	}
	scope, help := takeScope(options.Metadata.Help)
	ended := value.IsStaleNaN(v)
	if h != nil {
		set = takeThreshold(set, h)
		ended = value.IsStaleNaN(h.Sum)
	}
	start := len(p.arena)
	from := len(p.samples.Times)
	set.Range(func(l labels.Label) { p.arena = appendLabel(p.arena, l.Name, l.Value) })
	wire := p.arena[start:]
	p.labelBytes += len(wire)
	p.awaitRoom()
	if !ended && hasStartZero(options.Metadata.Type, set, since, t) {
		if err := p.addStartZero(wire, since, h); err != nil {
			return 0, err
		}
	}
	isInfo := options.MetricFamilyName == "target_info" && scope == ""
	switch {
	case h != nil || fh != nil:
		err = p.addHistogram(wire, t, h, fh)
	case a.infoTimes != nil && isInfo:
		for ; len(a.infoTimes) > 0 && err == nil; a.infoTimes = a.infoTimes[1:] {
			err = p.addFloat(a.infoTimes[0], v)
		}
	default:
		err = p.addFloat(t, v)
	}
	if err != nil || len(p.samples.Times) == from {
		return 0, err
	}
	meta, point := options.Metadata, noPoint
	if !isInfo {
		point = p.pointCounter.number(set, meta.Type, options.MetricFamilyName, h != nil || fh != nil)
	}
	if p.recount != nil {
		p.recount.mark(p.samples.Floats[from:], point)
	}
	replica := p.ReplicaLabels.valueIn(set)
	hash, about := p.otlp.identify(wire, scope, batch.Metadata{Metric: options.MetricFamilyName, Type: string(meta.Type), Unit: meta.Unit, Help: help})
	if err := p.addSeries(p.pieceOf([]byte(set.Get(p.label)), replica), wire, hash, from, len(p.samples.Times), about, isUp(wire)); err != nil {
		return 0, err
	}
	if len(options.Exemplars) > 0 {
		p.addExemplars(replica, appendLabel(slices.Clip(wire), batch.ScopeLabel, scope), options.Exemplars)
	}
	return 0, nil
}

func (*otlpAppender) Commit() error   { return nil }
func (*otlpAppender) Rollback() error { return nil }
