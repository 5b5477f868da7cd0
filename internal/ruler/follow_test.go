package ruler

import (
	"testing"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/ruler/alert"
)

func TestTheLedgerKeepsTheTimeOfAnEmptyEntry(t *testing.T) {
	d := newDesk(t, 1_000_000)
	if d.Doubt() != 0 {
		t.Error("a sound log is doubted")
	}
	d.apply(shardlog.Entry{Position: d.ledger.Position + 1})
	if until := d.Doubt().Until(d.Now()); until != d.Now() {
		t.Errorf("before the next record, the doubt is until %d", until)
	}
	want := d.Now()
	for range 2 {
		d.record(alert.Record{})
		d.Advance(time.Second)
	}
	if err := d.Ruler.load(statelog.EncodeQuickly(d.Ledger())); err != nil || d.Doubt().Until(d.Now()) != want {
		t.Errorf("from a snapshot, the doubt is until %d and not %d: %v", d.Doubt(), want, err)
	}
}
