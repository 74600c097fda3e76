package chaos

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Trend compares one figure's median over the intervals of the second quarter of a run with that of the last quarter.
// The first quarter is left out, because caches and files are still filling.
type Trend struct {
	Figure string  `json:"figure"`
	Early  float64 `json:"second_quarter"`
	Late   float64 `json:"last_quarter"`
}

// computeTrends returns nil for fewer than four intervals.
func computeTrends(intervals []Interval) (trends []Trend) {
	quarter := len(intervals) / 4
	if quarter == 0 {
		return nil
	}
	// selectValue returns NaN for an interval without the figure. A trend needs a value in both quarters.
	addTrend := func(figure string, selectValue func(*Interval) float64) {
		listValues := func(start int) []float64 {
			values := make([]float64, quarter)
			for index := range values {
				values[index] = selectValue(&intervals[start+index])
			}
			return slices.DeleteFunc(values, math.IsNaN)
		}
		if early, late := listValues(quarter), listValues(len(intervals)-quarter); len(early) > 0 && len(late) > 0 {
			trends = append(trends, Trend{figure, computeQuantile(early, 0.5), computeQuantile(late, 0.5)})
		}
	}
	for _, r := range resources {
		addTrend(r.name+" per node", func(i *Interval) float64 { return r.computeMean(i.Nodes) / r.unit })
	}
	addTrend("live keys", func(i *Interval) float64 {
		if i.LiveKeyCount == nil {
			return math.NaN()
		}
		return float64(*i.LiveKeyCount)
	})
	addTrend("shards", func(i *Interval) float64 { return float64(i.ShardCount) })
	addTrend("success %", func(i *Interval) float64 { return i.SuccessPercent })
	addTrend("write p50 ms", func(i *Interval) float64 { return i.Write.P50 })
	addTrend("write p99 ms", func(i *Interval) float64 { return i.Write.P99 })
	addTrend("read p50 ms", func(i *Interval) float64 { return i.Read.P50 })
	addTrend("read p99 ms", func(i *Interval) float64 { return i.Read.P99 })
	return trends
}

// computeMean averages over the nodes that answered.
func (r resource) computeMean(nodes []*Usage) float64 {
	sum, count := 0.0, 0.0
	for _, usage := range nodes {
		if usage != nil {
			sum, count = sum+*r.selectField(usage), count+1
		}
	}
	return sum / max(count, 1)
}

func formatTrends(trends []Trend) string {
	if len(trends) == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\n%-24s %14s %14s\n", "MEDIAN OF THE INTERVALS", "SECOND QUARTER", "LAST QUARTER")
	for _, trend := range trends {
		fmt.Fprintf(&text, "%-24s %14.1f %14.1f\n", trend.Figure, trend.Early, trend.Late)
	}
	return text.String()
}
