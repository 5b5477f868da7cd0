package collector

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

func TestRedatingMovesAllButWhatTargetsHaveDated(t *testing.T) {
	d, b := newDating(), batch.Batch{Producer: "h", Kind: batch.Resend, Failing: []int64{20}}
	stamped, plain := labels.FromStrings("__name__", "stamped"), labels.FromStrings("__name__", "plain")
	d.stamped[labels.StableHash(stamped)] = true
	b.Samples.Add(stamped, []promql.FPoint{{T: 5, F: 1}}, nil)
	b.Samples.Add(plain, []promql.FPoint{{T: 10, F: 2}, {T: 20, F: 3}}, nil)
	b.Samples.Notes = []batch.Note{{T: 10, Kind: batch.Stamped}, {T: 10, Series: 1, Interval: 10}}
	if err := b.Decode(d.redate(b.AppendTo(nil), 1000, format.Newest())); err != nil {
		t.Fatal(err)
	}
	names, _ := b.Samples.SeriesList.Decode()
	got := fmt.Sprint(names, b.Samples.Times, b.Samples.Floats, b.Samples.Notes, b.Failing)
	if want := `[{__name__="plain"}] [1010 1020] [2 3] [{1010 0 10 0 0}] [1020]`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
