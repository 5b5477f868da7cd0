package roster

import (
	"errors"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/testkit"
)

// namedAfterChange returns what is named of a series whose target gets another value of one label, and fails from then on.
func namedAfterChange(t *testing.T, label string, restarts bool) string {
	old := labels.FromStrings("__name__", "up", "instance", "a", "job", "j", "zone", "a")
	with := func(name, value string) labels.Labels { return labels.NewBuilder(old).Set(name, value).Labels() }
	h := &pushedHistory{interval: 15_000, names: []labels.Labels{with("__name__", "x"), old, with(label, "b")}, rows: [][]byte{
		[]byte("11111111s......."),
		[]byte("11111111s......."),
		[]byte(".........0000000"),
	}}
	return string(h.deliver(t, h.inOrder(), restarts)[0][8:])
}

func TestATargetThatFailsUnderAnotherValueOfALabelIsNamed(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		if got := namedAfterChange(t, "zone", restarts); got != "ffffffff" {
			t.Errorf("restarts %v: named %q", restarts, got)
		}
	}
}

func TestATargetThatFailsUnderAnotherJobIsNamed(t *testing.T) {
	var symptom error
	if namedAfterChange(t, "job", false) != "ffffffff" {
		symptom = errors.New("nobody is named")
	}
	testkit.KnownIssue(t, "pushed-target-fails-under-another-name", symptom)
}
