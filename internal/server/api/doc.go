// Package api is a server's one HTTP port. It says who may use which route, and puts the routes together.
//
// A request passes the guard (access.go), and then the router, which keeps a team to the routes that were made for teams.
// Each of promapi, planapi, ruleapi, teamapi, fleetapi, clusterapi and collectorapi lists its routes in its routes.go.
// They are built on two packages:
//
//	call      reads one request and writes its reply
//	dispatch  decides whether this server or a peer serves it
//
// To add a route, write its handler and list it there. Unless it is a GET under /api/v1, only administrators
// may use it until roleFor says otherwise.
package api
