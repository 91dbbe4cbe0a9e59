package lab

import (
	"cmp"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/loadgen"
)

// The plot's geometry, in pixels.
const (
	plotWidth, plotHeight     = 900, 500
	plotLeft, plotRight       = 70, 880
	latencyTop, latencyBottom = 70, 290
	backlogTop, backlogBottom = 330, 455
	maxEventLabels            = 12
)

const medianColor = "#57606a"

var seriesColors = []string{"#1f6feb", "#e8710a", "#2da44e", "#8250df"}

type plot struct {
	strings.Builder
	startSeconds, seconds float64 // of the time axis
}

func (p *plot) getX(seconds float64) float64 {
	return plotLeft + min(max(seconds-p.startSeconds, 0)/p.seconds, 1)*(plotRight-plotLeft)
}

func (p *plot) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

func (p *plot) drawPath(style, format string, arguments ...any) {
	fmt.Fprintf(p, `<path d="%s" %s/>`+"\n", fmt.Sprintf(format, arguments...), style)
}

func (p *plot) drawLevel(y float64, label, style string) {
	p.drawPath(style, "M%d %.1fH%d", plotLeft, y, plotRight)
	p.drawText(plotLeft-6, y+4, "end", "#444", label)
}

// getTickStep returns the round step that divides span into at most tickCount parts.
func getTickStep(span float64, tickCount int) float64 {
	step := math.Pow(10, math.Floor(math.Log10(span/float64(tickCount))))
	for _, factor := range []float64{1, 2, 5} {
		if span/(step*factor) <= float64(tickCount) {
			return step * factor
		}
	}
	return step * 10
}

func newPlotCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plot REPORT_JSON",
		Short: "Print the SVG plot of a run, for a part of its time or of its series",
		Args:  cobra.ExactArgs(1),
	}
	start := command.Flags().Duration("from", 0, "time of the run at which the plot starts")
	seriesNames := command.Flags().StringSlice("series", nil, "names of the latency series, such as all (default every series)")
	command.RunE = func(command *cobra.Command, paths []string) error {
		content, err := os.ReadFile(paths[0])
		if err != nil {
			return err
		}
		var report Report
		if err := json.Unmarshal(content, &report); err != nil {
			return fmt.Errorf("%s: %w", paths[0], err)
		}
		if report.Load == nil || *start < 0 || *start >= report.Load.Duration {
			return fmt.Errorf("%s has no load at --from %v", paths[0], *start)
		}
		report.Load.Series = slices.DeleteFunc(report.Load.Series, func(series *loadgen.Series) bool {
			return *seriesNames != nil && !slices.Contains(*seriesNames, series.Name)
		})
		if len(report.Load.Series) == 0 {
			return fmt.Errorf("%s has none of --series %q", paths[0], *seriesNames)
		}
		_, err = io.WriteString(command.OutOrStdout(), report.drawPlot(*start))
		return err
	}
	return command
}

