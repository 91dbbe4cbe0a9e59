package lab

import (
	"fmt"
	"html"
	"math"
	"strings"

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

var seriesColors = []string{"#1f6feb", "#e8710a", "#2da44e", "#8250df"}

type plot struct {
	strings.Builder
	seconds float64
}

func (p *plot) getX(seconds float64) float64 {
	return plotLeft + min(seconds/p.seconds, 1)*(plotRight-plotLeft)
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

// drawPlot returns an SVG image of each window's p99 and of the backlog over time.
func (r *Report) drawPlot() string {
	p := &plot{seconds: max(r.Load.Duration.Seconds(), 1)}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12">`+
		"\n"+`<rect width="%[1]d" height="%[2]d" fill="white"/>`+"\n", plotWidth, plotHeight)
	p.drawText(plotLeft, 18, "start", "#000", r.Scenario+": append p99 per window")
	step := getTickStep(p.seconds, 12)
	for tick := 0.0; tick*step <= p.seconds; tick++ {
		p.drawText(p.getX(tick*step), backlogBottom+18, "middle", "#444", fmt.Sprintf("%.4g s", tick*step))
	}
	for index, event := range r.Events {
		p.drawPath(`stroke="#bbb" stroke-dasharray="2 3"`, "M%.1f %dV%d", p.getX(event.Seconds), latencyTop-8, backlogBottom)
		if index < maxEventLabels {
			p.drawText(p.getX(event.Seconds), float64(latencyTop-12-index%2*14), "middle", "#666", event.Action)
		}
	}
	r.drawLatency(p)
	r.drawBacklog(p)
	return p.String() + "</svg>\n"
}

// drawLatency uses a logarithmic scale from 1 ms. An infinite p99 is drawn at the top, with a mark.
func (r *Report) drawLatency(p *plot) {
	seriesList := r.Load.Series[:min(len(r.Load.Series), len(seriesColors))]
	decadeCount := 2.0
	for _, series := range seriesList {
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
	for position, series := range seriesList {
		color := seriesColors[position]
		p.drawText(float64(plotRight-90*(len(seriesList)-1-position)), 18, "end", color, series.Name)
		var path strings.Builder
		command := "M"
		for index, window := range series.Windows {
			if window.ScheduledCount == 0 {
				command = "M"
				continue
			}
			p99, start := window.GetQuantile(0.99), float64(index)*r.Load.Window.Seconds()
			fmt.Fprintf(&path, "%s%.1f %.1fH%.1f", command, p.getX(start), getY(p99), p.getX(start+r.Load.Window.Seconds()))
			command = "L"
			if p99.IsInfinite() {
				p.drawText(p.getX(start+r.Load.Window.Seconds()/2), latencyTop+14, "middle", color, "∞")
			}
		}
		p.drawPath(fmt.Sprintf(`fill="none" stroke="%s" stroke-width="%.1f"`, color, 3-0.7*float64(position)), "%s", path.String())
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
		fmt.Fprintf(&path, "L%.1f %.1f", p.getX(sample.Seconds), getY(float64(sample.RemainingBytes)))
	}
	p.drawPath(`fill="#1f6feb" fill-opacity="0.3" stroke="#1f6feb"`, "M%d %d%sV%dZ", plotLeft, backlogBottom, path.String(), backlogBottom)
}
