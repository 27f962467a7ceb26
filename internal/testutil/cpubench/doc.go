// Package cpubench measures the CPU time and the memory of a page on a node, beside those of the program in the directory floor.
package cpubench
