package docs

import (
	"io/fs"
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

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheJournalsIndexHasEveryEntry(t *testing.T) {
	for _, folder := range []string{"../journal/", "../journal/bugs/"} {
		index := read(t, folder+"README.md")
		entries, _ := filepath.Glob(folder + "*.md")
		for _, entry := range entries {
			if name := filepath.Base(entry); name != "README.md" && !strings.Contains(index, "]("+name+")") {
				t.Errorf("%sREADME.md has no line for %s", folder, name)
			}
		}
	}
}

func TestEveryOpenBugIsAKnownIssue(t *testing.T) {
	_, issues, _ := strings.Cut(read(t, "../README.md"), "\n## Known issues\n")
	others, _, _ := strings.Cut(read(t, "known-issues.md"), "\n## Limits\n")
	issues += others
	entries, _ := filepath.Glob("../journal/bugs/*.md")
	for _, entry := range entries {
		title, _, _ := strings.Cut(read(t, entry), "\n")
		if open, listed := strings.HasSuffix(title, "(open)"), strings.Contains(issues, strings.TrimPrefix(entry, "../")); open != listed {
			t.Errorf("%s: its title says open: %t; README.md or docs/known-issues.md lists it as a bug: %t", entry, open, listed)
		}
	}
}

// A promise or a fix that names a test which has gone only seems to be checked.
func TestEveryTestThatIsNamedExists(t *testing.T) {
	name, declared := regexp.MustCompile(`\b(?:Test|Fuzz)[A-Z]\w*`), map[string]bool{}
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			for line := range strings.Lines(read(t, path)) {
				if strings.HasPrefix(line, "func ") {
					declared[name.FindString(line)] = true
				}
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, pattern := range []string{"../*.md", "*.md", "../tools/faults/*.md", "../journal/bugs/*.md"} {
		pages, _ := filepath.Glob(pattern)
		for _, page := range pages {
			for _, test := range name.FindAllString(read(t, page), -1) {
				if !declared[test] {
					t.Errorf("%s names %s, which does not exist", page, test)
				}
			}
		}
	}
}
