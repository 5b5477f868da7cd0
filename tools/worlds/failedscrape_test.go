package worlds

import (
	"fmt"
	"slices"
	"testing"

	"vouch/tools/testkit"
)

func TestAPairIsNotNamedIfOneReplicaFailsJustAsTheOtherRecovers(t *testing.T) {
	namedInVain := func(name string) error {
		_, record, failures := judge(t, name)
		if times := publishedTimes(record); len(failures) > 0 || !slices.Equal(times[5:11], []int{60, 71, 81, 90, 100, 110}) {
			t.Errorf("%s: the scrapes of %v are published, with the failures %v", name, times, failures)
		}
		for _, a := range record.History {
			if a.Caveat != "" {
				return fmt.Errorf("%s at %d: %s", a.Metric, a.At, a.Caveat)
			}
		}
		return nil
	}
	if err := namedInVain("replica:ffo replica:ooffo,phase=1 count=1"); err != nil {
		t.Error(err)
	}
	testkit.KnownIssue(t, "a-pair-is-named-around-a-failed-scrape", namedInVain("replica:ffo,lag=2 replica:ooffo,phase=1 count=1"))
}
