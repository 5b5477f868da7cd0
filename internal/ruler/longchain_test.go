package ruler

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/memory"
	"vouch/internal/wire/refusal"
	"vouch/tools/testkit"
)

const chainMemory memory.Size = 512 << 20

// chainDesk has rules that each read the one before.
func chainDesk(t *testing.T, length int) *desk {
	var rules []string
	for i := range length {
		rules = append(rules, fmt.Sprintf(`{record: r%d, expr: r%d + 1}`, i+1, i))
	}
	d := deskOn(t, querytest.NewWithMemory(t, 2, epoch, chainMemory))
	d.pushSteps(4, `r0{instance="h"} 0`)
	d.load("chain.yml", `groups: [{name: g, rules: [`+strings.Join(rules, ",")+`]}]`)
	return d
}

// keptBy returns by how much some work grows the live heap.
func (d *desk) keptBy(work func()) int64 {
	defer runtime.KeepAlive(d)
	before := testkit.LiveHeap()
	work()
	return testkit.LiveHeap() - before
}

func (d *desk) checkLink(n int) {
	d.t.Helper()
	if err := differs(values(must(d.Ask(fmt.Sprint("r", n), querytest.At(d.Now())))), float64(n)); err != nil {
		d.t.Fatal(err)
	}
}

func TestAChainOfRulesKeepsMemoryByItsLength(t *testing.T) {
	const length, mayKeep = 500, 16 << 10
	d := chainDesk(t, length)
	kept := d.keptBy(func() { d.checkLink(length) })
	cached := d.Rig.Engine.CacheBytes()
	if each := (kept - cached) / length; each > mayKeep || cached > chainMemory.Results()/2 {
		t.Errorf("one query leaves %d KiB in the caches, and %d KiB more for each rule", cached>>10, each>>10)
	}
}

func TestTooLongAChainIsRefusedAndFailsNoRule(t *testing.T) {
	d := chainDesk(t, 700)
	_, err := d.Ask("r700", querytest.At(d.Now()))
	if refused, ok := errors.AsType[*refusal.Error](err); !ok || !refused.Final || !strings.Contains(refused.Message, "--memory") {
		t.Errorf("got %v, want a final refusal for memory", err)
	}
	d.checkLink(400)
}

// A leavingClient is gone once it has been looked for so many times.
type leavingClient struct {
	context.Context
	looks int
}

func (c *leavingClient) Err() error {
	if c.looks--; c.looks < 0 {
		return context.Canceled
	}
	return nil
}

func TestAChainIsNotFollowedAfterItsClientHasLeft(t *testing.T) {
	d := chainDesk(t, 500)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := d.Rig.Engine.Query(&leavingClient{t.Context(), 20}, query.Request{Expr: "r500", Grid: querytest.At(d.Now()), Options: query.Defaults()})
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, context.Canceled) || taken > 2<<20 {
		t.Errorf("got %v after %d KiB were allocated", err, taken>>10)
	}
}

func TestTextsThatReadManyRulesCountInTheCache(t *testing.T) {
	const texts, mayKeep = 100, 16 << 10
	d := chainDesk(t, 300)
	d.checkLink(300)
	before := d.Rig.Engine.CacheBytes()
	kept := d.keptBy(func() {
		for i := range texts {
			must(d.Ask(fmt.Sprintf(`r300{a!="%d"}`, i), querytest.At(d.Now())))
		}
	})
	if each := (kept - (d.Rig.Engine.CacheBytes() - before)) / texts; each > mayKeep {
		t.Errorf("each text leaves %d KiB that no cache counts", each>>10)
	}
}
