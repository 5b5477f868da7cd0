// Package headroom judges how close a server and its teams are to their limits, so that somebody hears before anything is refused.
//
// The status, the page, the metrics and the built-in alerts all show the same [apiv1.ResourceUse], so they cannot disagree.
// Nothing here refuses anything, and nothing needs the log, which a full disk stops.
package headroom
