package shape

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

const (
	// A list of fewer than leastIndexed series has no index, and one of fewer than leastByLabel has only that of the metric name.
	leastIndexed, leastByLabel = 8, 1024
	// mostLabels bounds what the label names in clients' selectors can make a list keep.
	mostLabels = 12
)

// An index has a byte for each series and each label that has been asked for: a hash of its value there. A hundred thousand rules
// each want a few of one exporter's 60,000 series. Searching those bytes takes microseconds, and reading the labels milliseconds.
//
// It is filled by readers, and shared by all the lists of which each begins with the one before.
type index struct {
	mu      sync.Mutex // guards the rest. Hashes are only appended, and read without it
	metrics []byte
	others  []hashedLabel
}

type hashedLabel struct {
	name   string
	hashes []byte
}

// indexed gives the list an index if it has none, and is long enough.
func (l List) indexed() List {
	if l.index == nil && l.Len() >= leastIndexed {
		l.index = new(index)
	}
	return l
}

// hashesOf returns those of a label, or nil if it is not indexed. The caller holds the index's lock.
func (l List) hashesOf(name string) []byte {
	x := l.index
	hashes := &x.metrics
	if name != model.MetricNameLabel {
		place := slices.IndexFunc(x.others, func(other hashedLabel) bool { return other.name == name })
		if place < 0 {
			if l.Len() < leastByLabel || len(x.others) == mostLabels {
				return nil
			}
			place = len(x.others)
			x.others = append(x.others, hashedLabel{name: strings.Clone(name)})
		}
		hashes = &x.others[place].hashes
	}
	*hashes = slices.Grow(*hashes, max(0, l.Len()-len(*hashes)))
	for i := len(*hashes); i < l.Len(); i++ {
		*hashes = append(*hashes, hashOf(l.shapes[i].Get(name)))
	}
	return (*hashes)[:l.Len()]
}

func hashOf(value string) byte { return byte(xxhash.Sum64String(value)) }

// A demand is the hash that a series must have among some.
type demand struct {
	hashes []byte
	hash   byte
}

// appendDemands puts the metric's first, as that mostly rules out the most.
func (l List) appendDemands(demands []demand, matchers []*labels.Matcher) []demand {
	if l.index == nil {
		return demands
	}
	l.index.mu.Lock()
	defer l.index.mu.Unlock()
	for _, m := range matchers {
		if m.Type != labels.MatchEqual {
			continue
		}
		if hashes := l.hashesOf(m.Name); hashes != nil {
			demands = append(demands, demand{hashes, hashOf(m.Value)})
		}
		if m.Name == model.MetricNameLabel {
			slices.Reverse(demands)
		}
	}
	return demands
}

// Candidates yields, in order, the places of at least the shapes that pass some matchers.
func (l List) Candidates(matchers []*labels.Matcher) iter.Seq[int] {
	return func(yield func(int) bool) { l.search(matchers, yield) }
}

func (l List) search(matchers []*labels.Matcher, yield func(int) bool) {
	demands := l.appendDemands(make([]demand, 0, 4), matchers)
	for i := 0; i < l.Len(); i++ {
		if len(demands) > 0 {
			skipped := bytes.IndexByte(demands[0].hashes[i:], demands[0].hash)
			if skipped < 0 {
				return
			}
			i += skipped
		}
		unmet := func(d demand) bool { return d.hashes[i] != d.hash }
		if !slices.ContainsFunc(demands, unmet) && !yield(i) {
			return
		}
	}
}
