package alert

import "maps"

const (
	renewLabelling = 5 * 60_000
	// keepLabelling outlasts the alerts that were last sent by it.
	keepLabelling = 3600_000 + renewLabelling
	maxLabellings = 32
)

// Labellings are the ways in which servers have lately labelled their notifications, each with when one last said so.
// Only package notify reads the texts.
type Labellings map[string]int64

// Lacks reports whether a server that uses a labelling is to say so.
func (all Labellings) Lacks(text string, now int64) bool {
	noted, known := all[text]
	return now-noted >= renewLabelling && (known || len(all) < maxLabellings)
}

func (l *Ledger) noteLabellings(used []string) {
	if len(used) == 0 && len(l.Labellings) < maxLabellings {
		return
	}
	next := Labellings{}
	maps.Copy(next, l.Labellings)
	maps.DeleteFunc(next, func(_ string, noted int64) bool { return noted < l.Now-keepLabelling })
	for _, text := range used {
		next[text] = l.Now
	}
	l.Labellings = next
}
