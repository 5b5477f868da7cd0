// Package world describes one target and the senders that scrape it, and derives what each of them sends.
// It imports nothing of Vouch's. All times are whole seconds from the start.
//
// A world has a name from which [Parse] builds it again:
//
//	replica:of replica:od,phase=3,lag=25 counter=1
//
// That is a pair of Prometheus servers, and a target with one counter. After six good scrapes each follows
// its script of [Act]s, whose last letter repeats for ever. The second scrapes 3 s after the first, and its samples come 25 s late.
package world

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A Kind is a sort of sender.
type Kind string

// The kinds.
const (
	Replica   Kind = "replica"   // a Prometheus with a replica label
	Pusher    Kind = "pusher"    // a Prometheus without one
	Collector Kind = "collector" // Vouch's own
	Import    Kind = "import"    // the history of a Prometheus, which `vouch import` sends all at once
)

// An Act is what a sender does at one of its turns.
type Act byte

// The acts.
const (
	OK                Act = 'o'
	Fails             Act = 'f'
	Down              Act = 'd' // the sender is not running, and forgets what it had scraped
	Removed           Act = 'r' // the sender does not have the target
	Relabelled        Act = 'l' // OK, under a further label
	RelabelledFailing Act = 'g'
	Ends              Act = 'e' // OK, but without the first series
	RelabelledEnds    Act = 'm'
	Unsent            Act = 'u' // OK, but the sender drops the request
	PageUnsent        Act = 'p' // it drops only the target's own samples
	UpUnsent          Act = 'q' // it drops only up
)

const acts = "ofdrlgemupq"

// Scrapes reports whether the sender contacts the target.
func (a Act) Scrapes() bool { return a != Down && a != Removed }

// Succeeds reports whether the target answers it.
func (a Act) Succeeds() bool { return a.Scrapes() && a != Fails && a != RelabelledFailing }

// Relabels reports whether the target has the further label.
func (a Act) Relabels() bool { return a == Relabelled || a == RelabelledFailing || a == RelabelledEnds }

// Lacks reports whether the scrape succeeds without a series, under any labels.
func (a Act) Lacks(s Series) bool {
	return (a == Ends || a == RelabelledEnds) && s.Exposed() && s.Index == 0
}

// Drops reports whether a sample of the scrape is never sent.
func (a Act) Drops(s Series) bool {
	return a == Unsent || a == PageUnsent && s.Exposed() || a == UpUnsent && s.Metric == Up
}

// A Sender scrapes the target. Its delays begin with its script.
type Sender struct {
	Kind   Kind
	Script string

	Every int // its interval
	Phase int // its turns come this long after the multiples of that
	Then  int // if not 0, a reload gives it this interval as its script begins
	Keeps int // the reload comes only after so many turns of its script
	Moves int // new labels move its turn by this much
	Joins int // if 1, it does not have the target before its script
	Lag   int // of all that it sends. A collector is cut off for that long, and an import is made that long after its script
	Hangs int // if 1, a collector's request hangs while it is cut off. Its backlog then comes as the cut ends, and not at a random retry
	Stall int // for so long nothing gets through, and then all at once
	Later int // the stall begins this much after its script
	Held  int // nothing at all gets through before this time, so that its first requests are backlogs
	UpLag int // of the queue that has up, or if negative, of the others
	Skew  int // how far its clock is ahead
	Slow  int // how long a scrape takes. The target is read at its end
}

// A World is some senders of one target.
type World struct {
	Senders []Sender

	Wide    int // how many series the target exposes
	From    int // before this time it exposes none
	Until   int // nor from this one on, unless it is 0
	Spread  int // if not 0, each sample of a scrape has a request of its own, and they come in any order within so many seconds
	Count   int // if 1, each scrape says how many samples it had, as a collector's always does
	Counter int // if 1, the series are counters
	Reset   int // if not 0, they fall to zero at this time
	Again   int // and at this later one
	Via     int // if 1, they have another instance than their up, as a Pushgateway's do
	NoUp    int // if 1, they have no up, as a recording rule's
	Dated   int // if 1, they have the target's own timestamps
	Beside  int // if not 0, the first sender also pushes a healthy target of the same instance, which differs by one of Neighbours
	Both    int // if 1, every Prometheus scrapes that one too, whenever it is running
	Mixed   int // if not 0, its page also has a quiet counter, and a gauge that peaks at this time. No count has those
	Rules   int // if not 0, every Prometheus has a recording rule and an alert on the target, at this interval
	Tail    int // how much longer than usual the world goes on

	Only    int // if not 0, only the sender with this number is heard, counting from 1
	Watched int // if 1, the record says which scrapes came too late to be published
	Repeat  int // if not 0, every request is sent again this much later
	Restart int // if not 0, the servers restart from a checkpoint whenever the time is a multiple of this
	Pause   int // from the scripts' beginning, the log stands still for so long
	Cycle   int // in each period of this length
	Backup  int // a backup is made at this time,
	Restore int // and if this is not 0, restored then
	Delete  int // if not 0, the samples of the exposed series are deleted at this time,
	UpTo    int // up to this one
	Planned int // if 1, summaries are kept
}

