package docs

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// It is off because a test should change no file. Turn it on after you add or move an entry of the journal.
// Nothing was measured: journal/decisions/testing/a-sorted-journal.md.
var rewrite = flag.Bool("rewrite", false, "mend the links to and from moved entries of the journal, and write its indexes")

const rewriteAdvice = "run: go test ./docs -rewrite"

var markdownLink = regexp.MustCompile(`\[([^\[\]]*)\]\([^()]*\)`)

// filesUnder returns the files beneath root that end in one of the suffixes.
func filesUnder(t *testing.T, root string, suffixes ...string) (paths []string) {
	t.Helper()
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{".git", "vendor", "bin", "data"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		if slices.Contains(suffixes, filepath.Ext(path)) {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func entriesUnder(t *testing.T, folder string) []string {
	t.Helper()
	return slices.DeleteFunc(filesUnder(t, filepath.Join("../journal", folder), ".md"), func(path string) bool {
		return filepath.Base(path) == "README.md"
	})
}

// headOf returns an entry's title, and the quoted line below the title if there is one.
func headOf(t *testing.T, entry string) (title, summary string) {
	t.Helper()
	title, rest, _ := strings.Cut(read(t, entry), "\n")
	if quoted, ok := strings.CutPrefix(rest, "\n> "); ok {
		summary, _, _ = strings.Cut(quoted, "\n")
	}
	return strings.TrimPrefix(title, "# "), summary
}

// update fails the test with the complaint, or writes the file if -rewrite was given.
func update(t *testing.T, path, text, complaint string) {
	t.Helper()
	if !*rewrite {
		t.Errorf("%s %s; %s", path, complaint, rewriteAdvice)
	} else if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// An entry is known by its file's name, so a link to a moved entry can be mended.
func TestEveryLinkLeadsToAFile(t *testing.T) {
	entries := map[string]string{}
	for _, entry := range entriesUnder(t, ".") {
		if other, taken := entries[filepath.Base(entry)]; taken {
			t.Errorf("%s and %s have one name", entry, other)
		}
		entries[filepath.Base(entry)] = entry
	}
	linkTarget, mention := regexp.MustCompile(`\]\([\w./-]+[#)]`), regexp.MustCompile(`\bjournal/[\w./-]+?\.md\b`)
	for _, file := range filesUnder(t, "..", ".md", ".go", ".yaml") {
		text, folder := read(t, file), filepath.Dir(file)
		mendLink := func(link string) string {
			target, end := link[2:len(link)-1], link[len(link)-1:]
			if exists(filepath.Join(folder, target)) {
				return link
			}
			// If this file has moved, a link out of the journal still has the whole path from the root.
			found := filepath.Join("..", strings.TrimLeft(target, "./"))
			if !exists(found) {
				found = entries[filepath.Base(target)]
			}
			if found == "" {
				t.Errorf("%s links to %s, which does not exist", file, target)
				return link
			}
			relative, _ := filepath.Rel(folder, found)
			return "](" + relative + end
		}
		mendMention := func(path string) string {
			entry, ok := entries[filepath.Base(path)]
			if !ok || exists("../"+path) {
				return path // The journal may speak of an entry that has gone.
			}
			return strings.TrimPrefix(entry, "../")
		}
		mended := text
		if filepath.Ext(file) == ".md" {
			mended = linkTarget.ReplaceAllStringFunc(mended, mendLink)
		}
		mended = mention.ReplaceAllStringFunc(mended, mendMention)
		if mended != text {
			update(t, file, mended, "has a link from before a move")
		}
	}
}

// Open bugs and limits have no index here, since the known issues list them.
func TestTheJournalsIndexesHaveEveryEntry(t *testing.T) {
	for folder, heading := range map[string]string{"decisions": "Decisions", "runs": "Runs", "checks": "Checks", "bugs/fixed": "Fixed bugs"} {
		var index strings.Builder
		fmt.Fprintf(&index, "# %s\n\n<!-- Do not edit this list, but %s -->\n", heading, rewriteAdvice)
		root, area := filepath.Join("../journal", folder), ""
		for _, entry := range entriesUnder(t, folder) {
			name, _ := filepath.Rel(root, entry)
			if filepath.Dir(name) != area {
				area = filepath.Dir(name)
				if area != "." {
					fmt.Fprintf(&index, "\n## %s\n", area)
				}
				index.WriteString("\n")
			}
			title, summary := headOf(t, entry)
			if summary != "" {
				summary = ": " + markdownLink.ReplaceAllString(summary, "$1")
			}
			fmt.Fprintf(&index, "- [%s](%s)%s\n", title, name, summary)
		}
		// A merge may leave two new lines in either order.
		lines := func(text string) []string { return slices.Sorted(strings.Lines(text)) }
		path := filepath.Join(root, "README.md")
		if *rewrite || !slices.Equal(lines(read(t, path)), lines(index.String())) {
			update(t, path, index.String(), "is out of date")
		}
	}
}

func TestEveryEntryIsInItsPlace(t *testing.T) {
	places := regexp.MustCompile(`^\.\./journal/(old-names\.md|(decisions/[^/]+|runs|checks|limits|bugs/open|bugs/fixed/[^/]+)/[^/]+)$`)
	standing := regexp.MustCompile(`^(Current\.|Replaced (in part )?by \[)`)
	for _, entry := range entriesUnder(t, ".") {
		title, summary := headOf(t, entry)
		switch {
		case !places.MatchString(entry):
			t.Errorf("%s is in none of the journal's folders; see CONTRIBUTING.md", entry)
		case strings.Contains(entry, "/bugs/open/") != strings.HasSuffix(title, "(open)"):
			t.Errorf("%s: the titles in bugs/open, and no others, end in (open)", entry)
		case strings.Contains(entry, "/limits/") != strings.HasSuffix(title, "(a limit)"):
			t.Errorf("%s: the titles in limits, and no others, end in (a limit)", entry)
		case strings.Contains(entry, "/decisions/") && !standing.MatchString(summary):
			t.Errorf(`%s: its third line must begin "> Current." or "> Replaced by [", and then say what it is about`, entry)
		}
	}
}

func TestEveryOpenBugIsAKnownIssue(t *testing.T) {
	_, bugs, _ := strings.Cut(read(t, "../README.md"), "\n## Known issues\n")
	limits := read(t, "known-issues.md")
	for _, entry := range slices.Concat(entriesUnder(t, "bugs"), entriesUnder(t, "limits")) {
		path := strings.TrimPrefix(entry, "../")
		open, listed := strings.Contains(path, "/bugs/open/"), strings.Count(bugs, path)
		if open != (listed > 0) || listed > 1 {
			t.Errorf("%s: it is open: %t; README.md lists it as a bug %d times", entry, open, listed)
		}
		if strings.Contains(path, "/limits/") && !strings.Contains(limits, path) {
			t.Errorf("%s is not among the limits of docs/known-issues.md", entry)
		}
	}
}
