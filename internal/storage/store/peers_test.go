package store

import (
	"testing"
	"testing/synctest"
)

func TestReplicasHaveKeptUpOnlyOnceTheSlowestHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p peers
		p.ticked("b")
		p.heard(progress{Store: "b", Applied: new(uint64(0))})
		p.heard(progress{Store: "c", Applied: new(uint64(1))})
		if p.keptUp(1) {
			t.Error("over-quota data need not wait for b")
		}
		p.heard(progress{Store: "b", Applied: new(uint64(1))})
		if !p.keptUp(1) {
			t.Error("it waits though both have applied the record")
		}
	})
}
