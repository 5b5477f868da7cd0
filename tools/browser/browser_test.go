// Package browser_test uses the web page in Chromium, against real clusters. With VOUCH_SCREENSHOTS set
// to a folder, it leaves pictures there of the states that it passes through, in light and in dark.
package browser_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"vouch/tools/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A tab is a browser of its own. An exception in it fails the test, and so does anything that the
// page's security policy has to block, such as a load from elsewhere.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func newTab(t *testing.T) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(harness.Installed(t, "chromium")), chromedp.WindowSize(1440, 900), chromedp.WSURLReadTimeout(harness.Timeout),
		chromedp.IgnoreCertErrors, chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(quit)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)

	messages := chromedp.Console(ctx)
	watching.Go(func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.IsException() || m.Type == chromedp.ConsoleError && m.Source != "network" { // Refusals are expected.
				t.Errorf("the browser reports: %s", m)
			}
		}
	})
	_, err := chromedp.Call(ctx, emulation.SetFocusEmulationEnabled, emulation.SetFocusEmulationEnabledParams{Enabled: true})
	harness.Must(t, err)
	return tab{t, ctx}
}

func run[T any](b tab, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, harness.Timeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (b tab) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	_, err := run(b, chromedp.Steps(actions...))
	harness.Must(b.t, err)
}

// eval returns the value of a script, which may be a promise.
func eval[T any](b tab, format string, args ...any) (T, error) {
	return run(b, chromedp.Evaluate[T](fmt.Sprintf(format, args...), chromedp.EvalAwaitPromise))
}

// open loads the page anew, as for someone who has been sent a link.
func (b tab) open(url string) {
	b.t.Helper()
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

// expect waits until the visible elements that match a selector have all the texts between them.
func (b tab) expect(selector string, texts ...string) {
	b.t.Helper()
	harness.Eventually(b.t, func() error { return b.shows(selector, texts...) })
}

func (b tab) shows(selector string, texts ...string) error {
	found, err := b.texts(selector)
	if err != nil || len(found) == 0 {
		page, _ := b.texts("main")
		return fmt.Errorf("nothing matches %s (%v) in:\n%s", selector, err, page)
	}
	for _, text := range texts {
		if all := strings.Join(found, "\n"); !strings.Contains(all, text) {
			return fmt.Errorf("%s lacks %q in:\n%s", selector, text, all)
		}
	}
	return nil
}

// expectCount waits until so many visible elements match a selector.
func (b tab) expectCount(selector string, n int) {
	b.t.Helper()
	harness.Eventually(b.t, func() error {
		found, err := b.texts(selector)
		if err == nil && len(found) != n {
			err = fmt.Errorf("%d elements match %s, want %d: %q", len(found), selector, n, found)
		}
		return err
	})
}

func (b tab) texts(selector string) ([]string, error) {
	return eval[[]string](b, `[...document.querySelectorAll(%q)].filter(e => e.checkVisibility())
		.map(e => e.matches('textarea') ? e.value : (e.innerText ?? e.textContent).replace(/\s+/g, ' '))`, selector)
}

// click presses the mouse on the first element that matches a selector and has a text. What the page
// loads meanwhile may move that element, so a click that misses it is kept from the page and aimed again.
func (b tab) click(selector, text string) {
	b.t.Helper()
	harness.Eventually(b.t, func() error {
		at, err := eval[[2]float64](b, `{
			const find = () => [...document.querySelectorAll(%q)].find(e => e.textContent.includes(%q) && !e.disabled);
			find().scrollIntoView({block: 'nearest'});
			window.aim?.abort();
			window.aim = new AbortController();
			addEventListener('click', event => {
				if (find()?.contains(event.target)) return aim.abort();
				event.preventDefault();
				event.stopImmediatePropagation();
			}, {capture: true, signal: aim.signal});
			const box = find().getBoundingClientRect();
			[box.x + box.width / 2, box.y + box.height / 2] }`, selector, text)
		if err != nil {
			return fmt.Errorf("cannot click %s %q: %w", selector, text, err)
		}
		b.do(chromedp.MouseClickXY(at[0], at[1]))
		// A click that has hit may have loaded another page, in which nothing is aimed at.
		if missed, _ := eval[bool](b, `window.aim?.signal.aborted === false`); missed {
			return fmt.Errorf("the click missed %s %q", selector, text)
		}
		return nil
	})
}

// press is for a control that may move between being found and being clicked.
func (b tab) press(selector string) {
	b.t.Helper()
	b.expect(selector)
	b.do(chromedp.Focus(chromedp.CSS(selector)))
	b.keys(kb.Enter)
}

// keys types as a keyboard does. chromedp's own Enter adds a line even if the page has taken the key.
func (b tab) keys(text string) {
	b.t.Helper()
	text, enter := strings.CutSuffix(text, kb.Enter)
	b.do(chromedp.KeyEvent(text))
	if enter {
		_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: "Enter", Text: kb.Enter, WindowsVirtualKeyCode: 13})
		harness.Must(b.t, err)
	}
}

func (b tab) screenshot(name string) {
	b.t.Helper()
	dir := os.Getenv("VOUCH_SCREENSHOTS")
	if dir == "" {
		return
	}
	for _, scheme := range []string{"dark", "light"} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		})
		harness.Must(b.t, err)
		picture, err := run(b, chromedp.CaptureScreenshot())
		harness.Must(b.t, err)
		harness.Must(b.t, os.WriteFile(filepath.Join(dir, name+"-"+scheme+".png"), picture, 0o644))
	}
}

func TestAClickFollowsAButtonThatMoves(t *testing.T) {
	b := newTab(t)
	b.open(`data:text/html,<main><p hidden><button onclick="said.textContent += 'wrong'">Another button</button></p>` +
		`<p><button onclick="said.textContent += 'right'">Verify</button></p><p id=said>clicked:</p></main>` +
		`<script>onmousedown = () => { document.querySelector('p').hidden = false }</script>`)
	b.click("button", "Verify")
	harness.Must(t, b.shows("#said", "clicked:right"))
}
