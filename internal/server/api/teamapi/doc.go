// Package teamapi is about sharing a cluster: the teams, what each costs and asks, and the series that are dropped.
package teamapi
