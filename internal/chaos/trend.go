package chaos

import (
	"fmt"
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
	addTrend := func(figure string, selectValue func(*Interval) float64) {
		computeMedian := func(start int) float64 {
			values := make([]float64, quarter)
			for index := range values {
				values[index] = selectValue(&intervals[start+index])
			}
			return computeQuantile(values, 0.5)
		}
		trends = append(trends, Trend{figure, computeMedian(quarter), computeMedian(len(intervals) - quarter)})
	}
	for _, r := range resources {
		addTrend(r.name+" per node", func(i *Interval) float64 { return r.computeMean(i.Nodes) / r.unit })
	}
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
