package consensus_test

import (
	"reflect"
	"testing"
)

// Two volumes are rolled back together while the third member is down. Whether the two went on after their snapshots or lost power
// just then, all three start from equal disks. So no member can mark a loss, unless it does so after every power cut.
func TestTwoVolumesThatAreRolledBackTogetherLeaveTheDisksOfAPowerCut(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.trimming = false
	w.start(w.Members...)
	w.settle()
	a, b, c := w.Members[0], w.Members[1], w.Members[2]
	w.control = true
	w.stop(c)
	w.run(second)
	disks := func() []any { return []any{a.Disk.Snapshot(), b.Disk.Snapshot(), c.Disk.Snapshot()} }
	afterPowerCut := disks()
	restoreA, restoreB := oldSnapshotAndReboot(a), oldSnapshotAndReboot(b)
	w.run(2 * second)
	if reflect.DeepEqual(disks(), afterPowerCut) {
		t.Fatal("nothing was written that could be lost")
	}
	restoreA()
	restoreB()
	if !reflect.DeepEqual(disks(), afterPowerCut) {
		t.Error("the disks show the rollback, so it could be marked")
	}
	w.start(a, b, c)
	w.run(10 * second)
	if w.firstMark(a, 0) != 0 {
		t.Error("every power cut would be marked as a loss")
	}
}
