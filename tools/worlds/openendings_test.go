package worlds

import (
	"errors"
	"fmt"
	"testing"

	"vouch/tools/testkit"
)

func TestWorldsInWhichARemovedTargetsSeriesAreElsewhere(t *testing.T) {
	for _, name := range []string{"pusher:rrf,uplag=4 wide=2 count=1 via=1", "pusher:rro,uplag=-4 wide=2 count=1 via=1", "replica:fr,lag=25 replica:fr,phase=7 via=1 count=1"} {
		_, _, failures := judge(t, name)
		var symptom error
		for _, f := range failures {
			symptom = errors.Join(symptom, fmt.Errorf("%s: %s: %s", name, f.Kind, f.Detail))
		}
		testkit.KnownIssue(t, "some-worlds-and-seeds-fail-untraced", symptom)
	}
}
