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
	for _, pattern := range []string{"../*.md", "*.md", "../tools/faults/*.md", "../journal/bugs/open/*.md", "../journal/limits/*.md", "../journal/bugs/fixed/*/*.md"} {
		pages, _ := filepath.Glob(pattern)
		for _, page := range pages {
			if strings.Contains(page, "/before-0.4/") {
				continue // These describe designs that have gone, with their tests.
			}
			for _, test := range name.FindAllString(read(t, page), -1) {
				if !declared[test] {
					t.Errorf("%s names %s, which does not exist", page, test)
				}
			}
		}
	}
}
