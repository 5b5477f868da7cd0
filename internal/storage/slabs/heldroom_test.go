package slabs_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"vouch/tools/testkit"
)

// Some panels have a long list of pods to leave out.
func TestAHeldViewCountsItsDefinition(t *testing.T) {
	const views = 20
	var pods []string
	for i := range 1000 {
		pods = append(pods, fmt.Sprint("pod-", i))
	}
	f := startFleet(t, panel(`sum(x)`)) // The heap is the process's, so no test may run beside it.
	open := func(value int) {
		<-f.build(f.heldRead(fmt.Sprintf(`sum(x{n!="%d",pod!~%q})`, value, strings.Join(pods, "|")), 6))
	}
	open(views) // The first sets up what the others share.
	kept, counted := -testkit.LiveHeap(), -f.summaries().HeldWeight()
	for value := range views {
		open(value)
	}
	kept, counted = kept+testkit.LiveHeap(), counted+f.summaries().HeldWeight()
	runtime.KeepAlive(f)
	runtime.KeepAlive(pods)
	t.Logf("a view keeps %d bytes, and counts for %d", kept/views, counted/views)
	if kept <= 0 || kept > 2*counted {
		t.Error("that is too far off")
	}
}
