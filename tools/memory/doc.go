// Package memory holds a real server's account of what it keeps and builds for clients to its real heap, under each kind of load.
// Whoever adds a structure that clients can make grow adds the load that does so to the table in its test.
package memory
