// Package clusterapi serves operators and servers: health, status, joining and leaving, backups and recovery.
package clusterapi
