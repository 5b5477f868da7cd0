package server

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"vouch/internal/wire/format"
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

func TestAFolderWithADraftOfTheFormatIsLeftAlone(t *testing.T) {
	c := Config{Dir: t.TempDir(), Name: "a"}
	draft := c.identity(format.Mended)
	draft.Final = false
	if err := writeJSON(c.identityFile(), draft); err != nil {
		t.Fatal(err)
	}
	if _, _, err := c.lockFolder(slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "keep to that build") {
		t.Errorf("opening it gives %v", err)
	}
}
