package absence

import (
	"cmp"
	"maps"
	"math"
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
	// maxRefusedLabels bounds those that are kept of a refused series, which may have been refused for their number.
	maxRefusedLabels = 64
	// formerlyEndlessLabels is where format 4, which kept them all, began to stall.
	formerlyEndlessLabels = 1024
)

// An Unlisted stands for series that a catalog has forgotten or never took, by the values that each label has
// among them. Any selector that it does not rule out may match them. It never changes once published, and nil stands for none.
type Unlisted struct {
	values  map[string][]string // in order, with "" if some series lack the label; nil if there are too many
	more    bool                // the series may have labels that values lacks
	metrics []uint32            // hashes of their names, in order; nil if there are too many
	teams   teams
}

var lacksLabel = []string{""}

// digestMark begins the hash that stands for a long value. A real value that began so would only match more selectors.
const digestMark = "\x00"

func Abridge(value string) string {
	if len(value) <= maxUnlistedValue {
		return value
	}
	return digestMark + strconv.FormatUint(xxhash.Sum64String(value), 36)
}

// Abridged returns a copy of some labels that has hashes in place of the long values.
func Abridged(l labels.Labels) labels.Labels {
	if l.ByteSize() <= maxUnlistedValue {
		return l.Copy()
	}
	b := labels.NewScratchBuilder(l.Len())
	l.Range(func(l labels.Label) { b.Add(l.Name, Abridge(l.Value)) })
	return b.Labels()
}

// cutLabel stands for the labels that were cut off a series. Its value is a hash of them all, which tells the series from others.
const cutLabel = digestMark

// Brief returns what is remembered of a refused series.
func Brief(l labels.Labels) labels.Labels {
	return Abridged(cut(l, maxRefusedLabels, maxUnlistedValue))
}

// cut keeps the metric's name, and as many other labels as there is room for whose names are not too long.
func cut(l labels.Labels, most, longest int) labels.Labels {
	fits := l.Len() <= most
	l.Range(func(l labels.Label) { fits = fits && len(l.Name) <= longest })
	if fits {
		return l
	}
	b := labels.NewScratchBuilder(most)
	room := most - 2
	b.Add(cutLabel, strconv.FormatUint(labels.StableHash(l), 36))
	l.Range(func(l labels.Label) {
		if l.Name == model.MetricNameLabel {
			b.Add(l.Name, l.Value)
		} else if room > 0 && len(l.Name) <= longest && l.Name != cutLabel {
			b.Add(l.Name, l.Value)
			room--
		}
	})
	return b.Labels()
}

func IsDigest(value string) bool { return strings.HasPrefix(value, digestMark) }

// ValuesOf returns nil if the label may have any value.
func (u *Unlisted) ValuesOf(name string) []string {
	if values, known := u.values[name]; known || u.more {
		return values
	}
	return lacksLabel
}

// WholeValuesOf is ValuesOf, but also returns nil if a value is known only by its hash.
func (u *Unlisted) WholeValuesOf(name string) []string {
	values := u.ValuesOf(name)
	if slices.ContainsFunc(values, IsDigest) {
		return nil
	}
	return values
}

// Common returns the labels that all of the series are known to have.
func (u *Unlisted) Common() labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	for name, values := range u.values {
		if len(values) == 1 && !IsDigest(values[0]) {
			b.Set(name, values[0])
		}
	}
	return b.Labels()
}

func (u *Unlisted) HasMetric(hash uint32) bool {
	_, has := slices.BinarySearch(u.metrics, hash)
	return has || u.metrics == nil
}

// MayHave reports whether a series fits the description.
func (u *Unlisted) MayHave(l labels.Labels) bool {
	fits := u.HasMetric(MetricHash(l.Get(model.MetricNameLabel)))
	for name, values := range u.values {
		fits = fits && (values == nil || slices.Contains(values, Abridge(l.Get(name))))
	}
	l.Range(func(l labels.Label) {
		_, known := u.values[l.Name]
		fits = fits && (known || u.more)
	})
	return fits
}

