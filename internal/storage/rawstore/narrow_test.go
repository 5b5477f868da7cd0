package rawstore

import (
	"maps"
	"math"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestNarrowLeavesOnlySomeProducersOnTheDisk(t *testing.T) {
	coldSoon(t)
	f := start(t)
	for h := range 4 { // Each hour has its own series, so the earlier ones go cold.
		app := f.db.Appender(t.Context())
		for n := range 128 {
			p := point{3 * (128*h + n), int64(h)*hour + 1}
			_, err := app.Append(0, labels.FromStrings("__name__", "m", "n", strconv.Itoa(p.series), "instance", strconv.Itoa(p.series%2)), p.t, p.value())
			f.must(err)
			f.points[p] = true
		}
		f.must(app.Commit())
		f.save()
	}
	f.must(f.db.Delete([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "n", "6")}, math.MinInt64, math.MaxInt64, func([]labels.Labels) {}))
	delete(f.points, point{6, 1})
	f.save()
	f.crash()
	if len(f.db.names.Load().coldIndexes) == 0 {
		t.Fatal("no series is cold")
	}

	f.must(f.db.Narrow(t.Context(), func(producer string) bool { return producer == "0" }))
	maps.DeleteFunc(f.points, func(p point, _ bool) bool { return p.series%2 == 1 })
	f.save()
	f.crash()
	var stored int64
	for _, s := range f.db.segments {
		stored += s.Samples
	}
	if stored != 255 || len(f.points) != 255 {
		t.Errorf("%d samples are stored, and %d are read", stored, len(f.points))
	}
}