// Neighbours are the labels by which another target may differ, counting from 1.
var Neighbours = []string{1: "job", "cluster", "site"}

var (
	usualSender = Sender{Every: 10}
	usualWorld  = World{Wide: 1}
)

func (s *Sender) settings() map[string]*int {
	return map[string]*int{
		"every": &s.Every, "phase": &s.Phase, "then": &s.Then, "keeps": &s.Keeps, "moves": &s.Moves, "joins": &s.Joins,
		"lag": &s.Lag, "hangs": &s.Hangs, "stall": &s.Stall, "later": &s.Later, "held": &s.Held, "uplag": &s.UpLag, "skew": &s.Skew, "slow": &s.Slow,
	}
}

func (w *World) settings() map[string]*int {
	return map[string]*int{
		"wide": &w.Wide, "from": &w.From, "until": &w.Until, "spread": &w.Spread, "count": &w.Count, "counter": &w.Counter, "reset": &w.Reset, "via": &w.Via, "tail": &w.Tail, "beside": &w.Beside,
		"mixed": &w.Mixed, "rules": &w.Rules, "noup": &w.NoUp, "dated": &w.Dated, "both": &w.Both, "pause": &w.Pause, "cycle": &w.Cycle,
		"only": &w.Only, "watched": &w.Watched, "repeat": &w.Repeat, "restart": &w.Restart, "backup": &w.Backup, "restore": &w.Restore, "planned": &w.Planned, "again": &w.Again, "delete": &w.Delete, "upto": &w.UpTo,
	}
}

// Parse builds a world from its name.
func Parse(name string) (World, error) {
	w := usualWorld
	for word := range strings.FieldsSeq(name) {
		var err error
		if kind, rest, isSender := strings.Cut(word, ":"); isSender {
			err = w.addSender(Kind(kind), strings.Split(rest, ","))
		} else {
			err = set(w.settings(), word)
		}
		if err != nil {
			return World{}, err
		}
	}
	if len(w.Senders) == 0 {
		return World{}, fmt.Errorf("%q has no sender, such as replica:of", name)
	}
	if w.Pause != 0 && w.Pause >= w.Cycle {
		return World{}, fmt.Errorf("%q needs a cycle that is longer than its pause", name)
	}
	return w, nil
}

func (w *World) addSender(kind Kind, words []string) error {
	s := usualSender
	s.Kind = kind
	s.Script = words[0]
	if !slices.Contains([]Kind{Replica, Pusher, Collector, Import}, kind) {
		return fmt.Errorf("%q is no kind of sender", kind)
	}
	if s.Script == "" || strings.Trim(s.Script, acts) != "" {
		return fmt.Errorf("the script %q must be made of the letters %s", s.Script, acts)
	}
	for _, word := range words[1:] {
		if err := set(s.settings(), word); err != nil {
			return err
		}
	}
	w.Senders = append(w.Senders, s)
	return nil
}

func set(settings map[string]*int, word string) error {
	key, text, _ := strings.Cut(word, "=")
	n, err := strconv.Atoi(text)
	if settings[key] == nil || err != nil {
		return fmt.Errorf("%q must give a number to one of %v", word, slices.Sorted(maps.Keys(settings)))
	}
	*settings[key] = n
	return nil
}

// Name is what stories call a sender, and its replica label.
func Name(sender int) string { return string(rune('a' + sender)) }

// Intervals returns the shortest and the longest that any sender has.
func (w World) Intervals() (shortest, longest int) {
	shortest = w.Senders[0].Every
	for _, s := range w.Senders {
		shortest = min(shortest, s.Every, s.lastInterval())
		longest = max(longest, s.Every, s.lastInterval())
	}
	return shortest, longest
}

// Begin is when the scripts begin. Every sender's interval has shown by then.
func (w World) Begin() (t int) {
	for _, s := range w.Senders {
		t = max(t, 7*s.Every+max(s.Skew, 0))
	}
	return t
}

// IsPaused reports whether the log stands still at a time. Nothing arrives then, and nothing is asked.
func (w World) IsPaused(t int) bool {
	return w.Pause != 0 && w.Begin() <= t && t < w.Horizon() && (t-w.Begin())%w.Cycle < w.Pause
}

// Settled is a time by which every sender has come to the last act of its script.
func (w World) Settled() (t int) {
	for _, s := range w.Senders {
		t = max(t, w.Begin()+s.Keeps*s.Every+len(s.Script)*s.lastInterval())
	}
	return t
}

// Horizon is the last time that answers are asked about.
func (w World) Horizon() int {
	_, longest := w.Intervals()
	return w.Settled() + 3*longest + w.Tail
}

// End is when the world stops. All that bears on the times up to the horizon has arrived by then.
func (w World) End() int {
	_, longest := w.Intervals()
	delay := 0
	for _, s := range w.Senders {
		delay = max(delay, max(s.Held-w.Begin(), 0)+s.Lag+s.Stall+s.Slow-min(s.Skew, 0))
	}
	return w.Horizon() + delay + w.Pause + 2*longest + 20
}
