// Package turns shares a few cores among all of a server's long computations, and leaves the others to saving and answering.
//
// # The problem
//
// Go has no priorities. It lets a goroutine keep a core for 10 ms, and looks at the network mostly when a core is idle. So once
// every core computes, a log record or a refresh that needs 0.2 ms waits in line at each of its hops. A limit for each kind of
// work does not prevent that: in an incident all kinds reach their limits together.
//
// # How it works
//
// A [Task] needs a turn from the server's one [Queue], and offers it to the others every few milliseconds. The classes that are
// waiting share the turns by weight, so an urgent class gets most of them and none starves. A class that has been idle goes next.
//
// Say that a server has four cores, and so three turns, which a backfill and two exact queries hold. A late sample arrives, and a
// round is due. Within 2 ms one of the three yields, and the repair runs. If the repair needs all three
// turns for a while, it gets about two thirds of their time.
//
// Applying logs and refreshing panels may need more than the core that is left, and other processes may have the machine's. So all work but new steps, held ones too, rules and rounds has
// fewer turns for as long as a task that offers its core has to wait to get it back, or the kernel keeps the process's threads waiting,
// unless the machine has idle cores all the same.
//
// While a backlog is short of cores, rounds and people's work also keep to the queue's [ration.Rations], and may have no turn for a while.
//
// # What must hold
//
//  1. No task waits for ever. One that keeps its turn without yielding, because it waits for a disk or a lock, soon stops counting.
//  2. Turns decide only when work is done, and never what it gives.
package turns
