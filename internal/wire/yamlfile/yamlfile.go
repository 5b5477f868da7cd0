// Package yamlfile finds all the documents of a YAML file. Prometheus's loaders read the first and pass over the rest.
package yamlfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Documents returns the root of each document, up to the first that is not YAML. A file's first document is always
// listed, if it has one. Later ones are left out if they are empty, as after a closing "---".
func Documents(content []byte) (roots []*yaml.Node, _ error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return roots, nil
		} else if err != nil {
			return roots, err
		}
		if root := document.Content[0]; len(roots) == 0 || root.Tag != "!!null" {
			roots = append(roots, root)
		}
	}
}

// HasMore reports whether anything follows a file's first document.
func HasMore(content []byte) bool {
	roots, err := Documents(content)
	return len(roots) > 1 || len(roots) == 1 && err != nil
}

var jsonEscape = regexp.MustCompile(`(?i)\\ud[89a-f]..(\\ud[c-f]..)?|\\.`)

// FromJSON makes a JSON file one that YAML can read, with the same lines, and leaves any other as it is.
// The two differ only in JSON's escapes for the halves of a character, as for an emoji.
func FromJSON(content []byte) []byte {
	if !json.Valid(bytes.TrimPrefix(content, []byte("\ufeff"))) {
		return content
	}
	return jsonEscape.ReplaceAllFunc(content, func(escape []byte) []byte {
		var character string
		if escape[1] != 'u' || json.Unmarshal([]byte(`"`+string(escape)+`"`), &character) != nil {
			return escape
		}
		return []byte(character)
	})
}

// TreeBytes is about the most memory that Documents takes for a file. The library builds the whole tree before
// anybody can count it, but each node needs some punctuation. This counts that, in texts too.
func TreeBytes(content []byte) int64 {
	const nodeBytes, textCopies = 200, 4
	isWord := func(i int) bool {
		return 0 <= i && i < len(content) && (content[i] == '_' || 'a' <= content[i]|' ' && content[i]|' ' <= 'z' || '0' <= content[i] && content[i] <= '9')
	}
	var nodes int64
	for i, c := range content {
		switch {
		case c == ',' || c == '[' || c == '{' || c == '-' && !isWord(i+1):
			nodes++
		case c == '?' || c == ':' && !(isWord(i-1) && isWord(i+1)):
			nodes += 2
		}
	}
	return nodes*nodeBytes + textCopies*int64(len(content))
}

// Marshal writes a tree out again, with the same values. The library writes some blocks of text so that they read
// back otherwise or not at all, so each text of several lines becomes a quoted one. It changes the tree's styles, and drops its comments.
func Marshal(root *yaml.Node) ([]byte, error) {
	quoteBlocks(root)
	return yaml.Marshal(root)
}

func quoteBlocks(n *yaml.Node) {
	n.HeadComment, n.LineComment, n.FootComment = "", "", ""
	if isBlock := n.Style&(yaml.LiteralStyle|yaml.FoldedStyle) != 0; isBlock || strings.Contains(n.Value, "\n") {
		n.Style = n.Style&yaml.TaggedStyle | yaml.DoubleQuotedStyle
	}
	for _, child := range n.Content {
		quoteBlocks(child)
	}
}
