// Package worlds enumerates small worlds, in which a few senders scrape one target, and holds every answer to an oracle.
//
// A hand-written test has the cases that its author thought of. Here each sender does every possible thing at each of a few turns.
// Package world derives what real senders would then send, package stage plays that to the real code, and package check judges the answers.
//
//	go test ./tools/worlds                                        # a sample of every family
//	go test ./tools/worlds -family pair                           # all of one, or of "all", with failures by kind
//	go test ./tools/worlds -family pair,trio -sample 2000 -seed 2 # so many of each
//	go test ./tools/worlds -family all -several -sample 900       # about 20,000 with several senders, and how many name a host needlessly
//	go test ./tools/worlds -family 'replica:{o|f}{o|d} pusher:of' # a family of your own
//	go test ./tools/worlds -world 'replica:of replica:od,phase=3' -v # one world, as a story
//
// Before you change a rule of the roster, add the world that shows why to a family.
package worlds
