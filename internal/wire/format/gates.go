package format

// A Gate names one change of an encoding or of a log's rules. Its value is the first format that has the change.
type Gate int

// IsOpenIn reports whether a format has the change.
func (g Gate) IsOpenIn(format int) bool { return format >= int(g) }

// The gates of format 9.
const (
	// SlowDrains keeps an absent lane from learning the delay of a backlog that is making up ground.
	SlowDrains Gate = 9
)
