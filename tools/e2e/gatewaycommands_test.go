package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/common/model"

	"vouch/tools/harness"
)

func (c secure) testCommandsThroughAGateway(t *testing.T) {
	as := func(holder string, args ...string) string {
		output, err := harness.Run(t, slices.Concat([]string{harness.Vouch()}, args, []string{"--server", c.Push[0], "--credentials", filepath.Join(c.Credentials, holder)})...)
		return fmt.Sprint(output, " error: ", err)
	}
	want := func(output string, parts ...string) {
		t.Helper()
		if err := lacks(output, parts...); err != nil {
			t.Error(err)
		}
	}
	const trusting = "--trust-gateway"
	rules := harness.File(t, "tried.yml", `groups: [{name: tried, rules: [{alert: Up, expr: 'up{job="tallowmere"} == 1'}]}]`)
	want(as("admin", "rules", "apply", "--shadow", rules), "could keep this token", trusting)
	want(as("read", "rules", "get", "tried.yml"), "no rule file is named")
	want(as("read", "rules", "apply", "--shadow", rules), "needs an admin token")
	want(as("admin", "rules", "apply", "--shadow", rules, trusting), "into the shadow", noError)
	harness.Eventually(t, func() error { return lacks(as("read", "rules", "get", "tried.yml"), "alert: Up", noError) })

	want(as("read", "status"), "MEMORY FOR SERIES", "server-2", noError)
	want(as("admin", "upgrade", "finalize", trusting), noError)
	want(as("read", "retire", "--match", `{job="tallowmere"}`, "--dry-run"), "no producer that matches")
	want(as("admin", "retire", "never-seen", trusting), "cannot retire")
	want(as("admin", "give-up-day", "2026-03-14", trusting), "has no --object-store")
	want(as("admin", "resume", trusting), "takes samples", noError)
	want(as("read", "export", filepath.Join(t.TempDir(), "out"), "--match", `up{job="tallowmere"}`, "--allow-gaps"), "Exported", noError)

	// A server stands in for a Prometheus that is secure too.
	read := filepath.Join(c.Credentials, "read")
	settings := harness.File(t, "http.yml", fmt.Sprintf("authorization: {credentials_file: %s/token}\ntls_config: {ca_file: %[1]s/ca.crt}\n", read))
	harness.Eventually(t, func() error {
		at := model.Now() - 10_000
		return lacks(as("read", "compare", "--prometheus", c.Query[0], "--prometheus-http-config", settings, "--range", "1m", "--time", at.String(),
			comparedDashboard(t, "Hosts", secureHosts), rules), "2 the same", noError)
	})
	want(as("admin", "rules", "delete", "tried.yml", trusting), noError)
}
