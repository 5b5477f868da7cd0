package render

import (
	"bytes"
	"fmt"
	"io"
	"unicode"
	"unicode/utf8"
)

// Harmless returns a writer that spells out control characters, as JSON does. Labels, rules and errors have texts that
// other people chose, and a terminal would obey those. Tabs and line ends stay.
func Harmless(w io.Writer) io.Writer { return harmless{w} }

type harmless struct{ to io.Writer }

func (h harmless) Write(text []byte) (int, error) {
	var safe []byte
	for rest := text; ; {
		i := bytes.IndexFunc(rest, func(r rune) bool { return unicode.IsControl(r) && r != '\n' && r != '\t' })
		if i < 0 {
			_, err := h.to.Write(append(safe, rest...))
			return len(text), err
		}
		r, size := utf8.DecodeRune(rest[i:])
		safe = fmt.Appendf(append(safe, rest[:i]...), `\u%04x`, r)
		rest = rest[i+size:]
	}
}
