package operator

import (
	"context"
	"fmt"
	"io"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// export is all that the region bid in an interval.
func (region Region) export(ctx context.Context, interval uint64, saved pool.Hash) (*document.Inputs, error) {
	read, regionFile, err := region.readWithFile(ctx, interval, saved)
	switch {
	case err != nil:
		return nil, err
	case !read.Opened:
		return nil, fmt.Errorf("%w: interval %d has not opened, so nothing has been bid in it", inputs.ErrInvalid, interval)
	case read.Unrecorded:
		return nil, errUnseen(interval)
	case read.Opening == nil:
		return nil, fmt.Errorf("%w: its bid was lost, or is from before format 3", inputs.ErrGone)
	}
	file, err := regionFile()
	return &document.Inputs{Kind: document.KindInputs, Salt: read.Opening.Salt, Text: read.Opening.Text, RegionFile: file}, err
}

// Export returns all that the region bid in an interval. It fails with inputs.ErrGone if the agent lacks that.
func (c *Client) Export(ctx context.Context, interval uint64) (*document.Inputs, error) {
	return get[document.Inputs](ctx, c, fmt.Sprintf("/v1/regions/%d/exports/%d", c.Region, interval))
}

// DecodeInputs reads a body as the API does.
func DecodeInputs(body io.Reader, region *grid.Region) (grid.Inputs, error) {
	return decodeInputs(body, region, region.Directory())
}
