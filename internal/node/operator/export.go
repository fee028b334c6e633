package operator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// RegionFiles are the versions of region.json that an agent has run on. A past bid is changes to one of them.
type RegionFiles struct{ Folder disk.FS }

func regionFileName(hash pool.Hash) string { return "region-" + hash.String() + ".json" }

// Keep stores a version durably, unless it is there already.
func (f RegionFiles) Keep(file []byte) error {
	if _, err := f.read(sha256.Sum256(file)); err == nil {
		return nil
	}
	out, err := f.Folder.Create(regionFileName(sha256.Sum256(file))) // one that is torn fails its hash, and is written again
	if err != nil {
		return err
	}
	_, err = out.WriteAt(file, 0)
	return errors.Join(err, out.Sync(), out.Close(), f.Folder.SyncDir())
}

func (f RegionFiles) read(hash pool.Hash) ([]byte, error) {
	lacking := fmt.Errorf("%w: they were changes to a region.json with the SHA-256 %s; copy that into its data folder as %s",
		inputs.ErrGone, hash, regionFileName(hash))
	in, err := f.Folder.Open(regionFileName(hash))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, lacking
	}
	if err != nil {
		return nil, err
	}
	defer in.Close()
	file, err := io.ReadAll(io.NewSectionReader(in, 0, math.MaxInt64))
	if err == nil && sha256.Sum256(file) != hash {
		return nil, lacking
	}
	return file, err
}

// export is all that the region bid in an interval.
func (region Region) export(interval uint64) (*document.Inputs, error) {
	read, err := region.Inputs.Read(interval)
	switch {
	case err != nil:
		return nil, err
	case !read.Opened:
		return nil, fmt.Errorf("%w: interval %d has not opened, so nothing has been bid in it", inputs.ErrInvalid, interval)
	case read.Opening == nil:
		return nil, fmt.Errorf("%w: its bid was lost, or is from before format 3", inputs.ErrGone)
	}
	text, err := document.ParseBidText(read.Opening.Text)
	if err != nil {
		return nil, err
	}
	file, err := region.Files.read(text.RegionFile)
	return &document.Inputs{Kind: document.KindInputs, Salt: read.Opening.Salt, Text: read.Opening.Text, RegionFile: file}, err
}

func getExport(w http.ResponseWriter, r *http.Request, region Region) {
	replyInTurn(w, r, func() (any, error) {
		interval, err := region.intervalDuring(r)
		if err != nil {
			return nil, err
		}
		return region.export(interval)
	})
}

// Export returns all that the region bid in an interval. It fails with inputs.ErrGone if the agent lacks that.
func (c *Client) Export(ctx context.Context, interval uint64) (*document.Inputs, error) {
	return get[document.Inputs](ctx, c, fmt.Sprintf("/v1/regions/%d/exports/%d", c.Region, interval))
}

// DecodeInputs reads a body as the API does.
func DecodeInputs(body io.Reader, region *grid.Region) (grid.Inputs, error) {
	return decodeInputs(body, region, region.Names.Directory())
}