// drawPlot returns an SVG image of each window's latency and of the backlog, from start to the end of the load.
func (r *Report) drawPlot(start time.Duration) string {
	p := &plot{startSeconds: start.Seconds(), seconds: max((r.Load.Duration - start).Seconds(), 1)}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="13">`+
		"\n"+`<rect width="%[1]d" height="%[2]d" fill="white"/>`+"\n", plotWidth, plotHeight)
	p.drawText(plotLeft, 18, "start", "#000", fmt.Sprintf("%s: append latency per window of %v", r.Scenario, r.Load.Window))
	step := getTickStep(p.seconds, 12)
	for tick := 0.0; tick*step <= p.seconds; tick++ {
		p.drawText(p.getX(p.startSeconds+tick*step), backlogBottom+18, "middle", "#444", fmt.Sprintf("%.4g s", tick*step))
	}
	r.drawEvents(p)
	r.drawLatency(p)
	r.drawBacklog(p)
	return p.String() + "</svg>\n"
}

// drawEvents marks the end of each recovery instead of the step that waits for it.
func (r *Report) drawEvents(p *plot) {
	events := slices.Clone(r.Events)
	for _, recovery := range r.Recoveries {
		if seconds := recovery.Total.InStepSeconds; seconds != nil {
			events = append(events, Event{Seconds: recovery.StartSeconds + *seconds, Action: "in step"})
		}
	}
	events = slices.DeleteFunc(events, func(event Event) bool { return event.Seconds < p.startSeconds || event.Action == "wait_in_step" })
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Seconds, b.Seconds) })
	for index, event := range events {
		p.drawPath(`stroke="#999" stroke-dasharray="2 3"`, "M%.1f %dV%d", p.getX(event.Seconds), latencyTop-8, backlogBottom)
		if index < maxEventLabels {
			p.drawText(p.getX(event.Seconds), float64(latencyTop-12-index%2*14), "middle", "#666", event.Action)
		}
	}
}

// latencyCurve is one quantile of a series.
type latencyCurve struct {
	*loadgen.Series
	quantile     float64
	color        string
	strokePixels float64
}

// drawLatency draws the p99 of each series and the p50 of the first, on a logarithmic scale from 1 ms. An infinite
// latency is drawn at the top, with a mark.
func (r *Report) drawLatency(p *plot) {
	windowSeconds := r.Load.Window.Seconds()
	firstIndex := int(p.startSeconds / windowSeconds)
	var curves []latencyCurve
	decadeCount := 2.0
	for position, series := range r.Load.Series[:min(len(r.Load.Series), len(seriesColors))] {
		series = series.GetWindows(firstIndex, len(series.Windows))
		if position == 0 {
			curves = append(curves, latencyCurve{series, 0.5, medianColor, 2})
		}
		curves = append(curves, latencyCurve{series, 0.99, seriesColors[position], 3 - 0.7*float64(position)})
		for _, window := range series.Windows {
			if p99 := window.GetQuantile(0.99); !p99.IsInfinite() {
				decadeCount = max(decadeCount, math.Ceil(math.Log10(float64(p99))))
			}
		}
	}
	getY := func(latency loadgen.Millis) float64 {
		return latencyBottom - min(math.Log10(max(float64(latency), 1))/decadeCount, 1)*(latencyBottom-latencyTop)
	}
	for decade := 0.0; decade <= decadeCount; decade++ {
		p.drawLevel(getY(loadgen.Millis(math.Pow(10, decade))), fmt.Sprintf("%g ms", math.Pow(10, decade)), `stroke="#ddd"`)
	}
	p.drawLevel(getY(loadgen.ToMillis(loadgen.LatencyTarget)), "50 ms", `stroke="#cf222e" stroke-dasharray="6 4"`)
	for position, curve := range curves {
		p.drawText(float64(plotRight-95*(len(curves)-1-position)), 18, "end", curve.color, fmt.Sprintf("%s p%g", curve.Name, 100*curve.quantile))
		var path strings.Builder
		command := "M"
		for index, window := range curve.Windows {
			if window.ScheduledCount == 0 {
				command = "M"
				continue
			}
			latency, start := window.GetQuantile(curve.quantile), float64(firstIndex+index)*windowSeconds
			fmt.Fprintf(&path, "%s%.1f %.1fH%.1f", command, p.getX(start), getY(latency), p.getX(start+windowSeconds))
			command = "L"
			if latency.IsInfinite() {
				p.drawText(p.getX(start+windowSeconds/2), latencyTop+14, "middle", curve.color, "∞")
			}
		}
		p.drawPath(fmt.Sprintf(`fill="none" stroke="%s" stroke-width="%.1f"`, curve.color, curve.strokePixels), "%s", path.String())
	}
}

func (r *Report) drawBacklog(p *plot) {
	peak := 1e6
	for _, sample := range r.Backlog {
		peak = max(peak, float64(sample.RemainingBytes))
	}
	step := getTickStep(peak, 4)
	top := math.Ceil(peak/step) * step
	getY := func(size float64) float64 { return backlogBottom - size/top*(backlogBottom-backlogTop) }
	p.drawText(plotLeft, backlogTop-12, "start", "#000", "backlog of the running nodes, as stored")
	for size := 0.0; size <= top; size += step {
		p.drawLevel(getY(size), formatBytes(int64(size)), `stroke="#ddd"`)
	}
	var path strings.Builder
	for _, sample := range r.Backlog {
		if sample.Seconds >= p.startSeconds {
			fmt.Fprintf(&path, "L%.1f %.1f", p.getX(sample.Seconds), getY(float64(sample.RemainingBytes)))
		}
	}
	p.drawPath(`fill="#1f6feb" fill-opacity="0.3" stroke="#1f6feb"`, "M%d %d%sV%dZ", plotLeft, backlogBottom, path.String(), backlogBottom)
}
