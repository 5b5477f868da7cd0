package roster

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

const (
	maxUnlistedMetrics = 1024
	// maxUnlistedBytes bounds the label values that are kept, since series may have been refused for the size of those.
	maxUnlistedBytes, maxUnlistedValue = 4096, 256
)

// An unlistedSeries stands for series that a catalog has forgotten or never took, by the values that each label has
// among them. Any selector that it does not rule out may match them. It never changes, and nil stands for none.
type unlistedSeries struct {
	values  map[string][]string // in order, with "" if some series lack the label; nil if there are too many
	more    bool                // the series may have labels that values lacks
	metrics []uint32            // hashes of their names, in order; nil if there are too many
}

var lacksLabel = []string{""}

// digestMark begins the hash that stands for a long value. No valid label value has it.
const digestMark = "\xff"

// abridge returns the form in which a value is kept.
func abridge(value string) string {
	if len(value) <= maxUnlistedValue {
		return value
	}
	return digestMark + strconv.FormatUint(xxhash.Sum64String(value), 36)
}

func isDigest(value string) bool { return strings.HasPrefix(value, digestMark) }

// valuesOf returns nil if the label may have any value.
func (u *unlistedSeries) valuesOf(name string) []string {
	if values, known := u.values[name]; known || u.more {
		return values
	}
	return lacksLabel
}

// common returns the labels that all of the series are known to have.
func (u *unlistedSeries) common() labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	for name, values := range u.values {
		if len(values) == 1 && !isDigest(values[0]) {
			b.Set(name, values[0])
		}
	}
	return b.Labels()
}

// admits reports whether a series may be one of them.
func (u *unlistedSeries) admits(l labels.Labels) bool {
	ok := u.hasMetric(metricHash(l.Get(model.MetricNameLabel)))
	l.Range(func(one labels.Label) { ok = ok && !slices.Equal(u.valuesOf(one.Name), lacksLabel) })
	for name, values := range u.values {
		ok = ok && (values == nil || slices.Contains(values, abridge(l.Get(name))))
	}
	return ok
}

func (u *unlistedSeries) hasMetric(hash uint32) bool {
	_, has := slices.BinarySearch(u.metrics, hash)
	return has || u.metrics == nil
}

func (u *unlistedSeries) with(l labels.Labels) *unlistedSeries {
	if u != nil && u.admits(l) {
		return u
	}
	one := &unlistedSeries{values: map[string][]string{}, metrics: []uint32{metricHash(l.Get(model.MetricNameLabel))}}
	l.Range(func(l labels.Label) {
		if len(l.Name) > maxUnlistedValue {
			one.more = true
		} else {
			one.values[strings.Clone(l.Name)] = []string{strings.Clone(abridge(l.Value))}
		}
	})
	return u.union(one.shrink())
}

func (u *unlistedSeries) union(o *unlistedSeries) *unlistedSeries {
	if u == nil || o == nil || u.equal(o) {
		return cmp.Or(u, o)
	}
	both := &unlistedSeries{values: maps.Clone(u.values), more: u.more || o.more, metrics: unite(u.metrics, o.metrics, maxUnlistedMetrics)}
	maps.Copy(both.values, o.values)
	for name := range both.values {
		most := maxUnlistedBytes
		if name == model.MetricNameLabel { // Their hashes take less room.
			most = 1
		}
		both.values[name] = unite(u.valuesOf(name), o.valuesOf(name), most)
	}
	return both.shrink()
}

// unite merges two ordered sets. Nil is the set of everything, and so is one that would have too many.
func unite[T cmp.Ordered](a, b []T, most int) []T {
	if slices.Equal(a, b) {
		return a
	}
	both := slices.Concat(a, b)
	slices.Sort(both)
	if both = slices.Compact(both); a == nil || b == nil || len(both) > most {
		return nil
	}
	return both
}

// shrink gives up the labels that take most room, until the rest fit. Nobody else may have seen u yet.
func (u *unlistedSeries) shrink() *unlistedSeries {
	const overhead = 16
	for {
		total, most, largest := 0, 0, ""
		for name, values := range u.values {
			size := overhead + len(name)
			for _, v := range values {
				size += overhead + len(v)
			}
			total += size
			if size > most || size == most && name < largest { // Replicas must choose alike.
				most, largest = size, name
			}
		}
		switch {
		case total <= maxUnlistedBytes:
			return u
		case u.values[largest] != nil:
			u.values[largest] = nil
		default:
			delete(u.values, largest)
			u.more = true
		}
	}
}

func (u *unlistedSeries) equal(o *unlistedSeries) bool {
	return u == o || u != nil && o != nil && u.more == o.more && slices.Equal(u.metrics, o.metrics) && maps.EqualFunc(u.values, o.values, slices.Equal)
}
