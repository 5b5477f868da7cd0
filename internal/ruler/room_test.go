package ruler

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

// manyRules returns a file of rules from a template, whose %[1]d is a rule's number.
func manyRules(count int, template string) string {
	file := []byte("groups:\n- name: g\n  interval: 1m\n  rules:\n")
	for i := range count {
		file = fmt.Appendf(file, "  - {"+template+"}\n", i)
	}
	return string(file)
}

// The oracle is the heap, once each rule has been planned and has decided some steps.
func FuzzRulesKeepAboutWhatIsEstimated(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		shards, links := 1+rng.IntN(8), 0
		expr := `sum by (instance) (rate(r0{path!="/%[1]d"}[5m]))`
		switch seed % 4 {
		case 1:
			expr += strings.ReplaceAll(" + "+expr+" / max by (instance) (r0{a=~\"x.*%[1]d\"})", "path", "route")
		case 2:
			expr = strings.Replace(expr, "path", `job="`+strings.Repeat("j", 500+rng.IntN(1000))+`",path`, 1)
		case 3:
			links = 200 + rng.IntN(200)
			expr = fmt.Sprintf(`r%d{a!="%%[1]d"}`, links)
		}
		d := deskOn(t, querytest.NewWithMemory(t, shards, epoch, chainMemory))
		d.pushSteps(4, `r0{instance="h"} 0`)
		var chain []string
		for i := range links {
			chain = append(chain, fmt.Sprintf(`{record: r%d, expr: r%d + 1}`, i+1, i))
		}
		d.load("chain", `groups: [{name: g, rules: [`+strings.Join(chain, ",")+`]}]`)
		weigh := func() int64 {
			return d.weigher.weigh(d.ledger.Rules(), d.KnownRecordings().Book(), shards, shards)[""]
		}
		const alerts = 200
		before := weigh()
		kept := d.keptBy(func() {
			d.load("alerts", manyRules(alerts, "alert: A%[1]d, expr: '"+expr+" < 0', annotations: {summary: it is low}"))
			for _, r := range d.rules.Load().Alerting {
				d.slot(r)
			}
			if links == 0 { // Evaluating a chain is slow, and its steps have a share of their own.
				d.pushSteps(8, `r0{instance="h"} 0`)
				d.catchUp()
			}
		})
		runtime.KeepAlive(d)
		estimate := weigh() - before
		t.Logf("%d shards: a rule keeps %d bytes, for an estimate of %d", shards, kept/alerts, estimate/alerts)
		if kept > estimate*5/4 || estimate > 3*kept {
			t.Errorf("seed %d, %d shards: each of %.80s keeps %d bytes, for an estimate of %d", seed, shards, expr, kept/alerts, estimate/alerts)
		}
	})
}

func TestAnEditThatDoesNotFitIsRefusedUnlessItAddsNothing(t *testing.T) {
	t.Parallel()
	d := deskOn(t, querytest.NewWithMemory(t, 8, epoch, chainMemory))
	// Each of these rules takes 0.6 to 1.4 MiB, of 124, by how many shards are held.
	file := func(owner string, count int) rule.File {
		f := must(rule.Parse([]byte(manyRules(count, "alert: A%[1]d, expr: x"+strings.Repeat(" + x", 99)))))
		f.Team = owner
		return f
	}
	f := func(owner string, count int, wantRefusal string) {
		t.Helper()
		ctx := t.Context()
		if owner != "" {
			ctx = team.With(ctx, must(team.New(apiv1.Team{Name: owner, Selector: `{team="` + owner + `"}`})))
		}
		err := d.checkRoom(ctx, d.ledger, d.ledger.Rules().With(map[string]rule.File{"of " + owner: file(owner, count)}, nil))
		if _, isInvalid := errors.AsType[Invalid](err); isInvalid != (wantRefusal != "") || isInvalid && !strings.Contains(err.Error(), wantRefusal) {
			t.Errorf("%d rules of %q: %v, want %q", count, owner, err, wantRefusal)
		}
	}
	f("", 70, "")
	f("", 300, "raise --memory")
	f("a", 30, "")
	f("a", 120, "team a's rules")
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: map[string]rule.File{"of ": file("", 300)}}}) // As an earlier release may have.
	f("", 300, "")
	f("", 299, "")
	f("", 301, "raise --memory")
	f("a", 1, "leaves them 0 MiB")
}
