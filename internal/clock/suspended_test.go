package clock

import (
	"testing"
	"time"
)

func TestACollectorThatIsAloneCountsASuspensionAndNoStepOfItsClock(t *testing.T) {
	var ran, slept, stepped time.Duration
	machine := Source(func() (wall, monotonic time.Duration) { return beginning + ran + slept + stepped, ran })
	c := NewCollector(machine.ThroughSuspensions(func() Uptime { return Uptime{Elapsed: time.Hour + ran + slept} }))
	for i, passes := range [][]*time.Duration{{&ran}, {&slept}, {&stepped}, {&ran}, {&slept, &stepped}, {&ran, &slept}} {
		for _, clock := range passes {
			*clock += 5 * time.Minute
		}
		if off := time.Duration(c.Now().UnixNano()) - (beginning + ran + slept); off != 0 {
			t.Fatalf("after step %d its time is off by %v", i, off)
		}
	}
}
