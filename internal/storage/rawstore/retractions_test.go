package rawstore

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/testkit"
)

// Every read goes through all the heads, and so does every further retraction.
func TestRetractionsDoNotLeaveAHeadEach(t *testing.T) {
	const retractions = 50
	f := start(t)
	for at := int64(1); at <= retractions; at++ {
		f.add(point{0, at})
		f.must(f.db.DeleteSamples([]labels.Labels{labels.FromStrings("__name__", "m", "n", "0")}, []int64{at}))
	}
	if len(f.db.tombstones) == 0 {
		t.Fatal("nothing was retracted")
	}
	var symptom error
	if len(f.db.heads) >= retractions {
		symptom = fmt.Errorf("%d retractions leave %d heads", retractions, len(f.db.heads))
	}
	testkit.KnownIssue(t, "retracting-start-zeros-is-slow", symptom)
}
