package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestEveryAlertAndRefusalHasAnEntry(t *testing.T) {
	f := func(files, pattern string) {
		t.Helper()
		paths, _ := filepath.Glob(files)
		found := 0
		for _, path := range paths {
			text, _ := os.ReadFile(path)
			for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
				if entry, ok := RunbookEntry(match[1]); !ok || len(entry) < 50 || strings.Count(entry, "###") != 1 {
					t.Errorf("%s has %s, whose entry is %q", path, match[1], entry)
				}
				found++
			}
		}
		if found == 0 {
			t.Errorf("%s has nothing like %s", files, pattern)
		}
	}
	f("../examples/rules/*.yml", `alert: (\w+)`)
	f("../examples/rules/*.yml", `/runbook/(\w+)`)
	f("../internal/ruler/alert/*.go", `"(Vouch\w+)"`)
	f("../internal/wire/refusal/*.go", `Reason = "(\w+)"`)
}

func TestTheJournalsIndexHasEveryEntry(t *testing.T) {
	index, err := os.ReadFile("../journal/README.md")
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := filepath.Glob("../journal/*.md")
	for _, entry := range entries {
		if name := filepath.Base(entry); name != "README.md" && !strings.Contains(string(index), "]("+name+")") {
			t.Errorf("journal/README.md has no line for %s", name)
		}
	}
}
