package console

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tieline.dev/tieline/internal/sleep"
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
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1600, 1000), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	allocator, stop := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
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

// do performs one step. Chromium finds an element and then acts on it in separate calls. If the
// page has been drawn again in between, it refuses with this code, and the step begins again.
func (b *browser) do(step chromedp.Action[chromedp.Void]) {
	const elementIsGone = "(-32000)"
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	for err := chromedp.Do(ctx, step); err != nil; err = chromedp.Do(ctx, step) {
		if !strings.HasSuffix(err.Error(), elementIsGone) || !sleep.For(ctx, 20*time.Millisecond) {
			b.Fatal(err)
		}
	}
}

func (b *browser) open(url string)       { b.Helper(); b.do(chromedp.Navigate(url)) }
func (b *browser) click(selector string) { b.Helper(); b.do(chromedp.Click(chromedp.CSS(selector))) }

// follow clicks a link of a page that keeps changing. Chromium measures an element and clicks in separate calls, and misses if the page
// has moved or been drawn again in between. This does both at once, and still clicks only a link that nothing covers.
func (b *browser) follow(selector string) {
	b.Helper()
	b.until(`(() => {
		const link = document.querySelector(%q);
		link?.scrollIntoView({ block: 'center', behavior: 'instant' });
		const box = link?.getClientRects()[0], hit = box && document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2);
		return link?.contains(hit ?? null) && hit.dispatchEvent(new MouseEvent('click', { bubbles: true, cancelable: true })) !== undefined;
	})()`, selector)
}

func evaluate[T any](b *browser, format string, args ...any) T {
	b.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...), chromedp.EvalAwaitPromise))
	if err != nil {
		b.Fatal(err)
	}
	return value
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
