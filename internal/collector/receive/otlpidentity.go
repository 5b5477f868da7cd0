package receive

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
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

// promoted returns those of a resource's attributes that are wanted, by their own names or by those that they have on target_info.
func promoted(resource pcommon.Resource, wanted []string) (names []string) {
	//lint:ignore SA1019 The translator still names labels by it.
	namer := otlptranslator.LabelNamer{UnderscoreLabelSanitization: translation.LabelNameUnderscoreSanitization,
		PreserveMultipleUnderscores: translation.LabelNamePreserveMultipleUnderscores}
	for name := range resource.Attributes().All() {
		if label, _ := namer.Build(name); slices.Contains(wanted, name) || slices.Contains(wanted, label) {
			names = append(names, name)
		}
	}
	return names
}

// scopeEnd is in no scope, since it is not UTF-8.
const scopeEnd = "\xff"

// markScopes puts each metric's scope before its description, which is all that the translator passes on unchanged.
// Only the shard knows whether another scope has a series, since that may have come by another request and another gateway.
func markScopes(resource pmetric.ResourceMetrics) {
	for _, in := range resource.ScopeMetrics().All() {
		mark := batch.NewScope(in.Scope().Name(), in.Scope().Version(), hashOf(in.Scope().Attributes())).String() + scopeEnd
		for _, m := range in.Metrics().All() {
			m.SetDescription(mark + m.Description())
		}
	}
}

// takeScope undoes markScopes. target_info has no scope.
func takeScope(marked string) (scope, description string) {
	if scope, description, found := strings.Cut(marked, scopeEnd); found {
		return scope, description
	}
	return "", marked
}

// An otlpDialect has each series' labels written out, and its scope and metadata in a list.
type otlpDialect struct {
	metrics  []otlpDescription // by series.about
	lastHash uint64            // of the last of those
}

type otlpDescription struct {
	scope    string
	metadata batch.Metadata
}

func (d *otlpDialect) identify(labels []byte, scope string, metadata batch.Metadata) (hash uint64, about int32) {
	if m := (otlpDescription{scope, metadata}); len(d.metrics) == 0 || d.metrics[len(d.metrics)-1] != m {
		d.metrics = append(d.metrics, m)
		d.lastHash = maphash.Comparable(seed, m)
	}
	return fold(d.lastHash, maphash.Bytes(seed, labels)), int32(len(d.metrics) - 1)
}

func (*otlpDialect) labelsOf(s *series) []byte { return s.wire }

func (d *otlpDialect) scopeOf(s *series) string { return d.metrics[s.about].scope }

func (d *otlpDialect) metadataOf(s *series) batch.Metadata { return d.metrics[s.about].metadata }

// isOwnInfo reports whether an entry is the target_info that the gateway has made for a resource.
func (p *push) isOwnInfo(s *series) bool { return p.isOTLP() && p.otlp.scopeOf(s) == "" }

// isOTLP holds in a tenant's name too.
func (p *push) isOTLP() bool {
	sent := p.dialect
	if d, ok := sent.(*tenantDialect); ok {
		sent = d.dialect
	}
	return sent == &p.otlp
}
