package promapi

import (
	"errors"
	"net"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/readstream"
)

// A Prometheus adds a matcher for each of its external labels, takes those labels off the reply, and merges the rest with its own series as if
// they were still in order. They are not where one series has all of another's labels and one more, and that other then counts twice.
// So a stream is put in the order that it will have. A Prometheus sorts any other reply itself, which must therefore come without the labels.

// externalLabels are the names of those that the reader of a query will take off.
type externalLabels []string

// externalLabelsOf goes by their place. They are the last matchers, in order, and so follow that on the name in `x{job="a"}`.
// A selector that has its name elsewhere may end in the like, so the names that the cluster knows as external come first.
func externalLabelsOf(q *prompb.Query, known labels.Labels) (last externalLabels) {
	if q.Hints == nil { // It is no engine's.
		return nil
	}
	followsName := false
	for _, m := range slices.Backward(q.Matchers) {
		if m.Type != prompb.LabelMatcher_EQ || m.Value == "" {
			break
		} else if followsName = m.Name == model.MetricNameLabel; followsName || len(last) > 0 && m.Name >= last[0] {
			break
		}
		last = slices.Insert(last, 0, m.Name)
	}
	if first := slices.IndexFunc(last, known.Has); first >= 0 {
		return last[first:]
	} else if followsName {
		return last
	}
	return nil
}

func (e externalLabels) has(l prompb.Label) bool { return slices.Contains(e, l.Name) }

func (e externalLabels) without(series []prompb.Label) labels.Labels {
	var b labels.ScratchBuilder
	for _, l := range series {
		if !e.has(l) {
			b.Add(l.Name, l.Value)
		}
	}
	return b.Labels()
}

// mend takes them off a result whose order they change. Any other stays as it is, so that a wrong guess at them does no harm.
func (e externalLabels) mend(result *prompb.QueryResult) {
	if e == nil {
		return
	}
	type both struct{ with, without labels.Labels }
	all := make([]both, len(result.Timeseries))
	for i, s := range result.Timeseries {
		all[i] = both{externalLabels(nil).without(s.Labels), e.without(s.Labels)}
	}
	slices.SortFunc(all, func(a, b both) int { return labels.Compare(a.with, b.with) })
	if slices.IsSortedFunc(all, func(a, b both) int { return labels.Compare(a.without, b.without) }) {
		return
	}
	for _, s := range result.Timeseries {
		s.Labels = slices.DeleteFunc(s.Labels, e.has)
	}
}

var errOutOfOrder = errors.New("without the reader's external labels, the series of two pages are out of order; select fewer")

// reorder sorts a page of frames, of one series each, that follows a series. It returns the last.
func (e externalLabels) reorder(page [][]byte, after labels.Labels) (last labels.Labels, _ error) {
	type framed struct {
		series labels.Labels
		frame  []byte
	}
	all, frames := make([]framed, 0, len(page)), net.Buffers(slices.Clone(page))
	err := readstream.Each(&frames, func(s *prompb.ChunkedSeries) error {
		all = append(all, framed{e.without(s.Labels), page[len(all)]})
		return nil
	})
	if err != nil {
		return last, err
	}
	slices.SortFunc(all, func(a, b framed) int { return labels.Compare(a.series, b.series) })
	if labels.Compare(all[0].series, after) < 0 {
		return last, errOutOfOrder
	}
	for i := range all {
		page[i] = all[i].frame
	}
	return all[len(all)-1].series, nil
}
