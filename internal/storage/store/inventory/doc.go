// Package inventory knows which server has which replica, and how far each has come.
//
// Every store announces an Inventory several times a second. A Directory keeps the newest of each, and believes it for Life.
// Reads, copies, moves and the trimming of the log all choose their peers by it.
package inventory
