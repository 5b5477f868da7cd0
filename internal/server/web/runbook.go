package web

import (
	"bytes"
	"fmt"
	"html"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"

	"vouch/docs"
)

// RunbookRoute is what alerts link to. It also has the pages of the manual, to which entries link.
const RunbookRoute = "GET /runbook/{entry}"

// Routes returns the page and the runbook by their patterns. They need nothing of the cluster, which may be
// the trouble, so gateways serve them too.
func Routes() map[string]http.Handler {
	return map[string]http.Handler{HomeRoute: Handler(), FilesRoute: Handler(), RunbookRoute: http.HandlerFunc(runbook)}
}

const manualPage = `<!doctype html>
<html lang="en">
<head>
  <meta charset="utf-8">
  <meta name="viewport" content="width=device-width, initial-scale=1">
  <title>%s · Vouch</title>
  <link rel="icon" href="../ui/icon.svg">
  <link rel="stylesheet" href="../ui/page.css">
</head>
<body><header><nav><a href="../">Vouch</a><a href="runbook.md">Runbook</a></nav></header><main class="manual">%s</main></body>
</html>
`

// runbook gives a browser HTML, and any other client Markdown. Writing fails only if the client has gone.
func runbook(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("entry")
	source, isEntry := docs.RunbookEntry(name)
	if !isEntry {
		page, err := fs.ReadFile(docs.Pages, name)
		if err != nil {
			http.Error(w, "the runbook has entries for Vouch's own alerts, such as VouchRulesUnknown, and for refusals, such as stale", http.StatusNotFound)
			return
		}
		source = string(page)
	}
	w.Header().Add("Vary", "Accept")
	if !strings.Contains(r.Header.Get("Accept"), "text/html") {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		io.WriteString(w, source)
		return
	}
	w.Header().Set("Content-Type", contentTypes[".html"])
	w.Header().Set("Content-Security-Policy", policy)
	fmt.Fprintf(w, manualPage, html.EscapeString(name), asHTML([]byte(source)))
}

func asHTML(source []byte) []byte {
	markdown := goldmark.New(
		goldmark.WithExtensions(extension.NewTable(extension.WithTableCellAlignMethod(extension.TableCellAlignAttribute))),
		goldmark.WithParserOptions(parser.WithAutoHeadingID()))
	document := markdown.Parser().Parse(text.NewReader(source))
	var unserved []ast.Node
	_ = ast.Walk(document, func(n ast.Node, entering bool) (ast.WalkStatus, error) {
		link, isLink := n.(*ast.Link)
		leavesManual := isLink && bytes.HasPrefix(link.Destination, []byte("../"))
		if entering && (leavesManual || n.Kind() == ast.KindImage) {
			unserved = append(unserved, n)
		}
		return ast.WalkContinue, nil
	})
	for _, n := range unserved { // The rest of the repository is not in the binary, so only their text stays.
		for n.HasChildren() {
			n.Parent().InsertBefore(n.Parent(), n, n.FirstChild())
		}
		n.Parent().RemoveChild(n.Parent(), n)
	}
	var written bytes.Buffer
	_ = markdown.Renderer().Render(&written, source, document) // A buffer takes everything.
	return written.Bytes()
}
