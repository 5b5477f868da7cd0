package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"vouch/tools/harness"
)

func TestLearnedQueriesAreListedAndDropped(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1")
	const expr = "max by (depot) (learned_by_asking)"
	harness.Eventually(t, func() error {
		_, err := c.Ask(0, expr, "source", "summary")
		return err
	})
	listed, err := c.Vouch("plan", "learned", "by_asking")
	harness.Must(t, err)
	row := strings.Fields(strings.Split(listed, "\n")[1])
	if row[1] != "planned" || !strings.Contains(listed, expr) {
		t.Fatal(listed)
	}
	_, err = c.Vouch("plan", "drop", row[0])
	harness.Must(t, err)

	c.Crash()
	c.Resume()
	harness.Eventually(t, func() error {
		if _, err := c.Ask(0, expr, "source", "summary"); !strings.Contains(fmt.Sprint(err), "an operator dropped it") {
			return errors.Join(errors.New("it is not said to be dropped"), err)
		}
		return nil
	})
	if text, err := c.Vouch("plan", "drop", "0"); err == nil || !strings.Contains(text, "no learned query") {
		t.Fatalf("%v: %s", err, text)
	}
}
