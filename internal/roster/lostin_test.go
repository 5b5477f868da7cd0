package roster

import (
	"testing"

	"vouch/internal/wire/batch"
)

func TestACheckpointShowsItsLostTimeToABackup(t *testing.T) {
	r := New("instance")
	r.Begin(1, 3_000_000)
	if lost := LostIn("instance", r.Checkpoint()); len(lost) > 0 {
		t.Errorf("%v is lost in a sound log", lost)
	}
	r.Lose(batch.Span{From: 1_000_000, To: 2_000_000})
	if lost := LostIn("instance", r.Checkpoint()); len(lost) != 1 || lost[0].From > 1_000_000 || lost[0].To < 2_000_000 {
		t.Errorf("%v is lost after a rollback", lost)
	}
}
