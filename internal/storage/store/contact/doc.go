// Package contact keeps a server in touch with its peers, so that it knows for how long its leases hold.
//
// Package lease has the rules, with no clock or network. This package runs them:
//
//	contact.go     sends and hears heartbeats, by which a silent server loses its leases early
//	echo.go        asks a majority whether it is still there, once for all the queries that wait
//	suspension.go  notices that this machine has been paused, which makes its leases seem younger than they are
//
// All times are readings of package uptime.
package contact
