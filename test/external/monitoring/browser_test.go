//go:build external

package monitoring

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"pacelog/test/testcluster"
)

// page is a tab of a headless Chromium.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.WSURLReadTimeout(testcluster.Timeout),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("ignore-certificate-errors", true), // Each test cluster has its own authority.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(allocator)
	t.Cleanup(cancel)
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1440, 1000), chromedp.Navigate(url)))
	return page{t, ctx}
}

// evaluate returns the value of a JavaScript expression or promise as a string.
func (p page) evaluate(expression string) string {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, testcluster.Timeout)
	defer cancel()
	result, err := chromedp.Run(ctx, chromedp.Evaluate[string]("Promise.resolve("+expression+").then(String)", chromedp.EvalAwaitPromise))
	require.NoError(p.t, err)
	return result
}

// waitForText waits until the visible text of an element matches pattern.
func (p page) waitForText(selector, pattern string) {
	p.t.Helper()
	p.waitForResult(fmt.Sprintf("(element => element?.checkVisibility() ? element.innerText : '')(document.querySelector(%q))", selector), pattern)
}

// waitForResult waits until the value of a JavaScript expression matches pattern.
func (p page) waitForResult(expression, pattern string) {
	p.t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(100 * time.Millisecond) {
		result := p.evaluate(expression)
		if regexp.MustCompile(pattern).MatchString(result) {
			return
		}
		require.True(p.t, time.Now().Before(deadline), "%s is %q; expected %s", expression, result, pattern)
	}
}

func (p page) openURL(url string) {
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.Navigate(url)))
}

// clickElement finds and clicks an element in one step, because each refresh replaces the rows of a table.
func (p page) clickElement(selector string) {
	p.t.Helper()
	p.evaluate(fmt.Sprintf("document.querySelector(%q).click()", selector))
}

func (p page) searchGroups(text string) {
	p.evaluate(`document.querySelector("#search").select()`)
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.SendKeys(chromedp.CSS("#search"), text)))
}

// saveScreenshot keeps an image if the test runs with -artifacts.
func (p page) saveScreenshot(name string) {
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o600))
}
