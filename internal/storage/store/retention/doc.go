// Package retention decides how much a server keeps, from its own flags and those of the other members.
//
// Deleting cannot be undone, and a server's own flags may be a default, a copy from the day it joined, or halfway through a
// rolling restart. So only an operator's word to the whole cluster shortens the retention: every founder must have been given
// the flag, and then the longest that any member was given counts. Until then a store keeps the longest that it knows of.
// Once no founder is left, every member must have been given it.
// That needs no file of its own. Each tick has its server's retention, so the log, the checkpoints and the backups all do.
package retention
