// Package ruleapi lists rules and alerts, and changes rule files.
package ruleapi
