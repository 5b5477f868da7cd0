package ruler

import (
	"fmt"
	"testing"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

func TestATeamsRetentionArchivesNoOtherTeamsRule(t *testing.T) {
	d := newArchiveDesk(t)
	load := func(depot, rest string) {
		owner := must(team.New(apiv1.Team{Name: depot, Selector: fmt.Sprintf(`{depot=%q}`, depot)}))
		file := must(rule.Defaults{}.ParseFor(t.Context(), owner, []byte(`groups: [{name: g, interval: 1m, rules: [{record: hosts, `+rest+`}]}]`)))
		d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: map[string]rule.File{depot: file}}})
	}
	const then = epoch + 40*archiveMinute
	load("d0", `expr: count(load), labels: {vouch_retention: 30d}`)
	load("d2", `expr: count(load)`)
	d.archiveAll()
	load("d2", `expr: 2 * count(load)`)
	d.wantValues(`hosts{depot="d2"}`, then, "", 6)
	d.expire()
	d.wantValues(`hosts{depot="d0"}`, then, "archive", 3)
	d.wantValues(`sum(hosts)`, then, "retention", 3)
}
