// Package docs holds the manual, so that a server can show the entry of the runbook that an alert links to, and what that links to.
package docs

import (
	"embed"
	"strings"
)

// Pages are those of the manual.
//
//go:embed *.md
var Pages embed.FS

// RunbookEntry returns the entry for an alert's name or a refusal's reason, as Markdown.
func RunbookEntry(name string) (entry string, ok bool) {
	heading := "### " + name + "\n"
	runbook, _ := Pages.ReadFile("runbook.md") // It is embedded.
	_, entry, ok = strings.Cut(string(runbook), "\n"+heading)
	entry, _, _ = strings.Cut(entry, "\n##")
	return heading + entry, ok
}
