package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARampLetsAFewInAtATimeAndAllInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRamp(1)
		leave := r.Enter(t.Context())
		var entered atomic.Int32
		for range 5000 {
			go func() { r.Enter(t.Context()); entered.Add(1) }() // None of these leaves.
		}
		expect := func(when string, want int32) {
			synctest.Wait()
			if got := entered.Load(); got != want {
				t.Errorf("%s, %d have entered, want %d", when, got, want)
			}
		}
		expect("at first", 7)
		leave()
		expect("when one has left", 8)
		time.Sleep(rampHold)
		expect("when the first have had their time", 16)
		time.Sleep(rampWait)
		expect("in the end", 5000)
	})
}
