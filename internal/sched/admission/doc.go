// Package admission decides which of people's queries a server works on, so that they cannot take the cores
// that applying logs, new steps and rules need.
//
// Go has no priorities. A thousand queries that can run get a thousand shares of the cores, and the goroutine that
// applies a log gets one. Its samples are then late, which makes each query dearer. So a query needs a [Pass] from the
// server's [Gate], and those without one sleep.
//
// Say that 3,000 dashboards are open when a region goes dark, and 2,000 more are opened to look at it.
//
//   - The panels of the 3,000 are refreshes: each adds a step to what the server has kept. Those of the 2,000 are first
//     loads, which cost a hundred times that. Each kind has a line and passes of its own, and no first load begins
//     while a refresh waits.
//   - In a line, the panel that has been open for longest goes first. The panels of one dashboard were opened together, so an
//     overload refuses a few dashboards whole. Refusing a tenth of all panels by chance would break nine dashboards in ten.
//   - The viewers of a panel take a [Chair]. They wait far longer than others, and make no crowd, unless the overload lasts.
//   - If the logs or the summaries fall behind all the same, there are fewer passes until they have caught up.
//   - While a backlog is short of cores, the time for which passes are held is bounded too, by package ration.
//
// What must hold:
//
//  1. A refusal has cost nothing but the wait. While a line is refusing, those who would stand behind the refused do not even wait.
//  2. Whoever holds a pass is computing. To wait for anything else, it first leaves or steps aside.
//     If all of a line's holders stand still for 100 ms, they are put aside.
//  3. Coming back from aside never waits, so a query may hold locks meanwhile.
package admission
