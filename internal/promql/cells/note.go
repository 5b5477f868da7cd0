package cells

import "slices"

// An Annotation is one of the engine's annotations.
type Annotation string

const (
	// Unusual stands for every annotation but the everyday ones, on a counter's name and on buckets out
	// of order. The others mean that samples were dropped or misread, which only the exact path can tell in full.
	Unusual Annotation = ""
	// Failed is on the steps at which some producer's evaluation failed.
	Failed Annotation = "\x00failed"
)

// Disqualifies reports whether steps with the annotation must be left to the exact path.
func (a Annotation) Disqualifies() bool { return a == Unusual || a == Failed }

// A Note is an annotation, with the steps between which it was seen.
type Note struct {
	Text     Annotation
	From, To int64
}

// maxNotes bounds the everyday annotations.
const maxNotes = 16

// AddNote keeps one note for each text.
func AddNote(notes []Note, n Note) []Note {
	if i := slices.IndexFunc(notes, func(other Note) bool { return other.Text == n.Text }); i >= 0 {
		notes[i].From = min(notes[i].From, n.From)
		notes[i].To = max(notes[i].To, n.To)
	} else if len(notes) < maxNotes || n.Text.Disqualifies() {
		notes = append(notes, n)
	}
	return notes
}
