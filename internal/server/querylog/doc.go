// Package querylog knows who has asked one server what.
//
// It keeps the queries that are running, the last that were slow or refused, and for each recent text how much work it has taken.
// All of that is in a fixed amount of memory, and starts empty. Slow and refused queries also go to the server's log.
//
// Every query passes through here. So a quick one takes two short locks that it shares with few others, and allocates nothing.
package querylog
