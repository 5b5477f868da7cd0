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
	var kept, counted int64
	for round := range 4 { // Now and then the process sets up something of megabytes, which is no view's.
		kept, counted = -testkit.LiveHeap(), -f.summaries().HeldWeight()
		for value := range views {
			open(round*views + value)
		}
		kept, counted = kept+testkit.LiveHeap(), counted+f.summaries().HeldWeight()
		runtime.KeepAlive(f)
		if 0 < kept && kept <= 2*counted {
			return
		}
	}
	t.Errorf("a view keeps %d bytes, and counts for %d", kept/views, counted/views)
}
