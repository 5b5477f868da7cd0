// Package fleetapi lists the producers and their targets, says why a target is down, and retires producers.
package fleetapi
