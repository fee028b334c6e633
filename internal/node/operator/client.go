package operator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"time"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

// A Client talks to one region's agent. Every call may safely be repeated.
type Client struct {
	URL    string // of the agent's process, such as http://127.0.0.1:7300
	Region int
	Token  string
	HTTP   *http.Client // nil means http.DefaultClient
}

// An Error is an answer from the agent that is not a success.
type Error struct {
	Status  int
	Message string
}

func (e *Error) Error() string { return e.Message }

// Is matches inputs.ErrHeld, inputs.ErrInvalid, inputs.ErrOpened, inputs.ErrGap and inputs.ErrTooMany. inputs.ErrUnsure matches a failed disk too, and a change that is not confirmed yet: each time, try again.
func (e *Error) Is(target error) bool {
	for reason, status := range statuses {
		if reason == target {
			return status == e.Status
		}
	}
	return false
}

// PutInputs gives the agent changes that hold from an interval on. Each list that is not nil
// replaces the one given for that interval before.
func (c *Client) PutInputs(ctx context.Context, interval uint64, changes grid.Inputs) error {
	return c.PutInputsAfter(ctx, interval, 0, changes)
}

// PutInputsAfter is PutInputs for changes that build on those of an earlier
// interval. It fails with inputs.ErrGap if the agent has lost those.
func (c *Client) PutInputsAfter(ctx context.Context, interval, after uint64, changes grid.Inputs) error {
	_, err := c.put(ctx, fmt.Sprintf("%s?after=%d", c.inputsPath(interval), after), changes)
	return err
}

// PutInputsFrom is PutInputs for the interval that opens at a time. It returns the agent's warnings of telemetry.
func (c *Client) PutInputsFrom(ctx context.Context, opening time.Time, changes grid.Inputs) (warnings []string, err error) {
	return c.put(ctx, c.inputsPath(opening.Format(time.RFC3339Nano)), changes)
}

func (c *Client) put(ctx context.Context, path string, changes grid.Inputs) (warnings []string, err error) {
	body, err := json.Marshal(changes)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", inputs.ErrInvalid, err)
	}
	_, header, err := c.exchange(ctx, http.MethodPut, path, body)
	return header.Values(warningHeader), err
}

func (c *Client) inputsPath(interval any) string {
	return fmt.Sprintf("/v1/regions/%d/inputs/%v", c.Region, interval)
}

// Inputs reads an interval's inputs back.
func (c *Client) Inputs(ctx context.Context, interval uint64) (*inputs.Interval, error) {
	return get[inputs.Interval](ctx, c, c.inputsPath(interval))
}

// InputsDuring is Inputs for the interval that is running at a time.
func (c *Client) InputsDuring(ctx context.Context, t time.Time) (*inputs.Interval, error) {
	return get[inputs.Interval](ctx, c, c.inputsPath(t.Format(time.RFC3339Nano)))
}

// DeleteInputs takes back one list of an interval's inputs or, with no name, all of them.
func (c *Client) DeleteInputs(ctx context.Context, interval uint64, list string) error {
	_, err := c.do(ctx, http.MethodDelete, path.Join(c.inputsPath(interval), list), nil)
	return err
}

// DeleteInputsFrom is DeleteInputs for the interval that opens at a time.
func (c *Client) DeleteInputsFrom(ctx context.Context, opening time.Time, list string) error {
	_, err := c.do(ctx, http.MethodDelete, path.Join(c.inputsPath(opening.Format(time.RFC3339Nano)), list), nil)
	return err
}

// Dispatch asks what holds for the region now.
func (c *Client) Dispatch(ctx context.Context) (*Dispatch, error) {
	return get[Dispatch](ctx, c, fmt.Sprintf("/v1/regions/%d/dispatch", c.Region))
}

// Detail asks for that with all that a control room wants beside it.
func (c *Client) Detail(ctx context.Context) (*Detail, error) {
	return get[Detail](ctx, c, fmt.Sprintf("/v1/regions/%d/detail", c.Region))
}

func get[T any](ctx context.Context, c *Client, path string) (*T, error) {
	body, err := c.do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	answer := new(T)
	if err := json.Unmarshal(body, answer); err != nil {
		return nil, fmt.Errorf("%s is not an agent's API: %w", c.URL, err)
	}
	return answer, nil
}

// Ready returns nil if every agent of the process can take part in an interval.
func (c *Client) Ready(ctx context.Context) error {
	_, err := c.do(ctx, http.MethodGet, "/readyz", nil)
	return err
}

func (c *Client) do(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	answer, _, err := c.exchange(ctx, method, path, body)
	return answer, err
}

// maxAnswerBytes has room for the export of the largest region, which has its whole file beside its inputs.
const maxAnswerBytes = 1 << 30

func (c *Client) exchange(ctx context.Context, method, path string, body []byte) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", "application/json")
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxAnswerBytes))
	if err != nil || response.StatusCode < http.StatusMultipleChoices && response.StatusCode != http.StatusAccepted {
		return answer, response.Header, err
	}
	var f failure
	_ = json.Unmarshal(answer, &f) // a proxy's answer has only its status
	return nil, nil, &Error{response.StatusCode, cmp.Or(f.Error, response.Status)}
}
