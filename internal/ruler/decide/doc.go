// Package decide says which of a rule's alerts are true, false or unknown at a step, while hosts are missing.
// It has no clock, and never looks at the rule's expression: it only compares the rule's results in several readings.
//
// # The problem
//
// Six hosts serve 10 requests a second each, and one falls silent. The rule sum(rate(x[1m])) < 55 becomes true.
// If the host is only cut off, that page is false. Yet holding every alert while anybody is missing would silence a
// large fleet for good.
//
// # The policy
//
// The rule is evaluated with the missing hosts gone, and with them carried on (package reading).
//
//	                          gone        carried on
//	sum(rate(x[1m])) < 65     true (50)   true (60)     fires
//	sum(rate(x[1m])) < 55     true        false         keeps its state
//	sum(rate(x[1m])) < 45     false       false         resolves
//
// Where they agree, that decides. Where they differ, the alert is unknown and keeps its state. There are three exceptions.
//
//  1. That a host is out of reach is not in doubt. If its being down gives the same outcome whether its other series
//     are carried on or left out, that outcome stands. So `up == 0 or x > 5` pages, and sum(x) / sum(up) > 10 does not.
//     But nothing fires or ends only for lack of samples that the cluster itself could not have heard.
//  2. An overloaded survivor must page, though the values that are carried on keep a mean low. So after 45 s, an alert fires if
//     it is true of any number of hosts like those that are left, and was not true of them when the others went.
//  3. Made-up samples cannot stand for much of a group. So one with nobody left resolves nothing until they retire, and one that falls short fires
//     only what is true without the missing hosts too, or what their saved samples have made too high already.
//     If all its hosts are merely late, their samples decide as they arrive.
//
// A counter of rare events has no pace at which to be carried on. So no alert fires only because a silent host's last event has left its window.
//
// Nobody can be carried on through time that is lost. A window with much of that fires only what is too high already.
// A scrape that is there needs none of it, nor does a host that has lost nothing.
//
// # What must hold
//
//   - No alert changes on one reading. If another cannot be had now, Step fails, and the step waits.
//     If it cannot be made at all, the alerts that rest on it are unknown.
//   - A reading is asked for only if its results can bear on which alerts fire. That saves work, and changes no page.
package decide
