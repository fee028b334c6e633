package console

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// patience only ends a test that would otherwise hang.
const patience = 2 * time.Minute

// A browser is a real Chromium with one tab. Any uncaught exception, and any
// breach of the content security policy, fails its test.
type browser struct {
	*testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) *browser {
	t.Helper()
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("there is no chromium on PATH; install Debian's chromium package to test the console")
	}
	t.Parallel() // the tests mostly wait
	return (&browser{T: t}).another()
}

// another starts a second browser for the same test. A second tab would be put to sleep.
func (b *browser) another(more ...chromedp.ExecAllocatorOption) *browser {
	t := b.T
	path, _ := exec.LookPath("chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1600, 1000), chromedp.DisableGPU, chromedp.StartTimeout(patience),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	// The browser ends before the test's servers give up their ports, which another test's could take.
	allocator, stop := chromedp.NewExecAllocator(t.Context(), append(options, more...)...)
	ctx, closeTab := chromedp.NewContext(allocator)
	messages, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for m, err := range messages {
			if err != nil {
				return
			} else if m.Source != "network" { // the tests make requests fail
				t.Errorf("the browser says: %s", m)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); stop(); <-read })
	return &browser{t, ctx}
}

func run[T any](b *browser, step chromedp.Action[T]) T {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	value, err := chromedp.Run(ctx, step)
	if err != nil {
		b.Fatal(err)
	}
	return value
}

func (b *browser) open(url string) { b.Helper(); run(b, chromedp.Navigate(url)) }
func (b *browser) reload()         { b.Helper(); run(b, chromedp.Reload()) }

// click waits for an element that is enabled and that nothing covers, clicks its middle, and waits for any page that this leads to.
// It measures and clicks in one call. chromedp.Click takes several, and misses if the page moves in between.
func (b *browser) click(selector string) {
	b.Helper()
	b.until(`(() => {
		const element = document.querySelector(%q);
		element?.scrollIntoView({ block: 'center', behavior: 'instant' });
		const box = element?.getClientRects()[0];
		if (!box || element.disabled) return false;
		const [clientX, clientY] = [box.x + box.width / 2, box.y + box.height / 2];
		const hit = document.elementFromPoint(clientX, clientY);
		if (!element.contains(hit)) return false;
		const hash = hit.closest('a[href^="#"]')?.getAttribute('href') ?? location.hash;
		const arrived = hash === location.hash || new Promise((resolve) => addEventListener('hashchange', resolve, { once: true }));
		hit.dispatchEvent(new MouseEvent('click', { bubbles: true, cancelable: true, clientX, clientY }));
		return arrived;
	})()`, selector)
}

// press waits for an element that takes the focus, and types with the browser's own keyboard.
func (b *browser) press(selector, keys string) {
	b.Helper()
	b.until(`document.querySelector(%[1]q)?.focus() ?? document.activeElement.matches(%[1]q)`, selector)
	run(b, chromedp.KeyEvent(keys))
}

// evaluate looks once. It is for what cannot change, or must never be so. All else goes through until.
func evaluate[T any](b *browser, format string, args ...any) T {
	b.Helper()
	return run(b, chromedp.Evaluate[T](fmt.Sprintf(format, args...), chromedp.EvalAwaitPromise))
}

// until waits for a JavaScript expression, or the value that it promises, to become true.
func (b *browser) until(format string, args ...any) {
	b.Helper()
	condition := fmt.Sprintf(format, args...)
	for end := time.Now().Add(patience); !evaluate[bool](b, "Promise.resolve(%s).then(Boolean)", condition); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) || b.Failed() {
			b.Fatalf("never true: %s\nThe page says:\n%s", condition, evaluate[string](b, "document.body.innerText"))
		}
	}
}

// shows waits until one element that the selector matches holds all the texts.
func (b *browser) shows(selector string, texts ...string) {
	b.Helper()
	condition := "true"
	for _, text := range texts {
		condition += fmt.Sprintf(" && e.textContent.includes(%q)", text)
	}
	b.until("[...document.querySelectorAll(%q)].some((e) => %s)", selector, condition)
}

func (b *browser) counts(selector string, n int) {
	b.Helper()
	b.until("document.querySelectorAll(%q).length === %d", selector, n)
}

// download fetches what a link points to, as the page's user.
func (b *browser) download(selector string) string {
	b.Helper()
	b.shows(selector)
	return evaluate[string](b, `fetch(location.origin + '/' + document.querySelector(%q).getAttribute('href')).then((r) => r.text())`, selector)
}

const pricedCells = `[data-layer="cells"] path[class^="p"]`
