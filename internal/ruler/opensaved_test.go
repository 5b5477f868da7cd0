package ruler

import (
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/memory"
	"vouch/tools/testkit"
)

// The rules come from the log, as at a start after --memory was lowered, so nothing refuses them.
func TestSavedRecordingRulesKeepToTheirShare(t *testing.T) {
	const size memory.Size = 100 << 20
	const dnsName = `[a-z0-9-]{1,63}([.][a-z0-9-]{1,63}){1,4}`
	d := deskOn(t, querytest.NewWithMemory(t, 1, epoch, size))
	kept := d.keptBy(func() {
		file := must(rule.Parse([]byte(manyRules(150, `record: r%[1]d, expr: 'sum(x{host=~"`+dnsName+`:saved%[1]d"})'`))))
		d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: map[string]rule.File{"saved": file}}})
		d.KnownRecordings().Book()
	})
	testkit.KnownIssue(t, "saved-recording-rules-stay-parsed", testkit.SymptomIf(kept > size.Rules()*3/2, "they keep %d KiB, and their share is %d", kept>>10, size.Rules()>>10))
}
