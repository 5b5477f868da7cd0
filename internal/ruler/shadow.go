package ruler

import (
	"fmt"
	"maps"
	"slices"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

const shadowAdvice = "give the recording rule another name in your copy, or load it without --shadow"

// checkShadow refuses an edit whose files in the shadow would change anything that is live. Its errors name only what is in
// those files, since the others may be another team's.
func (r *Ruler) checkShadow(l *alert.Ledger, after *rule.Set, put map[string]rule.File, removed []string) error {
	names := map[string]bool{} // that those files record, before the edit or after
	for _, had := range l.Rules().Rules {
		isLive := !l.Files[had.File].Shadow
		switch {
		case !put[had.File].Shadow:
		case isLive && !had.Records:
			return fmt.Errorf("%s is loaded and notifies, which it would no longer do in the shadow; try your copy under another name, or delete that file first", had.File)
		case isLive && !slices.ContainsFunc(after.Recording[had.Name], had.RecordsAs):
			return fmt.Errorf("%s is live, and this would change what it records as %s; try your copy under another name", had.File, had.Name)
		case had.Records:
			names[had.Name] = true
		}
	}
	for _, each := range after.Rules {
		if !each.Records || !put[each.File].Shadow {
			continue
		} else if after.IsOverruled(each) {
			return fmt.Errorf("%s: a live rule records that name in another way; %s", each.Place(), shadowAdvice)
		}
		names[each.Name] = true
	}
	if name := r.changedForLive(l, l.Rules().With(nil, removed), after, slices.Sorted(maps.Keys(names))); name != "" {
		return fmt.Errorf("a live rule reads %s, which this would change from the shadow; %s", name, shadowAdvice)
	}
	return nil
}

// changedForLive returns one of some recorded names through which a live rule would read something else after an edit, or "".
func (r *Ruler) changedForLive(l *alert.Ledger, before, after *rule.Set, names []string) string {
	if len(names) == 0 {
		return ""
	}
	was := newBook(before.Files, l.Pinned(), l.Now, r.KnownRecordings().Book())
	is := newBook(after.Files, l.Pinned(), l.Now, was)
	mayRead := after.Readers(names)
	for _, each := range after.Rules {
		if !after.Files[each.File].Shadow && mayRead(each.Expr) && was.ReadsOtherwise(is, each.Expr) {
			isRead := func(name string) bool { return after.Readers([]string{name})(each.Expr) }
			return names[slices.IndexFunc(names, isRead)]
		}
	}
	return ""
}
