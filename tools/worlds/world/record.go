package world

// A Record is what could be seen from outside while a world was played.
type Record struct {
	Deliveries []Delivery // in order
	Live       []Answer   // to questions about the present
	History    []Answer   // to questions at the end, about the past
	Windows    []Window   // likewise
	Reads      []Read     // of all samples, as time went by
	Summaries  []Summary
	Preempted  []Arrival // if the world is Watched, the scrapes whose time a clean answer covered before they began to arrive

	Crash string // a panic or an unexpected error, after which nothing was recorded

	Published  []Sample            // what a plain selector has at the end, by time
	Neighbours []Sample            // and of the target beside this one
	Lanes      map[string][]Sample // what each value of __sender__ has
}

// A Delivery is a request that has reached the cluster.
type Delivery struct {
	Now, Sender int
	Samples     []Sample
	Refusal     string // "" if it was acknowledged
}

// An Arrival is that of one sender's scrape.
type Arrival struct{ Sender, T int }

// An Answer is that to an instant query for a metric's name.
type Answer struct {
	Now     int
	Metric  string
	At      int      // the time that it is about, which the watermark may have moved back
	Samples []Sample // with the time At
	Caveat  string   // who is named or why it was refused, or "" if it is clean
	Finally []Sample // of a clean answer about the present: those of the same question at the end
}

// A Window says whether a query for the samples after From, and up to To, is clean.
type Window struct {
	From, To int
	Clean    bool
}

// A Read is the exposed metric's samples up to a watermark.
type Read struct {
	Now, Watermark int
	Samples        []Sample
	Caveat         string
	AtCut          []Read // the same query at the same cut: after each push until the next read, and at the end
}

// A Summary is one query's result from both sources, at one cut.
type Summary struct {
	Now               int
	Summarized, Exact string
}
