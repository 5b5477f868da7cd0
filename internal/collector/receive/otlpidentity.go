package receive

import (
	"hash/maphash"
	"iter"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/internal/wire/batch"
)

// In OTLP, a series is known by its resource and its scope too. Prometheus's translation drops most of the first and all
// of the second, so two counters can become one that leaps up and down. This file keeps them apart.

const instanceAttribute = "service.instance.id"

// An otlpPoint is a point of any type of metric.
type otlpPoint interface {
	Attributes() pcommon.Map
	Timestamp() pcommon.Timestamp
	SetStartTimestamp(pcommon.Timestamp)
}

func pointsOf(m pmetric.Metric) iter.Seq[otlpPoint] {
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		return asPoints(m.Gauge().DataPoints().All())
	case pmetric.MetricTypeSum:
		return asPoints(m.Sum().DataPoints().All())
	case pmetric.MetricTypeHistogram:
		return asPoints(m.Histogram().DataPoints().All())
	case pmetric.MetricTypeExponentialHistogram:
		return asPoints(m.ExponentialHistogram().DataPoints().All())
	case pmetric.MetricTypeSummary:
		return asPoints(m.Summary().DataPoints().All())
	}
	return func(func(otlpPoint) bool) {}
}

func asPoints[P otlpPoint](all iter.Seq2[int, P]) iter.Seq[otlpPoint] {
	return func(yield func(otlpPoint) bool) {
		all(func(_ int, point P) bool { return yield(point) })
	}
}

// hashOf is the same in whatever order the attributes come.
func hashOf(attributes pcommon.Map) (sum uint64) {
	for name, value := range attributes.All() {
		sum += xxhash.Sum64String(name + "\xff" + value.AsString())
	}
	return sum
}

// streamOf identifies a resource. Each of its exports has all of its series, so the shard can tell those that have
// ended by their being left out.
func streamOf(resource pcommon.Resource) batch.Stream {
	return batch.Stream(hashOf(resource.Attributes())) | 1
}

// fallbackLabels gives an instance to the series of a resource that names none. A point's own `instance` goes first.
func fallbackLabels(resource pcommon.Resource, from []string) map[string]string {
	if id, ok := resource.Attributes().Get(instanceAttribute); ok && id.AsString() != "" {
		return nil
	}
	for _, name := range from {
		if value, ok := resource.Attributes().Get(name); ok && value.AsString() != "" {
			return map[string]string{model.InstanceLabel: value.AsString()}
		}
	}
	return nil
}

// A scopeID identifies the library that a metric is from. It is never zero.
type scopeID uint64

const severalScopes scopeID = 2

func scopeIDOf(scope pcommon.InstrumentationScope) scopeID {
	return scopeID(xxhash.Sum64String(scope.Name()+"\xff"+scope.Version())+hashOf(scope.Attributes())) | 1
}

// scopeOwners has the scope of each of some hashes, or severalScopes.
type scopeOwners map[uint64]scopeID

func (o scopeOwners) add(key uint64, scope scopeID) {
	if owner := o[key]; owner != 0 && owner != scope {
		scope = severalScopes
	}
	o[key] = scope
}

// A scopedMetric is a metric in its place.
type scopedMetric struct {
	pmetric.Metric
	scope   pcommon.InstrumentationScope
	scopeID scopeID
	key     uint64 // of its resource and name
}

func metricsOf(resource pmetric.ResourceMetrics, stream batch.Stream) iter.Seq[scopedMetric] {
	return func(yield func(scopedMetric) bool) {
		for _, in := range resource.ScopeMetrics().All() {
			id := scopeIDOf(in.Scope())
			for _, m := range in.Metrics().All() {
				if !yield(scopedMetric{m, in.Scope(), id, maphash.String(seed, m.Name()) + uint64(stream)}) {
					return
				}
			}
		}
	}
}

// separateScopes labels with their scope the points that would otherwise share a series with another scope's.
// All others keep the labels that Prometheus would give them.
func separateScopes(resource pmetric.ResourceMetrics, stream batch.Stream, earlier *scopeMemory) {
	names, series := scopeOwners{}, scopeOwners{}
	for m := range metricsOf(resource, stream) {
		names.add(m.key, m.scopeID)
	}
	byTurns := earlier.note(names)
	for m := range metricsOf(resource, stream) {
		if names[m.key] == severalScopes {
			for point := range pointsOf(m.Metric) {
				series.add(m.key+hashOf(point.Attributes()), m.scopeID)
			}
		}
	}
	for m := range metricsOf(resource, stream) {
		if names[m.key] != severalScopes && !byTurns[m.key] {
			continue
		}
		for point := range pointsOf(m.Metric) {
			if byTurns[m.key] || series[m.key+hashOf(point.Attributes())] == severalScopes {
				m.label(point)
			}
		}
	}
}

func (m scopedMetric) label(point otlpPoint) {
	attributes := point.Attributes()
	attributes.PutStr("otel_scope_name", m.scope.Name())
	attributes.PutStr("otel_scope_version", m.scope.Version())
	if m.scope.Attributes().Len() > 0 { // They may be many, and each point would get a copy.
		attributes.PutInt("otel_scope_id", int64(m.scopeID>>32))
	}
	// Its counter may have been saved without these labels until now, and must not count from zero a second time.
	point.SetStartTimestamp(0)
}

// maxRememberedMetrics bounds each of a scopeMemory's two generations, at about 10 MB.
const maxRememberedMetrics = 200_000

// A scopeMemory finds the metrics that several scopes of one resource send by turns, in separate exports.
type scopeMemory struct {
	mu            sync.Mutex // guards the rest
	recent, older map[uint64]scopeTurns
}

type scopeTurns struct {
	last    scopeID
	changes uint8
}

// note takes the owners of an export's metrics, and returns the metrics that are sent by turns.
// One change of scope is only a library's upgrade.
func (m *scopeMemory) note(names scopeOwners) (byTurns map[uint64]bool) {
	const enoughChanges = 2
	byTurns = map[uint64]bool{}
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, scope := range names {
		if m.recent == nil || len(m.recent) >= maxRememberedMetrics {
			m.older = m.recent
			m.recent = map[uint64]scopeTurns{}
		}
		turns, known := m.recent[key]
		if !known {
			turns, known = m.older[key]
		}
		if scope != severalScopes {
			if known && turns.last != scope {
				turns.changes = min(turns.changes+1, enoughChanges)
			} else if turns.changes < enoughChanges {
				turns.changes = 0
			}
			turns.last = scope
			m.recent[key] = turns
		}
		if turns.changes == enoughChanges {
			byTurns[key] = true
		}
	}
	return byTurns
}
