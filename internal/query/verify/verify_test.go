package verify

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/common/model"

	"vouch/internal/certificate"
	"vouch/internal/wire/promjson"
)

func TestCompareFindsEveryKindOfDifference(t *testing.T) {
	f := func(bound float64, summary, exact, want string) {
		t.Helper()
		var results [2]promjson.Result
		for i, text := range []string{summary, exact} {
			if err := json.Unmarshal([]byte(`{"resultType":"vector","result":[`+text+`]}`), &results[i]); err != nil {
				t.Fatal(err)
			}
		}
		v := compare(certificate.Certificate{Error: certificate.Bound{Bound: bound}}, results[0].Series, results[1].Series)
		if got := fmt.Sprintf("%d of %d identical, %d wrong", v.Identical, v.Points, len(v.Differences)); got != want {
			t.Errorf("%s against %s: %s, want %s", summary, exact, got, want)
		}
	}
	point := func(name string, at int, v string) string {
		return fmt.Sprintf(`{"metric":{"a":%q},"value":[%d,%q]}`, name, at, v)
	}
	histogram := func(bucket string) string {
		return `{"metric":{"a":"x"},"histogram":[1,{"count":"2","sum":"3","buckets":[[0,"1","2","` + bucket + `"]]}]}`
	}
	const same, near, wrong, apart = "1 of 1 identical, 0 wrong", "0 of 1 identical, 0 wrong", "0 of 1 identical, 1 wrong", "0 of 2 identical, 2 wrong"
	f(0, point("x", 1, "5"), point("x", 1, "5"), same)
	f(0, point("x", 1, "NaN"), point("x", 1, "NaN"), same)
	f(0, point("x", 1, "+Inf"), point("x", 1, "+Inf"), same)
	f(0, histogram("2"), histogram("2"), same)
	f(0.01, point("x", 1, "100.9"), point("x", 1, "100"), near)
	f(0.01, point("x", 1, "101.1"), point("x", 1, "100"), wrong)
	f(0, point("x", 1, "100.000001"), point("x", 1, "100"), wrong)
	f(0, point("x", 1, "1000000000000001"), point("x", 1, "1e15"), wrong)
	f(0.01, point("x", 1, "1e-300"), point("x", 1, "0"), wrong)
	f(0.01, point("x", 1, "NaN"), point("x", 1, "1"), wrong)
	f(0.01, point("x", 1, "1"), point("x", 1, "+Inf"), wrong)
	f(0.01, point("x", 1, "0"), "", wrong)
	f(0, histogram("1"), histogram("2"), wrong)
	f(0, histogram("2"), point("x", 1, "2"), wrong)
	f(0, point("x", 1, "5"), point("y", 1, "5"), apart)
	f(0, point("x", 1, "5"), point("x", 2, "5"), apart)
}

func TestARankBoundHoldsBetweenItsEnds(t *testing.T) {
	const missing = -1
	f := func(wrong int, values ...model.SampleValue) { // summary, exact, and the two ends
		t.Helper()
		answers := make([]model.Matrix, len(values))
		for i, v := range values {
			if v != missing {
				answers[i] = model.Matrix{{Values: []model.SamplePair{{Value: v}}}}
			}
		}
		v := compare(certificate.Certificate{Error: certificate.Bound{Kind: certificate.Rank, Bound: 0.005}}, answers[0], answers[1], answers[2:]...)
		if _, err := json.Marshal(v); err != nil || len(v.Differences) != wrong {
			t.Errorf("%v: %+v, %v; want %d differences", values, v, err, wrong)
		}
	}
	f(0, 150, 100, 90, 200)
	f(0, 90, 100, 200, 90) // The query reverses the order.
	f(0, 1, 0, 0, 2)
	f(1, 100.1, 100, 90, 100)
	f(1, 89, 100, 90, 200)
	f(0, 80, 100, missing, 200) // A threshold cuts that end off.
	f(1, 201, 100, missing, 200)
	f(1, 150, missing, 90, 200)
	f(1, missing, 100, 90, 200)
	f(0, missing, missing, missing, 200)
}

func TestShiftRanks(t *testing.T) {
	got, err := shiftRanks(`2 * quantile by (d) ((0.875), x)`, 0.25)
	if want := []string{`2 * quantile by (d) ((0.625), x)`, `2 * quantile by (d) ((1), x)`}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
	if got, err := shiftRanks(`depot:weight:p90`, 0.25); err == nil {
		t.Errorf("a query without a quantile gave %q", got)
	}
}
