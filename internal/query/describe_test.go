package query_test

import (
	"fmt"
	"strings"
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
)

func TestTheMissingAreDescribedByTheBroadestLabelThatOnlyTheyHave(t *testing.T) {
	for name, c := range map[string]struct {
		dark             []int
		warning, refusal string
	}{
		"a zone":           {[]int{0, 1, 2, 3}, `4 producers are absent, all with zone="z0" (h0,`, `All 4 producers with zone="z0" are absent since`},
		"a rack":           {[]int{4, 5}, `all with rack="r2"`, `the result is 12. Add rack!="r2" to leave them out, or the comment`},
		"and one more":     {[]int{0, 8, 9, 10, 11}, `5 producers are absent, 4 of them with zone="z2"`, `All 4 producers with zone="z2"`},
		"here and there":   {[]int{0, 4, 8}, `3 producers are absent (h0, h4, h8)`, "absent (h0, h4, h8). Over the saved samples, the result is 12. Add the comment"},
		"a part of a zone": {[]int{0, 2}, `2 producers are absent (h0, h2)`, "(h0, h2)"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			for i := range 12 {
				s.senders[fmt.Sprint(i)] = &sender{series: fmt.Sprintf("x{instance='h%d',job='node',rack='r%d',zone='z%d'} 1", i, i/2, i/4), every: 5}
			}
			s.until(60)
			for _, i := range c.dark {
				delete(s.senders, fmt.Sprint(i))
			}
			s.until(120)
			for _, source := range []certificate.Source{certificate.Summary, certificate.Summary, certificate.Exact} {
				at := querytest.At(fromStart(110))
				if _, err := s.Ask(`sum(x)`, at, querytest.From(source)); !strings.Contains(fmt.Sprint(err), c.refusal) {
					t.Errorf("from %s, the refusal is: %v", source, err)
				}
				if a, _ := s.Ask(`sum(x)`, at, querytest.From(source), querytest.MinCoverage(0)); !strings.Contains(fmt.Sprint(a.Warnings), c.warning) {
					t.Errorf("from %s, the warnings are %s", source, a.Warnings)
				}
			}
		})
	}
}
