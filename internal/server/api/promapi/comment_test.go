package promapi

import (
	"net/url"
	"testing"

	"vouch/internal/server/api/call"
)

func TestACommentSetsTheCoverage(t *testing.T) {
	for _, c := range [][3]string{
		{"sum(x) # min_coverage=0", "sum(x)", "0"},
		{"#min_coverage = 0.5 \r\nsum(x) # why", "sum(x) # why", "0.5"},
		{`x{a="# min_coverage=0"}`, `x{a="# min_coverage=0"}`, "1"},
		{`x{min_coverage="0"} # not min_coverage=0`, `x{min_coverage="0"} # not min_coverage=0`, "1"},
	} {
		p := call.Params{Values: url.Values{"query": {c[0]}, "min_coverage": {"1"}}}
		takeCoverageComment(&p)
		if p.Get("query") != c[1] || p.Get("min_coverage") != c[2] {
			t.Errorf("%q gives %q", c[0], p.Values)
		}
	}
}
