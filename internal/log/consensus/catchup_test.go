package consensus_test

import "testing"

// A leader reads its disk while every stream waits. A follower answers many heartbeats before it has synced its first append.
func TestALeaderReadsWhatASlowFollowerLacksAboutOnce(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed, 3)
		w.trimming = false
		w.start(w.Members...)
		w.settle()
		a, b, c := w.Members[0], w.Members[1], w.Members[2]
		w.stop(c)
		before := w.entries
		w.run(40 * second)
		lacked, reads := w.entries-before, a.Reads+b.Reads
		c.SyncTime = 3 * second
		w.start(c)
		w.run(10 * second)
		c.SyncTime = 3
		w.settle()
		if reads = a.Reads + b.Reads - reads; reads == 0 || reads > 2*lacked {
			t.Errorf("seed %d: the leaders made %d reads for %d entries", seed, reads, lacked)
		}
	}
}
