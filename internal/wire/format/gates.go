package format

// A Gate names one change of an encoding or of a log's rules. Its value is the first format that has the change.
type Gate int

// IsOpenIn reports whether a format has the change.
func (g Gate) IsOpenIn(format int) bool { return format >= int(g) }

// The gates of format 9.
const (
	// SlowDrains keeps an absent lane from learning the delay of a backlog that is making up ground.
	SlowDrains Gate = 9
	// SharedDelays gives a series that began before its lane had a usual delay the delay of the others.
	SharedDelays Gate = 9
	// FirstSteps tells replicas and mirrors where the newest step of the summaries was first computed.
	FirstSteps Gate = 9
	// SettledTimeKeepsItsAnswers lets a late scrape into the time of nobody only where that has a hole which no clean answer has covered.
	SettledTimeKeepsItsAnswers Gate = 9
	// LiftedNames has acknowledgements wait for the servers that may still name their producer.
	LiftedNames Gate = 9
	// WholeResumedScrapes decides the scrapes around a target's first term after a rejoin as wholes, and not series by series.
	WholeResumedScrapes Gate = 9
	// BacklogsBesideFailures lets a standby's backlog stand in for the owner's failed scrapes, and for the series that those ended.
	BacklogsBesideFailures Gate = 9
	// SealsAwaitStandbys holds the seal for the time that a standby may yet fill, or else names that time.
	SealsAwaitStandbys Gate = 9
	// SeamsOfShortLives mends the joins of series and targets that have had only a scrape or two, as around a relabelling.
	SeamsOfShortLives Gate = 9
	// GatheredPiecesAreStranded goes on excusing a host of whose last scrape a dead gateway had passed on only a part.
	GatheredPiecesAreStranded Gate = 9
	// OnlyWholeScrapesShowAnotherWay goes on excusing a host while some of its sender's queues are stuck at a gateway that has gone.
	OnlyWholeScrapesShowAnotherWay Gate = 9
	// TroublesCountCollectors names no change of a series while a collector is scraping its target, whatever the other senders do.
	TroublesCountCollectors Gate = 9
	// EitherBringsResultsBack lets any sender begin a rule's results again, and takes no alert that fires again for a target that has moved.
	EitherBringsResultsBack Gate = 9
	// HoldsHaveDeadlines ends any hold of a target's seal that the lanes have left far behind, and names the target.
	HoldsHaveDeadlines Gate = 9
	// PausesHaveDeadlines ends the wait for a sender three minutes after it was due, however often its shard pauses.
	PausesHaveDeadlines Gate = 9
	// NewSeriesHoldNoOthers has only the requests that read it wait for a new series whose first samples are dated far back.
	NewSeriesHoldNoOthers Gate = 9
	// RetiringEndsSilence retires only the series that are silent, marks them stale, and expects them again if a backlog comes.
	RetiringEndsSilence Gate = 9
	// DropsAreLogged puts a change of the drops in every shard's log before it is acknowledged.
	DropsAreLogged Gate = 9
	// CollectorsSayGoodbye tells a collector that has stopped in order from one that has vanished.
	CollectorsSayGoodbye Gate = 9
	// CollectorsHavePlaces takes a collector that begins at another's host and path, after its last word, for that one's next run.
	CollectorsHavePlaces Gate = 9
	// ResultsOfRules takes no result of a sender's rule for a series that its target dates, and no end of an alert for a failure.
	ResultsOfRules Gate = 9
	// DoubtsCostOneSeries publishes a turn in spite of an untyped series that falls, and names only that one.
	DoubtsCostOneSeries Gate = 9
	// RestartsHideNoTurns lets a busy counter speak for the quiet ones, and offers a withheld turn again once its lane has gone on.
	RestartsHideNoTurns Gate = 9
	// OddScrapesAreNoConflict holds a scrape out of turn against no sender that has a replica label.
	OddScrapesAreNoConflict Gate = 9
	// MarkersKeepCleanAnswers keeps an owner's late marker out of clean time, and a failure's marker waiting only for a rival that is behind.
	MarkersKeepCleanAnswers Gate = 9
	// EarlyTurnsAreWhole awaits all of a scrape that comes before its time, and lets it end the series that it lacks.
	EarlyTurnsAreWhole Gate = 9
	// DropsEndAllSenders names no pair for the steps around a drop of its series, or the end of one.
	DropsEndAllSenders Gate = 9
	// FinishedIsKeptUp gives a producer a new catalog whenever it comes to pass for a finished job, or ceases to. A checkpoint may have that catalog.
	FinishedIsKeptUp Gate = 9
	// MissedEpisodes lists the episodes that only late samples have shown in VouchAlertsMissed.
	MissedEpisodes Gate = 9
	// NamedAskers has a question on summaries say whether it is a rule's, once it has to wait for a mend.
	NamedAskers Gate = 9
	// EndedSeriesLackNothing names a pair's gap for no series that all its senders had ended before.
	EndedSeriesLackNothing Gate = 9
	// LastingWitnesses has the bucket and the last backup say how far each log had come, which shows a rollback.
	LastingWitnesses Gate = 9
	// RepeatsAfterRestores suspects a lost marker though a sample from before the restore has come since.
	RepeatsAfterRestores Gate = 9
	// SalvagedDays gives up only what two owners find damaged of a moved day, and keeps its object.
	SalvagedDays Gate = 9
	// ImportedHistory shows what an import has of a series wherever that has no scrape, and refuses what would double another import's.
	ImportedHistory Gate = 9
	// ReplicasBySeries bounds the replicas of each series, and gives a producer room for more that share none.
	ReplicasBySeries Gate = 9
	// EditedRulesCountOnce names the results that two replicas record side by side, one with a label more that targets go by.
	EditedRulesCountOnce Gate = 9
	// ResultsFollowTheirTargets parts the results of one job and member by the labels that part its ups.
	ResultsFollowTheirTargets Gate = 9
	// NeighboursFailAlone gives no series the failure of a target that is another team's, or was scraped beside its own.
	NeighboursFailAlone Gate = 9
	// ReturnsAreJudgedFirst keeps what the verdict says of a time before a pair's lanes forget when series were away in it.
	ReturnsAreJudgedFirst Gate = 9
	// FederatedSeries takes no dated up for a target's turns, and shows a dated series that has none from one sender at a time.
	FederatedSeries Gate = 9
)
