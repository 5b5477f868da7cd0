package rule

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
)

// A Prometheus with the same rules sends their results with its external labels added. Nothing on such a series says
// whether the hosts behind it are among those that the rule here reads. But labels are only ever added on the way.
// So a sent series is no copy if it has just the labels of one result, which `or` sees to, or if it differs from every
// result in the value of a label that both have. Any other may be one, whatever the rule's expression, and is left out.

const (
	// maxMarks bounds the sets of labels by which copies are told from the rest. Beyond it, all that was sent is in doubt.
	maxMarks = 256
	// maxLookups bounds the indexes of one query's results, since a sender chooses which labels its series have.
	maxLookups = 64
)

// sortSent compares the sent series that s matches with the results of its rules, which are those of a query.
// It returns the marks of the copies that are to be left out, and whether there are others.
func (x *expansion) sortSent(s *parser.VectorSelector, query string) (others bool, copies []labels.Labels) {
	sent := x.recordings.sent
	results, known := sent.Results(query)
	index, marks := newResultIndex(results), map[string]labels.Labels{}
	sent.Series(sentWith(s.LabelMatchers, labels.EmptyLabels()), func(series labels.Labels) bool {
		if mark, may := index.copies(series); may {
			marks[mark.String()] = mark
		} else {
			others = true
		}
		known = known && len(marks) <= maxMarks && index.lookups <= maxLookups
		return known
	})
	if !known {
		marks = map[string]labels.Labels{"": labels.EmptyLabels()}
	}
	for _, key := range slices.Sorted(maps.Keys(marks)) {
		if mark := marks[key]; known && x.sendsInputs(s, mark) || !sent.Doubt(mark) {
			copies = append(copies, mark)
		} else {
			others = true
		}
	}
	return others && !slices.ContainsFunc(copies, labels.Labels.IsEmpty), copies
}

// sendsInputs reports whether whoever has a mark sends all that the rules behind s read. Its results are then surely copies.
func (x *expansion) sendsInputs(s *parser.VectorSelector, mark labels.Labels) bool {
	plain := expansion{recordings: &Recordings{byName: x.recordings.byName}}
	inputs := parser.ExtractSelectors(plain.recording(s, 0))
	sendsSome := len(inputs) == 0
	for _, input := range inputs {
		if !mark.IsEmpty() && x.anySent(input, mark) {
			sendsSome = true
		} else if x.anySent(input, labels.EmptyLabels()) { // One that nobody has, like an error that has yet to happen, shows nothing.
			return false
		}
	}
	return sendsSome
}

// A resultIndex has the results of some rules, by the names of their labels.
type resultIndex struct {
	shapes  []*shape
	lookups int
}

type shape struct {
	names   []string
	results []labels.Labels
	values  map[string]map[string]bool // for some of the names, the labels that the results have of those
}

func newResultIndex(results []labels.Labels) *resultIndex {
	index, byNames := &resultIndex{}, map[string]*shape{}
	for _, result := range results {
		names := namesOf(result)
		key := strings.Join(names, "\xff")
		if byNames[key] == nil {
			byNames[key] = &shape{names: names, values: map[string]map[string]bool{}}
			index.shapes = append(index.shapes, byNames[key])
		}
		byNames[key].results = append(byNames[key].results, result)
	}
	return index
}

func namesOf(l labels.Labels) (names []string) {
	l.Range(func(l labels.Label) {
		if !schema.IsMetadataLabel(l.Name) {
			names = append(names, l.Name)
		}
	})
	return names
}

// copies reports whether a series may be a copy of some result. Its mark is the labels that it has beyond that one's.
func (index *resultIndex) copies(series labels.Labels) (mark labels.Labels, may bool) {
	names, before := namesOf(series), unexported(series)
	for _, s := range index.shapes {
		agrees := index.agrees(s, series)
		if agrees && slices.Equal(s.names, names) {
			return mark, false
		} else if !may && (agrees || index.agrees(s, before)) {
			mark, may = labels.NewBuilder(series.DropReserved(schema.IsMetadataLabel)).Del(s.names...).Labels(), true
		}
	}
	return mark, may
}

// agrees reports whether some result of a shape has the same values as a series in all the labels that both have.
func (index *resultIndex) agrees(s *shape, series labels.Labels) bool {
	shared := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return !series.Has(name) })
	key := strings.Join(shared, "\xff")
	if s.values[key] == nil {
		if len(s.values) > 0 {
			index.lookups++
		}
		s.values[key] = map[string]bool{}
		for _, result := range s.results {
			s.values[key][string(result.BytesWithLabels(nil, shared...))] = true
		}
	}
	return s.values[key][string(series.BytesWithLabels(nil, shared...))]
}

// unexported returns a series as it was before a scrape without honor_labels, as of /federate, moved its labels aside.
func unexported(series labels.Labels) labels.Labels {
	b := labels.NewBuilder(series)
	series.Range(func(l labels.Label) {
		if name, moved := strings.CutPrefix(l.Name, model.ExportedLabelPrefix); moved {
			b.Set(name, l.Value)
		}
	})
	return b.Labels()
}
