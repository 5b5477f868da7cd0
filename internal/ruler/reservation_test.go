package ruler

import (
	"testing"

	"vouch/internal/query/querytest"
)

func TestARulesEstimateCountsWhatItsPatternsCompileTo(t *testing.T) {
	const alerts, dnsName = 50, `[a-z0-9-]{1,63}([.][a-z0-9-]{1,63}){1,4}`
	d := deskOn(t, querytest.NewWithMemory(t, 1, epoch, chainMemory))
	kept := d.keptBy(func() {
		d.load("alerts", manyRules(alerts, `alert: A%[1]d, expr: 'sum(x{host=~"`+dnsName+`:%[1]d"}) > 0'`))
		for _, r := range d.rules.Load().Alerting {
			d.slot(r)
		}
	})
	estimate := d.weigher.weigh(d.ledger.Rules(), d.KnownRecordings().Book(), 1, 1)[""]
	if kept > estimate*5/4 || estimate > 2*kept {
		t.Errorf("a rule keeps %d bytes, for an estimate of %d", kept/alerts, estimate/alerts)
	}
}
