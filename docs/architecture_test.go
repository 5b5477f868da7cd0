package docs

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
)

// A row of the list of packages stands for a package and those beneath it.
type row struct {
	rank int
	text string
}

func listedPackages(t *testing.T) map[string]row {
	text, err := os.ReadFile("../internal/README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, list, _ := strings.Cut(string(text), "## Packages")
	rows := map[string]row{}
	for rank, match := range regexp.MustCompile("(?m)^\\| `(\\S+)` \\|(.*)").FindAllStringSubmatch(list, -1) {
		rows[match[1]] = row{rank, match[2]}
	}
	return rows
}

// rowOf returns the name that an import path is listed under, and whether it lies beneath that.
func rowOf(rows map[string]row, importPath string) (name string, beneath bool) {
	name = strings.TrimPrefix(strings.TrimPrefix(importPath, "vouch/"), "internal/")
	for ; strings.Contains(name, "/"); name, beneath = path.Dir(name), true {
		if _, listed := rows[name]; listed {
			break
		}
	}
	return name, beneath
}

func TestEveryPackageIsListedAndImportsPointDown(t *testing.T) {
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "vouch/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	rows, found := listedPackages(t), map[string]bool{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		from, beneath := rowOf(rows, paths[0])
		found[from] = true
		if r, ok := rows[from]; !ok || beneath && !strings.Contains(r.text, "`"+path.Base(paths[0])+"`") {
			t.Errorf("internal/README.md does not list %s", paths[0])
		}
		for _, imported := range paths[1:] {
			if !strings.HasPrefix(imported, "vouch/") {
				continue
			}
			switch to, _ := rowOf(rows, imported); {
			case rows[to].rank < rows[from].rank:
				t.Errorf("%s imports %s, which is above it in internal/README.md", paths[0], imported)
			case (from == "tools/faults" || from == "tools/oracle") && to != from && to != "tools/oracle":
				t.Errorf("%s imports %s, but must judge Vouch from outside", paths[0], imported)
			}
		}
	}
	for name := range rows {
		if !found[name] {
			t.Errorf("internal/README.md lists %s, which is no package", name)
		}
	}
}
