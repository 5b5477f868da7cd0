package coverage

import (
	"strconv"
	"strings"
	"testing"

	"vouch/internal/promql/engine"
)

func TestALabelThatIsCostlyToFollowIsTakenAsUnknown(t *testing.T) {
	f := func(replacement, expr string, want bool) {
		t.Helper()
		p := replace("a", replacement, "instance", expr)(Pattern{}.with("instance", "host-17"))
		if _, known := p.find("a"); known != want {
			t.Errorf("%.20s by %.20s: known is %t", expr, replacement, known)
		}
	}
	f("$1", "host-(.*)", true)
	f(strings.Repeat("$1", 10_000), "(.*)", false)
	f("$1", strings.Repeat("(.*)", 300), false)
}

func TestManyOperandsThatEachWithholdMuchAreWithheldWhole(t *testing.T) {
	f := func(operands, groups, want int) {
		t.Helper()
		expr, err := engine.Parse("x" + strings.Repeat(" + x", operands-1))
		if err != nil {
			t.Fatal(err)
		}
		withheld, blank := NewRule(expr, "instance").spread(expr, engine.Grid{}, policy{forClients: true}, func(*operand, engine.Grid) (found []Withheld, _ bool) {
			for i := range groups {
				found = append(found, Withheld{Pattern: Pattern{}.with("instance", strconv.Itoa(i))})
			}
			return found, false
		})
		if len(withheld) != want || blank != (want == 1) {
			t.Errorf("%d operands with %d groups: %d are withheld, and that it is blank is %v", operands, groups, len(withheld), blank)
		}
	}
	f(20, 1000, 1000)
	f(2, 70_000, 70_000)
	f(10, 15_000, 1)
}
