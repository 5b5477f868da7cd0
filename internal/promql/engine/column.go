package engine

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	labelset "vouch/internal/promql/shape"
)

// A Column is a stored series that a scan can read without building its labels or copying its samples.
type Column interface {
	// Floats returns the samples from a time on, and perhaps earlier ones. They are the caller's, to change too, until it reads any
	// other series of the set. If all is false, the series has histograms as well.
	Floats(from int64) (_ []promql.FPoint, all bool, _ error)
	// First is a time before which the series has no sample in the selected span.
	First() int64
	// Class returns the number that the projection has given to the series' class.
	Class(*labelset.Projection) int
}

// project has the scan give each result labels that are only sure to be right among some names, and a class.
func (s *scan) project(keeps func(name string) bool) {
	s.projection = &labelset.Projection{Keeps: keeps, Place: func(member labels.Labels) int {
		s.classes = append(s.classes, member)
		return len(s.classes) - 1
	}}
}

// noClass is that of a series whose labels are its own.
const noClass = -1

// identify sets the labels and the class of the series that is being scanned. The column is the same series, or nil.
func (s *scan) identify(series storage.Series, column Column) {
	if column == nil || s.projection == nil {
		s.input[0].Metric, s.class = series.Labels(), noClass
		return
	}
	s.class = column.Class(s.projection)
	s.input[0].Metric = s.classes[s.class]
}

// An instant selector looks back for five minutes, and nearly always finds a sample in the first seconds. So a scan reads only
// that far, and further for a series that has none there.
type shortLook struct {
	reach         int64
	tries, misses int
}

// firstReach is over the commonest interval of scrapes.
const firstReach = 20_000

// floatsOf returns at least those samples of a column that the scan needs.
func (s *scan) floatsOf(column Column) (_ []promql.FPoint, all bool, _ error) {
	look := &s.look
	firstStep := s.grid.Start - s.selector.Offset.Milliseconds()
	if s.call != nil || look.reach >= s.span {
		return column.Floats(math.MinInt64)
	}
	from := firstStep - look.reach
	samples, all, err := column.Floats(from)
	look.tries++
	isEnough := len(samples) > 0 && samples[0].T <= firstStep || column.First() >= from
	if isEnough || !all || err != nil {
		return samples, all, err
	}
	if look.misses++; look.misses > 1+look.tries/32 {
		*look = shortLook{reach: 2 * look.reach}
	}
	return column.Floats(math.MinInt64)
}
