package batch

import (
	"reflect"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

func TestJoinNamesEachSeriesOnce(t *testing.T) {
	a, b, c := labels.FromStrings("x", "a"), labels.FromStrings("x", "b", "y", "b"), labels.FromStrings("x", "c")
	one, two, three := promql.FPoint{T: 1, F: 10}, promql.FPoint{T: 2, F: 20}, []promql.HPoint{{T: 3, H: &histogram.FloatHistogram{Count: 1}}}
	var first, second, want Samples
	first.Add(a, []promql.FPoint{one}, nil)
	first.Add(b, []promql.FPoint{one}, nil)
	second.Add(c, []promql.FPoint{two}, nil)
	second.Add(a, []promql.FPoint{two}, three)
	want.Add(a, []promql.FPoint{one, two}, three)
	want.Add(b, []promql.FPoint{one}, nil)
	want.Add(c, []promql.FPoint{two}, nil)
	want.Digest = want.SeriesList.Digest()
	if got := Join(&first, &Samples{}, &second); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
