package rule

import (
	"github.com/cespare/xxhash/v2"
)

// largestFamily is the most rules that go to one server for being alike.
const largestFamily = 16

// familyOf is equal for expressions that differ only in their numbers, such as a threshold or a window. Those read the
// same series, so one server finds their producers, and what is missing of them, for the price of one. A mistake costs only time.
func familyOf(expr string) ID {
	kept := make([]byte, 0, 512)
	braces := 0
	inName := false
	for _, c := range []byte(expr) {
		switch c {
		case '{':
			braces++
		case '}':
			braces--
		}
		if isNumber := c == '.' || '0' <= c && c <= '9'; isNumber && braces == 0 && !inName {
			continue
		}
		inName = !endsWord(rune(c))
		kept = append(kept, c)
	}
	return ID(xxhash.Sum64(kept))
}
