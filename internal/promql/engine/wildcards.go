package engine

import "strings"

// maxLiveWildcards bounds a selector's regular expression. It is tried on label values in many places that cannot
// be interrupted, and each wildcard that is live takes some 20 ns for each byte of a value.
const maxLiveWildcards = 1000

// liveWildcards is about how many wildcards a match may follow at once. That is all of them, except in a list such
// as web-1.*|web-2.*, where only those can be live whose literal beginnings fit one value.
func liveWildcards(pattern string) int {
	count := func(s string) int { return strings.Count(s, "*") + strings.Count(s, "+") + strings.Count(s, "?") }
	all := count(pattern)
	if all == 0 {
		return 0
	}
	repeats := PatternSize(pattern) - len(pattern)
	list := pattern
	if strings.HasPrefix(list, "(") && strings.HasSuffix(list, ")") {
		list = list[1 : len(list)-1]
	}
	if all <= maxLiveWildcards || strings.ContainsAny(list, "()[") || strings.Contains(list, `\|`) || strings.Contains(list, `\Q`) {
		return all + repeats
	}
	const longestPrefix = 64
	byPrefix := map[string]int{}
	most := 0
	for item := range strings.SplitSeq(list, "|") {
		prefix := strings.ReplaceAll(item[:min(len(item), longestPrefix)], `\.`, "\x00")
		if end := strings.IndexAny(prefix, `.\^$*+?{`); end >= 0 && prefix[end] == '.' {
			prefix = prefix[:end]
		} else if end >= 0 { // The character before a repeat need not be there.
			prefix = prefix[:max(0, end-1)]
		}
		byPrefix[prefix] += count(item)
	}
	for prefix := range byPrefix {
		live := 0
		for n := range len(prefix) + 1 {
			live += byPrefix[prefix[:n]]
		}
		most = max(most, live)
	}
	return most + repeats
}
