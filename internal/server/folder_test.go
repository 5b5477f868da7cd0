package server

import (
	"log/slog"
	"os"
	"strings"
	"testing"
)

func TestAFolderOfTheFirstReleaseIsRefusedWithAdviceThatLosesNothing(t *testing.T) {
	for _, text := range []string{`{"name": "a", "servers": 3}`, `{"format": 2, "name": "a", "servers": 3}`} {
		c := Config{Dir: t.TempDir(), Name: "a"}
		if err := os.WriteFile(c.identityFile(), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, _, err := c.lockFolder(slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "stop the collectors and gateways, take a backup") {
			t.Errorf("%s: %v", text, err)
		}
	}
}