// Include adds a series by its abridged labels, and its team's selector or "". Nobody else may have seen u yet.
func (u *Unlisted) Include(l labels.Labels, team string) *Unlisted {
	l = cut(l, formerlyEndlessLabels, math.MaxInt) // Format 4 has left longer ones in checkpoints.
	var others []string                            // the values, in the series so far, of a label that is new
	metric := MetricHash(l.Get(model.MetricNameLabel))
	grown := false
	if u == nil {
		u = &Unlisted{values: map[string][]string{}, metrics: []uint32{metric}, teams: onlyTeam(team)}
		others = []string{}
	} else if !u.more {
		others = lacksLabel
	}
	l.Range(func(l labels.Label) {
		if _, known := u.values[l.Name]; !known && !u.more && l.Name != cutLabel {
			u.values[strings.Clone(l.Name)], grown = others, true
		}
	})
	u.teams = u.teams.with(team)
	partial := l.Has(cutLabel)
	u.more = u.more || partial
	for name, values := range u.values {
		if value := l.Get(name); partial && value == "" {
			u.values[name] = nil
		} else if values != nil && !slices.Contains(values, value) {
			u.values[name], grown = unite(values, []string{strings.Clone(value)}, mostValues(name)), true
		}
	}
	if !u.HasMetric(metric) {
		u.metrics = unite(u.metrics, []uint32{metric}, maxUnlistedMetrics)
	}
	if grown {
		u.shrink()
	}
	return u
}

// mostValues is one for the metric's name, since hashes of those take less room.
func mostValues(name string) int {
	if name == model.MetricNameLabel {
		return 1
	}
	return maxUnlistedBytes
}

func (u *Unlisted) Clone() *Unlisted {
	return &Unlisted{maps.Clone(u.values), u.more, u.metrics, u.teams}
}

func (u *Unlisted) Union(o *Unlisted) *Unlisted {
	if u == nil || o == nil || u.Equal(o) {
		return cmp.Or(u, o)
	}
	both := &Unlisted{values: maps.Clone(u.values), more: u.more || o.more, metrics: unite(u.metrics, o.metrics, maxUnlistedMetrics)}
	both.teams = u.teams.union(o.teams)
	maps.Copy(both.values, o.values)
	for name := range both.values {
		both.values[name] = unite(u.ValuesOf(name), o.ValuesOf(name), mostValues(name))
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
	both = slices.Compact(both)
	if a == nil || b == nil || len(both) > most {
		return nil
	}
	return both
}

// shrink gives up the labels that take most room, until the rest fit. Nobody else may have seen u yet.
func (u *Unlisted) shrink() *Unlisted {
	const overhead = 16
	for {
		total := 0
		most := 0
		largest := ""
		for name, values := range u.values {
			size := overhead + len(name)
			for _, v := range values {
				size += overhead + len(v)
			}
			total += size
			if size > most || size == most && name < largest { // Replicas must choose alike.
				most = size
				largest = name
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

func (u *Unlisted) Equal(o *Unlisted) bool {
	return u == o || u != nil && o != nil && u.more == o.more && slices.Equal(u.metrics, o.metrics) &&
		slices.EqualFunc(u.teams, o.teams, owner.is) && maps.EqualFunc(u.values, o.values, slices.Equal)
}

// intersect returns the labels that two sets agree on.
func Intersect(a, b labels.Labels) labels.Labels {
	var differ []string
	a.Range(func(l labels.Label) {
		if b.Get(l.Name) != l.Value {
			differ = append(differ, l.Name)
		}
	})
	if differ == nil {
		return a
	}
	return labels.NewBuilder(a).Del(differ...).Labels()
}

// Matching stands for series that are known only by what selects them. With no matchers, they may be any.
func Matching(matchers []*labels.Matcher) *Unlisted {
	u := &Unlisted{values: map[string][]string{}, more: true}
	for _, m := range matchers {
		if m.Type == labels.MatchEqual {
			u.values[m.Name] = []string{Abridge(m.Value)}
		}
	}
	return u.shrink()
}

// MetricHash stands for a metric's name.
func MetricHash(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// Values returns those that each label may have, or nil for any, in a new map. With more, the series may have further labels.
func (u *Unlisted) Values() (values map[string][]string, more bool) {
	values = maps.Clone(u.values)
	for name, have := range values {
		if slices.ContainsFunc(have, IsDigest) {
			values[name] = nil
		}
	}
	return values, u.more
}
