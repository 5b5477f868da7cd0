package certificate

import "time"

// Evidence is what a server has found out about one answer. Its times are Unix milliseconds.
//
// Each check needs something to have been counted or set, so evidence that nobody gathered fails.
type Evidence struct {
	Source   Source // Summary or Exact
	Constant bool   // the query reads no series, so there is nothing to be missing

	// What the client asked for.
	Asked        int64 // the requested time, or the cut's if that is earlier
	MaxStaleness time.Duration
	Accepted     Bound // the widest error that it takes
	Pinned       bool  // it chose the cut

	// What the rosters say at the cut.
	Rosters   ShardCount
	Watermark int64
	Missing   int  // producers that could match, and lack samples
	Blank     bool // every group is withheld at every step,
	Emptied   bool // or else no result is left, and too many producers are missing to say that there is none

	// Where the steps of a summary answer come from.
	Steps     int // in the answer
	ReadSteps int // of those, the ones that are merged from the shards' summaries now
	Cached    Cached
	// HiddenSteps are the last ones, at which every result is withheld. They are not read.
	HiddenSteps int

	Unplannable error  // why no plan could hold the query
	Unlisted    bool   // the parts are for every value of a label, and the query lists only some
	Parts       []Part // one for each piece of the query that producers evaluate

	Delivery Delivery

	Bound   Bound  // the error that the answer has
	Inexact string // why merged summaries cannot stand for the engine's own result
}

// A ShardCount compares the shards that had to be consulted with those that were.
type ShardCount struct{ Needed, Consulted int }

func (t ShardCount) all() bool { return t.Consulted == t.Needed }

// some is all, for a question that always concerns at least one shard.
func (t ShardCount) some() bool { return t.Needed > 0 && t.all() }

// Cached is the evidence on the steps that come from the results cache. They passed the checks at
// an earlier cut, and hold at this one unless a revision has touched them since.
type Cached struct {
	Steps        int
	Last         int64      // the newest of them
	Revisions    ShardCount // the shards whose revisions since that cut were looked through
	FirstRevised int64      // the earliest time that one of those touches, among the query's producers, unless only in groups that are withheld
}

// Part is the evidence on one view, over all shards.
type Part struct {
	Defined    bool // the plan has its definition
	Dropped    bool // some shard does not keep it
	OverBudget string

	HasValues bool // the plan has it for these values of the definition's labels
	Unnamed   bool // a group's labels are unknown, or two series have the same

	OnGrid      bool  // the plan has it on a grid that includes the steps
	First, Last int64 // the steps that are read for it

	Read    bool       // the shards were asked, and the rest is what they said
	Shards  ShardCount // those in which a producer can match, and those that answered
	Lacking int64      // the first step that one of them does not have
	Stale   int64      // the first that one of them has only as of another position than the cut's
	Shed    bool       // one of them has no time to keep the view up to date
	Failed  bool       // some producer's partial could not be computed
}
