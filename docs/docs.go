// Package docs holds the runbook, so that a server can show the entry that an alert links to.
package docs

import (
	_ "embed"
	"strings"
)

//go:embed runbook.md
var runbook string

// RunbookEntry returns the entry for an alert's name or a refusal's reason, as Markdown.
func RunbookEntry(name string) (entry string, ok bool) {
	heading := "### " + name + "\n"
	_, entry, ok = strings.Cut(runbook, "\n"+heading)
	entry, _, _ = strings.Cut(entry, "\n##")
	return heading + entry, ok
}
