package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"vouch/tools/harness"
)

func TestRuleFilesThatAreAppliedTogetherAreOneEdit(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes=1", "--gateways=0", "--shards=1")
	file := func(name string, records ...string) string {
		var rules []string
		for _, record := range records {
			rules = append(rules, "{record: "+record+", expr: x}")
		}
		return harness.File(t, name, "groups: [{name: g, rules: ["+strings.Join(rules, ", ")+"]}]")
	}
	// The server logs each edit before it replies.
	expect := func(edits int, want ...string) {
		t.Helper()
		groups, err := c.Server(0).Rules(t.Context())
		harness.Must(t, err)
		var got []string
		for _, g := range groups {
			for _, r := range g.Rules {
				got = append(got, g.File+" "+r.Name)
			}
		}
		log, err := os.ReadFile(filepath.Join(c.Dir, "server-0.log"))
		harness.Must(t, err)
		if n := strings.Count(string(log), "changed the rules"); n != edits || !slices.Equal(got, want) {
			t.Errorf("%d edits have made %q; want %d and %q", n, got, edits, want)
		}
	}
	succeeds(t, c, []string{"rules", "apply", file("base.yml", "a", "moves"), file("team.yml", "b")}, "Loaded base.yml", "Loaded team.yml")
	expect(1, "base.yml a", "base.yml moves", "team.yml b")

	base := file("base.yml", "a")
	for why, bad := range map[string]string{
		"team.yml: ":      harness.File(t, "team.yml", "groups: [{name: g, rules: [{record: b, expr: x}, {record: moves, expr: 'sum(x'}]}]"),
		"own metrics":     file("team.yml", "b", "moves", "vouch_producer_up"),
		"--replace":       file("team.yml", "moves"),
		"no such file or": filepath.Join(t.TempDir(), "team.yml"),
	} {
		if output, err := c.Vouch("rules", "apply", base, bad); err == nil || lacks(output, why) != nil {
			t.Errorf("the error is %v, and it should say %q: %s", err, why, output)
		}
		expect(1, "base.yml a", "base.yml moves", "team.yml b")
	}
	for _, files := range []string{``, `{"name": "base.yml"}`, `{"content": ""}`, `{"name": "base.yml", "content": ""}, {"name": "base.yml", "content": ""}`} {
		reply, _ := harness.Do(t.Context(), "POST", c.Query[0]+"/api/v1/rules/files", fmt.Appendf(nil, `{"files": [%s]}`, files))
		harness.Must(t, lacks(reply.Text, "bad_data"))
	}

	succeeds(t, c, []string{"rules", "apply", base, file("team.yml", "b", "moves")})
	expect(2, "base.yml a", "team.yml b", "team.yml moves")

	// A file is renamed by emptying it in the same command.
	succeeds(t, c, []string{"rules", "apply", "--replace", harness.File(t, "base.yml", ""), file("core.yml", "a")})
	expect(3, "core.yml a", "team.yml b", "team.yml moves")
}
