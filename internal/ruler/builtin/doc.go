// Package builtin makes up the series that tell of the cluster itself: ALERTS, vouch_server_up, and those on the presence of producers.
//
// No sample of them is stored. The ledger knows that an alert was pending from 12:00 and firing from 12:05, and a roster knows
// when a host was absent. A [Timeline] holds such spans, and turns them into samples only when a query reads it.
package builtin
