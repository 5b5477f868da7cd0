// Package e2e_test tests the built binaries from outside, on real processes and with real clients.
package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"vouch/tools/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// lacks is an error unless text has every one of the parts.
func lacks(text string, parts ...string) error {
	for _, part := range parts {
		if !strings.Contains(text, part) {
			return fmt.Errorf("%q is missing from:\n%.3000s", part, text)
		}
	}
	return nil
}

// succeeds runs a command of the command line, which must print all the parts.
func succeeds(t *testing.T, c *harness.Cluster, args []string, parts ...string) string {
	t.Helper()
	output, err := c.Vouch(args...)
	if err != nil {
		t.Fatalf("vouch %q: %v\n%s", args, err, output)
	}
	harness.Must(t, lacks(output, parts...))
	return output
}

// awaitValue waits until a query's answer is one series with this value.
func awaitValue(t *testing.T, c *harness.Cluster, server int, want float64, expr string, params ...string) {
	t.Helper()
	harness.Eventually(t, func() error {
		reply, err := c.Ask(server, expr, params...)
		if err == nil && (len(reply.Data.Series) != 1 || float64(reply.Data.Series[0].Values[0].Value) != want) {
			err = fmt.Errorf("want %v from %s, got %s", want, expr, reply.JSON)
		}
		return err
	})
}
