// Package report accumulates the measurements of a workload, merges those of several load generators and renders them.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// Result is the measurement of one workload by one shard, or by all of them after Merge.
type Result struct {
	Workload    string `json:"workload"`
	Description string `json:"description,omitempty"`
	// Shards lists the shards whose pages the result holds, from 0 to ShardCount-1.
	Shards          []int     `json:"shards"`
	ShardCount      int       `json:"shard_count"`
	StartTime       time.Time `json:"start_time"`
	DurationSeconds float64   `json:"duration_seconds"`
	Groups          []*Group  `json:"groups"`
	// Sources and Engines cover the load of all shards. Shard 0 measures them; they are nil where it could not.
	Sources *SourceUsage `json:"sources,omitempty"`
	Engines *EngineUsage `json:"engines,omitempty"`
	// Gateways is nil unless the workload has started some.
	Gateways *EngineUsage `json:"gateways,omitempty"`
	// SiteLinks holds the bytes and the connections of the links in front of those gateways.
	SiteLinks *SourceUsage `json:"site_links,omitempty"`
	// DriverCPUSeconds is the CPU time of the load generators.
	DriverCPUSeconds float64 `json:"driver_cpu_seconds"`
	Events           []Event `json:"events,omitempty"`
	// Violations describes the first wrong pages, warm-up included. ViolationCount counts all of them.
	Violations     []string `json:"violations,omitempty"`
	ViolationCount int      `json:"violation_count"`
}

// SourceUsage is what the sources counted during the measurement.
type SourceUsage struct {
	RequestCount       int64 `json:"request_count"`
	RowCount           int64 `json:"row_count"`
	ByteCount          int64 `json:"byte_count"`
	NewConnectionCount int64 `json:"new_connection_count"`
	// MaxOpenConnectionCount and MaxRequestCount are the highest values at any one source.
	MaxOpenConnectionCount int64 `json:"max_open_connection_count"`
	MaxRequestCount        int64 `json:"max_request_count"`
}

// EngineUsage is what the engine processes used.
type EngineUsage struct {
	NodeCount int `json:"node_count"`
	// CPUSeconds is the sum over all nodes during the measurement.
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakResidentBytes is the highest value of any one node.
	PeakResidentBytes int64 `json:"peak_resident_bytes"`
	// PeakDescriptorCount is the most open file descriptors of any one node, or zero if they were not counted.
	PeakDescriptorCount int `json:"peak_descriptor_count,omitempty"`
}

// Event is a fault that the workload injected or ended.
type Event struct {
	OffsetSeconds float64 `json:"offset_seconds"`
	Description   string  `json:"description"`
}

// Merge combines the shards of each workload into one result, and keeps the workloads in order of first appearance.
func Merge(results []*Result) ([]*Result, error) {
	var merged []*Result
	for _, result := range results {
		index := slices.IndexFunc(merged, func(other *Result) bool { return other.Workload == result.Workload })
		if index < 0 {
			index = len(merged)
			merged = append(merged, &Result{
				Workload: result.Workload, Description: result.Description, ShardCount: result.ShardCount,
				StartTime: result.StartTime, DurationSeconds: result.DurationSeconds,
			})
		}
		if err := merged[index].merge(result); err != nil {
			return nil, fmt.Errorf("workload %q: %w", result.Workload, err)
		}
	}
	return merged, nil
}

func (r *Result) merge(other *Result) error {
	if !other.StartTime.Equal(r.StartTime) || other.DurationSeconds != r.DurationSeconds || other.ShardCount != r.ShardCount {
		return errors.New("the results differ in start time, duration or shard count, so they are not shards of one run")
	}
	for _, shard := range other.Shards {
		if slices.Contains(r.Shards, shard) {
			return fmt.Errorf("shard %d is given twice", shard)
		}
		r.Shards = append(r.Shards, shard)
	}
	for _, group := range other.Groups {
		index := slices.IndexFunc(r.Groups, func(existing *Group) bool { return existing.Name == group.Name })
		if index < 0 {
			index = len(r.Groups)
			r.Groups = append(r.Groups, NewGroup(group.Name, 0, 0))
		}
		r.Groups[index].merge(group)
	}
	r.Sources, r.SiteLinks = cmp.Or(r.Sources, other.Sources), cmp.Or(r.SiteLinks, other.SiteLinks)
	r.Engines, r.Gateways = cmp.Or(r.Engines, other.Engines), cmp.Or(r.Gateways, other.Gateways)
	r.DriverCPUSeconds += other.DriverCPUSeconds
	r.Events = append(r.Events, other.Events...)
	r.Violations = append(r.Violations, other.Violations...)
	r.ViolationCount += other.ViolationCount
	return nil
}

// WriteJSON writes each result as one line, with its Summary in the member "summary".
func WriteJSON(writer io.Writer, results ...*Result) error {
	encoder := json.NewEncoder(writer)
	for _, result := range results {
		line := struct {
			Summary Summary `json:"summary"`
			*Result
		}{result.Summarize(), result}
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return nil
}

// ReadFile reads the results that WriteJSON wrote to path.
func ReadFile(path string) ([]*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var results []*Result
	for decoder := json.NewDecoder(file); decoder.More(); {
		result := &Result{}
		if err := decoder.Decode(result); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if result.DurationSeconds <= 0 || len(result.Groups) == 0 || slices.Contains(result.Groups, nil) {
			return nil, fmt.Errorf("%s: not a workload result: duration_seconds or groups is missing", path)
		}
		results = append(results, result)
	}
	if len(results) == 0 {
		return nil, fmt.Errorf("%s holds no result", path)
	}
	return results, nil
}
