package format

// A Gate names one change of an encoding or of a log's rules. Its value is the first format that has the change.
type Gate int

// IsOpenIn reports whether a format has the change.
func (g Gate) IsOpenIn(format int) bool { return format >= int(g) }

// The gates of format 9.
const (
	// SlowDrains keeps an absent lane from learning the delay of a backlog that is making up ground.
	SlowDrains Gate = 9
	// WholeResumedScrapes decides the scrapes around a target's first term after a rejoin as wholes, and not series by series.
	WholeResumedScrapes Gate = 9
	// BacklogsBesideFailures lets a standby's backlog stand in for the owner's failed scrapes, and for the series that those ended.
	BacklogsBesideFailures Gate = 9
	// SealsAwaitStandbys holds the seal for the time that a standby may yet fill, or else names that time.
	SealsAwaitStandbys Gate = 9
	// SeamsOfShortLives mends the joins of series and targets that have had only a scrape or two, as around a relabelling.
	SeamsOfShortLives Gate = 9
)
