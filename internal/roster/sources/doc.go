// Package sources finds the different sources that one lane can hide. It has no clock, disk or network.
//
// # The problem
//
// Remote write does not say who sends it. Agents on a hundred hosts that each scrape localhost:9100 write one series, whose sum
// is one host's and whose counters leap up and down. So do two programs with one OTLP resource, and two libraries of one program.
//
// # Senders
//
// Nothing lasting tells such senders apart, since addresses change and are shared. So their samples stay in one series, and a Witness
// finds the time in which that is a conflict. It has two kinds of evidence. Say a scrapes every 10 s, and b joins it:
//
//	time      0   10   20 23   30 33   40 43   50 53
//	sender    a    a    a  b    a  b    a  b    a  b
//	                       │    │                  └ without addresses: the uneven gaps have repeated three times
//	                       │    └ a's address has kept its pace, with another's in between
//	                       └ in doubt: a may have restarted elsewhere. Only a counter's fall is named
//
// Either proof names all the time since the doubt began. Addresses alone prove nothing, as one sender may have a pool of them.
// Nor do two addresses with the same times, as one sender may have two relays. Those are two senders only if their values differ.
// A conflict then goes on until one sender has been heard alone for a while.
//
// # Scopes
//
// An OTLP scope does last, so Scopes keeps those apart for good: the first to send a series has it, and any other's gets labels.
//
// All times are Unix milliseconds.
package sources
