package clock

import (
	"fmt"
	"testing"
	"time"

	"vouch/tools/testkit"
)

// The server reads its clock just before it replies, so the request has taken all the time.
func TestASlowFirstReplyLeavesNoScrapeMisdated(t *testing.T) {
	const truth, ahead, roundTrip = 1000 * time.Hour, time.Hour, 5 * time.Second
	c := NewCollector(func() (wall, monotonic time.Duration) { return truth + ahead, time.Minute })
	c.Follow(truth.Milliseconds(), roundTrip)
	c.Follow(truth.Milliseconds(), time.Millisecond)
	var symptom error
	if left := ahead + c.StartedOff(); left.Abs() > Tolerance {
		symptom = fmt.Errorf("its earlier scrapes are dated %s late", left)
	}
	testkit.KnownIssue(t, "a-slow-first-reply-misdates-scrapes", symptom)
}
