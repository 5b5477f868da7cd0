package client

import (
	"encoding/json"
	"fmt"
	"testing"

	"vouch/internal/certificate"
)

func TestCompareFindsEveryKindOfDifference(t *testing.T) {
	f := func(bound float64, summary, exact, want string) {
		t.Helper()
		var results [2]Result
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
	f(0.01, point("x", 1, "1e-300"), point("x", 1, "0"), wrong)
	f(0.01, point("x", 1, "NaN"), point("x", 1, "1"), wrong)
	f(0.01, point("x", 1, "1"), point("x", 1, "+Inf"), wrong)
	f(0.01, point("x", 1, "0"), "", wrong)
	f(0, histogram("1"), histogram("2"), wrong)
	f(0, histogram("2"), point("x", 1, "2"), wrong)
	f(0, point("x", 1, "5"), point("y", 1, "5"), apart)
	f(0, point("x", 1, "5"), point("x", 2, "5"), apart)
}
