// Package testserver starts real record systems on loopback for the connector tests.
//
// scripts/test-connectors installs them. Each server runs from its own temporary directory, without privileges,
// and ends with the test that started it. A server that is not installed fails the test.
package testserver
