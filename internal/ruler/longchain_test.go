package ruler

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

func TestAChainOfRulesKeepsMemoryByItsLength(t *testing.T) {
	const length, mayKeep = 500, 16 << 10
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // This one empties the pools.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var rules []string
	for i := range length {
		rules = append(rules, fmt.Sprintf(`{record: r%d, expr: r%d + 1}`, i+1, i))
	}
	d := newDesk(t, epoch)
	d.pushSteps(4, `r0{instance="h"} 0`)
	d.load("chain.yml", `groups: [{name: g, rules: [`+strings.Join(rules, ",")+`]}]`)
	before := live()
	if err := differs(values(must(d.Ask(fmt.Sprint("r", length), querytest.At(d.Now())))), length); err != nil {
		t.Fatal(err)
	}
	var symptom error
	if each := (live() - before) / length; each > mayKeep {
		symptom = fmt.Errorf("one query leaves %d KiB for each rule", each>>10)
	}
	runtime.KeepAlive(d)
	testkit.KnownIssue(t, "a-long-chain-of-rules-fills-memory", symptom)
}
