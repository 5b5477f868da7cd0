package ruler

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

func FuzzWhatIsLoadedRunsAndReadsBack(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(all ...string) string { return all[random.IntN(len(all))] }
		selector := fmt.Sprintf("{%+q=%+q}", pick("depot", "\ufffd"), "d"+pick("", "\ufffd", "\xff", "\x00", `"}\`))
		policy := new(team.Policy)
		saved := must(json.Marshal(must(policy.With(team.Change{Put: &apiv1.Team{Name: "a", Selector: selector}}))))
		if err := json.Unmarshal(saved, policy); err != nil {
			t.Fatalf("%s does not read back: %v", selector, err)
		}
		piece := func() string {
			return pick("x", "{{$value}}", `{{"\xff"}}`, `{{template "A" $}}`, `{{define "\x00"}}x{{end}}`,
				`{{$a := printf "%1000000d" 0}}{{range 20}}{{$a}}{{end}}`)
		}
		rules := fmt.Sprintf(`[{alert: A, expr: %q, labels: {l: %q}, annotations: {a: %q}}]`, pick("vector(1)", "x or vector(1)"), piece(), piece()+piece())
		groups := fmt.Sprintf(`{groups: [{name: g, %s, rules: %s}]}`, pick("limit: 1", "limit: 0", "interval: 15s", "interval: 290y", "query_offset: 292y24w3d23h47m"), rules)
		content := pick(groups, groups, groups, "{kind: PrometheusRule, spec: "+groups+"}", "{kind: List, items: &a [{kind: List, items: *a}]}",
			"{kind: PrometheusRule, spec: {groups: [{name: z, rules: &r "+rules+"}, {name: p, partial_response_strategy: &r [], rules: *r}]}}")
		file, err := rule.Defaults{}.ParseFor(t.Context(), policy.Team("a"), []byte(content))
		if err != nil {
			return
		}
		d := newDesk(t, epoch)
		d.record(alert.Record{Edit: &alert.Edit{Put: map[string]rule.File{"odd": file}}})
		d.load("plain", "groups: [{name: g, rules: [{alert: Plain, expr: vector(1)}]}]")
		d.Rig.Advance(20 * time.Second)
		d.catchUp()
		restarted := newDesk(t, epoch)
		must(0, restarted.Ruler.load(statelog.EncodeQuickly(d.Ledger())))
		for _, name := range []string{"A", "Plain"} {
			_, before := d.named(name)
			if _, after := restarted.named(name); len(after.Alerts) != 1 || !reflect.DeepEqual(before.Alerts, after.Alerts) {
				t.Errorf("beside %s, %s has %d alerts, and %d after a restart: %s", content, name, len(before.Alerts), len(after.Alerts), before.Refused)
			}
		}
	})
}

func TestATeamsFilesAreBoundedEvenWithoutRules(t *testing.T) {
	d, owner := newDesk(t, epoch), must(team.New(apiv1.Team{Name: "a", Selector: `{a="b"}`}))
	file := rule.File{Team: "a", Source: make([]byte, 20<<20)}
	if err := d.checkTeamsRoom(owner, map[string]rule.File{"f": file}, nil); err != nil {
		t.Error(err)
	}
	if err := d.checkTeamsRoom(owner, map[string]rule.File{"f": file, "g": file}, nil); !strings.Contains(fmt.Sprint(err), "32 MiB") {
		t.Errorf("two files give %v", err)
	}
}
